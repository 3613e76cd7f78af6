# One corrupt head stopped the collection of all tables' write IDs

**Found by** the test of the operator's tools. While an idle table's head was corrupt, 0 of 33 packs were deleted, against 16 without the damage. The sweep after retired nodes, which follows the pass, did not run either.

**Cause.** The pass reads every head, to tell from its offsets whether a bucket record is lost or has gone back. One failed read failed the pass.

**Fix.** Merely passing the table over would delete its packs if one of its records were damaged too. So while a head is damaged, the records of all tables that no head names are held to their marks:
each mark needs its record, at that epoch or later, and a record that names an owner needs that owner to hold the bucket. Otherwise the pass deletes nothing, as before.

**Tests.** `IdsBesideDamageStoriesTest`.

**Cost.** While a head is damaged, a pass lists the buckets' marks and reads those of dropped tables too.

**Left.**
- Collection still waits while a bucket of the damaged table names a node that has died, or while the store refuses to give a head.
- A bucket that nobody has adopted since the upgrade has no mark. If its record and its table's head are damaged at once, its packs may be deleted, and must then be restored with the record.
