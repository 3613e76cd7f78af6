# `expireSnapshots()` still failed readers of a table that has only its main branch

**Found by** the test of the fixes for history. Iceberg's Java library deleted the current version's manifest list. Readers failed loudly, and loading again helped.

**Cause.** The parent of the oldest version was spared only in a table with two names. The library also cleans up by reach if a version was rolled back or staged, if Firth adds its guard in that commit, or if the expiry names an ID.

**Fix.** The parent is spared in all those shapes of table. **Test:** `EnginesExpiryTest.readersOfTheCurrentVersionGoOnInATableWithOneName`.

**Cost.** In more tables, the newest expired snapshot stays for a minute.

**Open.** An expiry by ID sends the same commit as one by age. Sparing every parent would cover it, but then no expiry of any engine would remove all that it names. That was not tried.
A second look found no third way. The library deletes the list of every snapshot whose parent differs between its two loads, and readers that loaded earlier have that list. So the child must keep its parent.
That parent either stays, which is sparing, or is missing, and then a read from the start silently misses all earlier rows.
`readersOfTheCurrentVersionGoOnWhenItsParentIsExpiredById` is expected to fail.

**Fixed later, by sparing every parent.** That removed the list of shapes. Iceberg's own catalog tests still pass, and one of ours had to expire two snapshots in order to see one go.
The price is that the newest expired snapshot now stays a minute or more in every table. An expiry that also removes schemas or specs is still not spared.
