# A query by time got a version up to six hours older

**Found by** [reading the readers](../runs/reading-the-readers.md). `TIMESTAMP AS OF` a time whose version had been thinned out gave the retained one before it, with no error.

**Cause.** Engines take the last entry of the snapshot log before that time. Thinning removed the entries of the versions that went, so the one before seemed to have lasted through the gap.

| Option | Verdict |
|---|---|
| Cut the log at the last gap, as the spec says | Right, but no time older than the latest 200 versions would work, not even that of a tagged version |
| Keep every version | 216,000 snapshots in five days |
| **Keep the entry of the first version of each gap** | Chosen. Its snapshot is missing, so the query fails. A retained version answers for just the time that it was current. |

The same mistake showed for a version that was rolled back and then expired. In the logs of earlier releases the gaps are found from the snapshots' parents. When they began is lost, so the version before one answers only for its own millisecond.

**Cost.** On a busy table nearly every time older than six minutes is now an error, and the user picks a version by its ID. The log has entries without snapshots, against the spec's advice; the `history` tables of Spark and PyIceberg take them.

**Tests.** `TimeTravelTest`, and `test_engines_read_and_expire_thinned_history` for Spark and PyIceberg. `UpkeepTest.historyThinsOutButStaysReadableByTime` had asserted the old answer.

## No fix: a stream from a time

Such a stream starts at the oldest ancestor that is not older than the time, and reads all from there. So whatever the times of the snapshots are, it reads a suffix of the history. A joined snapshot has files from both sides of the time, so the suffix has too many rows or too few.
Nor can it be made an error: a stream from an earlier start does the very same reads of that snapshot, and must succeed. Only a snapshot for every version would do. Too many is the lesser harm, since a filter can drop them.
`TimeTravelTest.aStreamFromATimeGetsNoEarlierRows` is expected to fail.

Whatever else goes by the snapshots' times, such as `rollback_to_timestamp`, likewise gets a retained version, and tells the catalog only its ID.
