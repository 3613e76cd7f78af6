# Reading Parquet without an object for each value

## The problem

`firth write`, imports and `firth scan` took 2 to 14 times the CPU of pyarrow or Polars. Today's figures are in the [manual](../runs/figures-before-0.4.md#commands-that-read-and-write-files).
Those here are single runs on one core of a busy machine, in CPU seconds with the start, on ten columns of telemetry. Equal runs differed by up to 30%. A star marks a run under async-profiler, which adds about half a second or more.

| | Before | Straight into rows, and pages checked by length | Then less garbage, and one reading | pyarrow |
|---|---|---|---|---|
| Write 24 MB of Parquet | 7.8 | 4.0 | 2.7 | 0.57 |
| Write 55 MB of CSV | 3.3 | 3.5 | 2.8 | 0.60 |
| Import 6 million rows across two days | 36.4* | 9.7 | 10.2 | 5.4 |
| Import 12 million rows, copied | 8.5 | 5.4 | 4.7 | 3.7 |

Across days, the CPU went to Parquet's record reader (18%), to printing and parsing values, and to garbage (8%). Of a copy, 36% made values that nobody used.

## Rows

| Option | Verdict |
|---|---|
| Parquet's column reader, straight into rows | Not built: it was most of that 36% |
| The decoder of flushed files | Not built: it knows only Firth's encodings, and holds a whole chunk with its dictionary expanded |
| A cursor over pages, under the `Assembler` that followers use | Chosen. It reads levels, plain values and dictionaries itself, and leaves other encodings to Parquet's library |

It takes a file whose columns have the table's types, or widen to them. At the first row in doubt it stops, and the old way goes on from there. So each rule and each message still exists once, and one bad row makes the rest of its piece as slow as before.

The last step in the table is four changes, which were not timed apart: reused page buffers, shares made at their final size, dictionary lookups in batches, and `firth write` keeping the rows of its first reading.
Only the first applies to the copy. Only the second and the fourth apply to CSV. The batches were meant to overlap cache misses, and showed no gain.

## What the comparison with the old way found

`DirectRowsTest` flips a bit in a file without checksums, and reads it both ways. `-Dfirth.damaged=N` tries 4N files.

- At first it passed because its table's schema had a typing error, so both ways refused everything. It now requires some files to pass.
- The new way took a nested column with too few rows. It now counts each column's rows.
- Both ways took sibling columns that disagree about a list, and made different rows of them. The new way refuses those.
- A page that names a wrong type passed the check of copied pages, though Parquet's reader then fails on the file. That fault was older, and is fixed.
- The new way took a page that names a wrong encoding for levels that it does not store. The first guess, unread headers in pages of nulls, was wrong. Both are now checked.

A copy still checks each column alone, so it does not notice siblings that disagree.

## Scans

1.5 million streamed rows, on a store with 50-200 ms.

| | `--json`: CPU; by the clock | `--count --where` |
|---|---|---|
| Before | 20.3; 50 s | 11.5; 69 s |
| The JVM's flags for imports, alone | 13.2*; 52 s | 8.2*; 80 s |
| Blocks of 8 MiB, pieces in parallel, output in batches, the followers' JSON writer, and a scan in the class archive | 9.4*; 11 s | 3.6*; 4.7 s |
| Names quoted once, and timestamps without a formatter | 6.7; 8.1 s | 3.3; 4.6 s |
| Polars | 2.8; 5.0 s | 1.7; 4.3 s |

The clock showed more than the profile did: a file over 8 MiB was read by small requests, one after another. A node's flags gave 43% of a count's CPU to the optimizing compiler.
Iceberg's reader stays, since it knows deletes, name mappings and changed schemas. It took 21% of `--json`.

## The distance that is left

No command reaches its baseline. A write of 1,000 rows takes 1.4 s, which is all that pyarrow needs for two million.

| Share of the CPU now | Across days | Copied |
|---|---|---|
| Compilers, and loading and linking classes | 23% | 29% |
| Snappy and zstd, which are the floor: 1.5 s and 0.9 s | 16% | 17% |
| Clearing fresh memory | | 13% |

The rest is flat. Across partitions, rows are put together only to be taken apart again, and a path by columns would save that. `firth write` checks each row twice, and reads CSV by rows where imports read it by columns.
None of these was tried, nor was native Snappy.
