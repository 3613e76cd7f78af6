# The manual's way to give up a lost head did not work

**Found by** the test of the operator's tools. The manual said to delete `catalog/names` and the head's mark. If the table had an uncommitted row, or its nodes had been killed, the name then answered 503 for good, and the dead node stayed on the roster.

**Cause.** Those two objects are not the only proof that a head existed. A dead owner's log and holdings are too, and a missing head can never fit them. The steps had no test.

**Fix.** The steps now replace the head, and delete nothing. A head with no table and a higher generation is what a drop leaves, so every proof fits it, and the rescue discards the table's log as after any drop. No code changed.

**Not chosen.** Deleting the dead nodes' logs would lose other tables' rows. Letting a drop write that head would let a client's ordinary request discard rows that a restored head would have saved.

**A wrong guess.** The first counter was 10^12. File names hold twelve digits of it, so the next create got 500.

**Test.** `test_the_manuals_steps_free_the_name_of_a_head_that_was_lost_under_writes` takes the head from the manual. With the old steps it fails.
