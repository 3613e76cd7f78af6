# One corrupt head stops the collection of all tables' write IDs (open)

**Found by** the test of the operator's tools. While an idle table's head was corrupt, 0 of 33 packs were deleted, against 16 without the damage. The sweep after retired nodes, which follows the pass, did not run either.

**Cause.** The pass reads every head, to tell from its offsets whether a bucket record is lost or has gone back. One failed read failed the pass.

**A fix was built, and undone.** Merely passing the table over would delete its packs if one of its records were damaged too. So while a head was damaged, the pass held the records of all tables that no head named to their marks. That collected the others' packs, in about 100 lines.

But a bucket that nobody has adopted since the upgrade has no mark. With its record and its table's head damaged at once, its packs could be deleted, and old writes then be taken twice. Garbage that waits for a repair is the smaller harm.

**Tests.** `IdsBesideDamageStoriesTest`. `otherTablesPacksAreCollected` is expected to fail.

**A second look** found no safer way. A pack does not say whose IDs it has, so only the records can. The sweep [no longer waits for the pass](damaged-head-stopped-the-sweep.md).
