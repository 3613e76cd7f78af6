# Swapping two columns' names made retention go by the wrong one

**Found by** the test of retention and history, once, on 0.4.0. One commit renamed `ts` to `seen` and `built` to `ts`, and a fresh row was dropped.

**Cause.** The property names the column, and the catalog checked only that some column of a suitable type had the name.

**Fix.** A commit that leaves the property as it is must leave the name with the same field ID. Following the rename would also work, but a plain rename is refused too, and the user may mean either column.

**Cost:** such a swap needs the retention removed first.

**Test:** `RetentionTest.anotherColumnCannotTakeTheNameOfTheOneThatDecides`.
