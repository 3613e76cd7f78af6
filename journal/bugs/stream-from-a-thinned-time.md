# A stream from a time in thinned history gets earlier rows (open)

**Found by** the test of the promises, on 0.3.0. Spark's `stream-from-timestamp` began up to six hours early, and gave no error. No later row is missed or doubled.

**Cause.** The engine never sends the time. It loads the metadata, takes the oldest ancestor that is not older than the time, and reads all that this snapshot appended. In thinned history that is a joined snapshot, with rows from both sides of the time.

**Why no metadata can fix it.** A right answer for every time needs a snapshot for every append. An error needs a snapshot at which a stream fails when it starts there, but not when it passes through.

| Option, from reasoning only | Verdict |
|---|---|
| Keep every version | 216,000 snapshots in five days, in every load. The smallest node takes about 8,000. |
| Date a join by its first version | The stream then skips it, and loses rows |
| An unreadable snapshot in each gap | Also stops every stream that starts earlier, or resumes from a lease |
| Drop all history older than the recent versions | The stream then starts at the root, and gets every row of the table |

## An attempt to make it an error

We had written that Spark treats both cases alike. It does not: it reads the manifests of the snapshot at which it starts, and skips a `replace` unread when it passes through.
So a `replace` before each join, with the join's time, can stop just the streams that start in the gap. We built such histories by hand, and ran Spark 4.1 with Iceberg 1.12 on them, once each:

| The marker's manifest list | Stream from the gap | Stream through it | `all_files` | `all_manifests`, `remove_orphan_files`, `expire_snapshots` |
|---|---|---|---|---|
| Does not exist | Fails | Right | Fails | All fail |
| Has format 1, without counts of files | `NullPointerException` | Right | Right | All fail |

The stream reads nothing of the marker that Spark's maintenance does not read too. So the error would cost those procedures on every streaming table, and would stop every stream from a time over six minutes ago. It was not built into Firth.

`firth.recent-snapshots` lengthens the span in which a time is exact.

**Test:** `TimeTravelTest.aStreamFromATimeGetsNoEarlierRow`, marked as expected to fail.
