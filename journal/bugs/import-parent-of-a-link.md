# An import read the wrong folder past a link

**Found by** the test of the operator's tools, after 0.4.0. With `bin` a link, `firth import T bin/../data` loaded the `data` beside the link, and not the one that every other program finds there.

**Cause:** `..` was removed from the path's text before links were followed.

**Fix.** A link is followed where `..` comes after it. Following all links would have been shorter, but would change the IDs of open imports and lose the columns that a link's name gives.

**Test:** `FindingInputsTest.theParentOfALinkIsThatOfItsTarget`.
