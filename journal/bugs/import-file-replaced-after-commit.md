# A worker could change committed rows

**Found by** reading the guarantees and the advice on grants. A test then showed it: a put of other rows under a reported name, after the commit, changed the table.

**Cause.** The table named the worker's own file. The part's manifest lay in the workers' folder too, so one put could also replace a whole part. The advised grant, `tables/*/_imports/*`, covers those of every table.

**Fix.** When a report has passed its checks, the store copies each file to `_imported/`, on the condition that it still has the ETag that was checked. The manifest names the copies and lies beside them.
The collector deletes the workers' folder, and the copies of reports that lost.

- A copy's name has nothing of the worker's. A `*` in a grant matches slashes, so a file called `_imports/x` would have brought its copy back under the grant.
- Each try has a name of its own, and none is hedged. A replacement that fails halfway can destroy an object on MinIO.
- A file of over 1 GiB is copied in parts, each on the same condition. One request takes at most 5 GiB.
- A file that is written again before the commit is still a conflict. The copy would be sound, but the worker may mean the later rows.
- An import that 0.2.0 left open keeps the parts that it has, and gets copies for the rest.
- The stand-in had no copy. The process that holds the new key now reads the source from its holder, a megabyte at a time. Sharing the files would be free, but its journal has no way to say that two objects hold one.

| Option | Verdict |
|---|---|
| Copy at the commit | The commit would grow with the bytes, in one call on one node |
| Name a version of the object | Iceberg's readers take only a key, and not every bucket has versions |
| A grant that demands `If-None-Match` | Free. But it rests on a policy that nodes cannot see, and on workers whose libraries send the header. |
| Compare ETags from time to time | It notices the loss, and the rows are still gone |
| Delete the source as soon as it is copied | It halves the space. But the same report, under way on another node, would be told that its file is missing. |

**Cost**, worked out and not measured, for 25 TB a night in files of 128 MB:

- About 195,000 copy requests, or a dollar at S3's list price for puts. No byte passes through a node.
- 25 TB more on the store until an hour after the commit. If that is ten hours, it is about 8 dollars at 2.3 cents for a GB and month. A bucket with versions keeps the sources until its own rule expires them.
- A report waits for its copies, 32 large ones at a time on each node. If one copy moves 50 MB a second, a node manages 1.6 GB a second, and the night needs 4.3 hours of one node, shared among all that take reports.
- MinIO and the stand-in read and write every imported byte once more, so an import that their disks limit takes at least twice as long. The figures for imports in the manual were measured before this.
- A commit makes two listings for each part, where it made one.

**What stays open.** Files that earlier releases imported are named where they lie, by versions that cannot be changed. Only a grant can protect those.
A worker that builds two files with one ETag defeats the condition: that takes an MD5 collision on S3, and less on the stand-in.

**Tests.** In `CommitChecksTest`: `committedRowsOutlastAWorkerThatWritesItsFileAgain`, `aWorkerCanWriteNothingThatTheTableNames`, `aFileThatChangesBetweenItsCheckAndItsCopyIsRefused`, `aCopyThatIsGoneIsNotCommitted`.
`ImportsTest.onlyWhatAClosedImportDoesNotNeedIsCollected`. `StoreContract.copiesOnlyTheVersionNamed` and `copiesInParts` run on MinIO and the stand-in, the second with parts of 5 MiB. Nothing was run on S3.
