# Each key's latest row

**Problem.** "Where is each robot now?" read the whole table, since a parked robot's last row can be of any age. Polars took 4 to 15 s for that query on 2 to 60 million rows, and a fleet writes billions a day. The alternative was Flink, whose upsert table PyIceberg and Polars could not read.

## Where the second table lives

| Option | Verdict |
|---|---|
| A real table, under a name that the property gives | Not built. It needs a rule for each way in which two heads can disagree: a drop, rename, import, engine's commit or erasure of either one, a token for one and not the other, and a name that is taken. An erasure would also have to wait for the purge of a table whose property had just been removed. |
| A record beside the head | Not built. It spares the source's head a swap, but needs its own collector, and its own fence against a paused node. |
| **A field of the source's head, served as `NAME__latest`** | Chosen |

Most of those cases then vanish. It is dropped, purged and restored with its source, and a load checks the source's name against the token. Turning it on creates no name, so it can overwrite nothing: a real table of that name is simply found first. Streaming tables cannot be renamed. No release has stored the field, and format 6 is new, so upgrades need nothing.

Its objects, data too, are named like a commit's metadata, with a deadline. So the collector's listing finds replaced and abandoned versions, and an erasure already waits for such objects. Three rules are new:

- Only work on a later head replaces a version. A node checks that before it uploads too, so a paused one stores no erased row again.
- A load gives no version from before an erasure's seal. It waits for the next.
- The erasure's expiry withdraws such a version, so an erasure never waits for a round.

The price is that it is not listed and has no history, and that an engine's search for the source's orphans deletes its files. A load that misses them has them made again.

## How it follows its source

The first plan was to fold in appended files, and to rebuild after any other change. But retention drops files four times an hour, and compaction far more often. Compaction could be told by its snapshot's operation, but not once history is thinned.

So a round reads no history. It compares the files of two versions, and counts a file whose deletes have changed as gone and come again. Each latest row remembers its file, in a column that no table has. A new file's row replaces it if it ranks as high or higher, which covers compaction and updates in place. Only if its file has gone with no such row is the key looked for in the whole source. Files whose lowest value is above the lost row's are skipped, which leaves few after retention.

Rows are copied column by column with the erasure's reader and the imports' writer, into one file for each schema that they were stored in. So nested columns, added members and widened types need no code here. A round holds nothing over, so a failover is just the next round.

Equality deletes, and files that leave a column to their partition, would need more code. They withdraw the table with a reason, as its limit on size does. Serving the last good version was turned down, since it would pass for a current one.

## Measured

MEASURED

## Tests

`LatestRowsStoriesTest` compares every version with a query of its source, through all the simulation's kinds of trouble. `LatestRowsTest` does so after random deletes, appends, compactions and changes of schema.

MUTANTS

It takes 1,490 lines, where 1,200 were planned. A first form of 1,650 read the three ranking columns with its own visitors, and the origins in a second pass.
