# A stream from a time in thinned history gets earlier rows (open)

**Found by** the test of the promises, on 0.3.0. Spark's `stream-from-timestamp` began up to six hours early, and gave no error. No later row is missed or doubled.

**Cause.** The engine never sends the time. It loads the metadata, takes the oldest ancestor that is not older than the time, and reads all that this snapshot appended. In thinned history that is a joined snapshot, with rows from both sides of the time.

**Why no metadata can fix it.** A right answer for every time needs a snapshot for every append. An error needs a snapshot at which a stream fails when it starts there, but not when it passes through. The engine does the same in both cases.

| Option, from reasoning only | Verdict |
|---|---|
| Keep every version | 216,000 snapshots in five days, in every load. The smallest node takes about 8,000. |
| Date a join by its first version | The stream then skips it, and loses rows |
| An unreadable snapshot in each gap | Also stops every stream that starts earlier, or resumes from a lease |
| Drop all history older than the recent versions | The stream then starts at the root, and gets every row of the table |

`firth.recent-snapshots` lengthens the span in which a time is exact.

**Test:** `TimeTravelTest.aStreamFromATimeGetsNoEarlierRow`, marked as expected to fail.
