# Why 3,000 small busy tables make 4,300 puts a second

The aim was 1,800 for tables that nobody polls, with a real version on the store within 10 s. **It is missed.** Three runs on two nodes made 828 to 835 versions and 4,274 to 4,289 puts a second.
The scenario `many-tables` counts them by kind:

| Put | Each second | What needs it |
|---|---|---|
| Data file | 831 | An Iceberg entry names a whole file, so tables cannot share one |
| Manifest | 828 | A version of format 2 can name a data file only through a manifest |
| Manifest list | 828 | And a manifest only through a list. Both are whole Avro files, with different schemas. |
| Head | 830 | The commit itself. Imports and engines' commits rest on one swap for each table. |
| The head's mark | 834 | Without it, a process that never saw a version [serves a head that has lost it](../bugs/head-lost-streamed-rows.md) |
| Logs and heartbeats | About 40 | They grow with nodes, and not with tables |

The real runs' other 100 or so were not counted by kind. Checkpoints of metadata and compaction are among them.

## Options, by arithmetic

| Option | Puts a second | Why not |
|---|---|---|
| Raise the mark every 30 s | 3,550 | Up to eight versions could be lost unnoticed, where now one can. A guard may be cheaper only if it catches as much. |
| A version every 5.4 s | 2,900 | Rows are 1.8 s older when their node dies. After [inheriting 1,500 tables](takeover-of-many-tables.md), the slowest already takes 6 to 9 s. |
| Both | 2,450 | Still over the aim |
| A version every 7.2 s, with no mark | 1,800 | A paused node is noticed after 2 s, so its rows would often miss the 10 s |
| List new files in the head, and write the manifests for a reader | 2,650; with the rarer mark 1,900 | [Built once, and reverted](cheap-commits.md#the-head-that-lists-files). There is no version on the store until someone asks. |

So the aim takes giving up the real version and the guard together, or the limit on failover.

## What was saved

Each raise of the mark began with a read. The committer now swaps from the ETag of its last raise, and reads only if that loses. That was about 830 reads a second, a sixth of these tables' requests.
