# `validate_only` passed topics that were then refused

**Found by** the test of the guards, with a bad `firth.latest-by`, half of a retention, a view's name, and a namespace that the token could not make.

**Cause.** The check only asked whether a table had the name.

**Fix.** It sends the same creation as a staged one, which stores nothing. That was not enough at first: `firth.latest-by` was checked only by the commit, and a missing namespace hid every other fault. Staging now makes those checks first.

**Test:** `CreateTopicsTest.aCheckAgreesWithTheCreation`.
