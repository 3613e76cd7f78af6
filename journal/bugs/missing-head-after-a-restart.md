# After a restart, a missing head passed for an unused name

**Found by** the test of the operator's tools, on 0.2.0. Writers got a final 404, and a create made an empty table.

**Cause.** Only background work read the list of names, and it took a name off the list when its head was gone.

**Fix.** A head that is not found is checked against the list, which no name leaves any more. A table that is too young to be on it is known only by its logs.

**Test:** `DamagedHeadTest.aNameThatHasHadAHeadIsNotFreeWhenThatIsLost`.
