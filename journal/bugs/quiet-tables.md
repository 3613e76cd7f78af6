# A quiet table lost its last version as soon as it changed

**Found by** the test of retention and history, on 0.4.0. A table had not changed for longer than its history lasts, as with a weekly load. Two seconds after `firth import --replace`, the earlier version had expired, and its file went a grace period later. The manual promises five days in which to roll back.

**Cause.** A version's age counted from its commit, as in Iceberg's own expiry. So the version that was current a second ago could already be too old.

**Fix.** The age counts from the next entry in the snapshot log, which is when the version stopped being current. The log keeps that entry even if its snapshot is thinned out, and it also dates a rollback. The child's timestamp would have done neither.

That was not enough. If the version before a removal had been thinned out, its rows went when the previous retained version aged out. This was noticed and misjudged as a matter of six hours at most. The test of files and overwrites then lost them after 32 s of a limit of 120 s, on a table that had been quiet for most of the limit.
So the parent of the oldest removal within the limit is now retained too, which keeps the root before every younger one.

**Cost.** Rows that leave a quiet table now take space for five days, as those of a busy one always did.

**Test:** the first two of `QuietTableTest`. One case of `ReplayTest` had used the bug to get a root just before a table's first streamed row. It now has an engine expire the old version.
