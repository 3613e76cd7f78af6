# The collector deleted the files of a committed import

**Found by** the test of the operator's tools, on 0.4.0. The store lost a part's record, the part was done again through another node, and the import committed. A grace period later its data file and manifest were gone.

**Cause:** the first node remembered the old record, and deleted all that it did not name. Nothing tied the records to the commit. The same node would also have committed the old attempt.

**Fix.** The commit puts a digest of its manifests into the import's mark. The collector deletes copies and manifests only if the records that it reads have that digest. Otherwise it logs the folder and leaves it.
A node also forgets a part's record when a listing shows another ETag.

| Option | Verdict |
|---|---|
| Only stop remembering records | An operator may put the old record back after the commit |
| Ask the table's manifest list | That version may have expired, and its manifests been rewritten |

**Cost:** no more requests. Imports that an earlier release committed, and had not yet collected, keep the copies of their losing attempts.

**Tests:** the first two in `LostRecordsTest`. All four cases failed without the fix.
