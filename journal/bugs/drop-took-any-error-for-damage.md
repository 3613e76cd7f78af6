# Does a drop take any internal error for damage?

A lead from reading, which **did not show**. A damaged table is dropped without its last rows, and `Lifecycle.drop` goes that way after any error with the code `INTERNAL`.

On that path only damage and a record that does not parse have the code. A put that the store refuses is `UNAVAILABLE`, and a committer that fails in any way is passed over.
We had narrowed the check before we saw that our test passed without the change, and took the change out again.

`DamagedHeadTest.aStoreThatRefusesAWriteIsNoReasonToDropATableAsDamaged` stays, to keep it so.
