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

One node of `2g`, the store at 50 to 200 ms and the sender shared three cores of a busy machine, so the rounds got about half a core. There were 400,000 keys with eight columns, and the table took 13.5 MB. Its age is that of `firth.complete-through-ms`, polled four times a second. After each run it equalled Polars's query of the source.

| New rows a second | Median age, s | Greatest age, s | With slices of 131,072 or 262,144 rows |
|---|---|---|---|
| 40,000 | 7.4 | 10.2 | 11.9 (and 10.3 in the first form) |
| 100,000 | | | 17.4 |
| 200,000 | 8.3, 13.3 | 11.8, **19.6** | 14.7 |
| 500,000 | 20.1 | **31.5** | 32 to 44 at 400,000 |

A slice decodes its row group from the start, so the last version's group of 400,000 rows was decoded four times. A slice now grows to its row group. That should gain up to 2 s a round, but the runs differ by more. The profile is flat, and four fifths of it is decoding with Parquet's general readers. A busier source needs the columnar decoder of merges, or rounds that are split among nodes.

| Store's latency | Load, s | PyIceberg's scan, s | Polars's scan, s |
|---|---|---|---|
| 50 to 200 ms | 0.39 to 0.56 | 0.76 to 0.95 | 0.86 to 1.12 |
| 20 to 50 ms | 0.09 to 0.17 | 0.28 to 0.35 | 0.30 to 0.41 |

**So a whole read misses one second on the slow store,** where it took 1.1 to 1.7 s. Decoding is 0.04 s of that, and the rest is trips in a row. Reading the two names' heads at once cut the load from 0.68 to 0.44 s. Keeping the snapshot in the head would spare one more trip, and still miss.

At the limit, 400,000 rows of 300 random bytes made 105 MB, which was up to 17.6 s old. With 460,000 the table was withdrawn, and the source went on.

Files count as well as rows. In `LatestRowsTest`, on a simulated clock where only reads of data files take time, 200 ms each, a version comes every 1.8 s for 54 s. With 64, 96, 128 and 256 files in each, the rows were up to 7.4, 7.4, 18.6 and 44.6 s old. Sixteen lanes read 80 files a second. The last case is the known issue's expected failure. The cost in CPU has no test, since that would time the machine.

## Tests

`LatestRowsStoriesTest` compares every version with a query of its source, through all the simulation's kinds of trouble. `LatestRowsTest` does so after random deletes, appends, compactions and changes of schema.

Eighty seeds passed. Seven rules were then taken out, two or three at a time: the three for erasures, the token's check, the collector's reach, the search for lost keys, and that a tie goes to the source's file. Tests failed for all but the last, without which a tie only costs a search.

It takes about 1,490 lines, where 1,200 were planned. A first form of 1,650 read the three ranking columns with its own visitors, and the origins in a second pass.
