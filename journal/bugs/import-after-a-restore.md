# An import that was open in a backup could not commit after the restore

**Found by** the test of the operator's tools, on MinIO. No row was lost.

**Cause.** A commit took a changed ETag for a file that its worker had written again. The ETag of a file that was uploaded in parts changes when it is copied back whole.

**Fix.** A file whose ETag has changed is compared with the table's copy of it: by their ETags, which a restore mostly makes equal, and otherwise byte by byte.

**Test.** `CommitChecksTest.aPartIsCommittedThoughARestoreHasChangedItsETags`.

**Cost.** Where ETags are no hashes of the content, the commit of a restored import reads all its files twice, which a large one will not finish in a client's patience.
