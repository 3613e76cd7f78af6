# Compaction and orphans

## The problem

288 quiet tables take 60 MB/s in about 100 files a second, all small. Upkeep's CPU counts against the node, a trickle must stay under
100 files, and an outside engine may delete rows at any moment.

## How files are merged

| Option | Verdict |
|---|---|
| Iceberg's generic reader and writer | Its writer alone was measured at 43 MB/s a core: 1.4 cores for one rewrite |
| Our files back to rows, then the flush path | Needs record assembly, and touches every value twice more. Not built. |
| Copy the row groups into one file | Nearly free, but leaves 48 tiny row groups, unsorted. Not built. |
| Decode one column at a time, and copy runs of it in sorted order | Chosen |

A write's rows share a key, so the sort is over runs, and a run is one copy of levels and one of values whatever the nesting. Merging
costs about what flushing does; zstd, both ways, is 60% of it. The price is that inputs must share a schema, so a schema change leaves one more file behind.

On two real nodes taking 8 MB/s into 16 tables, the background threads used 0.05 cores, manifest merging included, and every promise
held. That was one run on an overloaded machine; in proportion, the fleet's quiet tables would take 0.4 cores.

## Which files

A file of 4 MiB counts as large. The fleet's busy event tables should flush about 5 to 15 MB from each of six nodes, and a higher limit would
rewrite 240 MB/s for a gain of a few times in file count. Below that, 48 files trigger a merge, and a file joins only if it grows eightfold.
Doubling, as a binary counter does, would keep fewer files and rewrite each byte about three times as often.

Stored size alone is not enough: 2 MB of one letter is stored in under a kilobyte, and such files would be merged until a column no longer fitted
in memory. Each footer states its decoded size, and a merge that reaches 40 MiB marks its output `.full`.

## Finding orphans

File names first began with a nonce. A search would then list the whole table, every time: 470 million keys for a hot table in month six.

| Naming | Cost of a search |
|---|---|
| A folder for each incarnation | All that the incarnation ever wrote, for every table, at each restart |
| Time first, with a stored cursor | Each file is listed twice in its life. Chosen. |

Time first puts one table's puts in one range of keys, at tens a second, far below what S3 allows a prefix.

The first rule was "a live writer's file is committed". Two heirs can rescue one log, and the loser lives on with files that nobody will commit. So a rescued
file is named after the dead incarnation, whose retirement proves that the heads have passed its rows.

## A test that was wrong

The first test with stock readers made nine writes to each table and waited for one file. In one table, writes shared flushes and made only seven files, and an
unpartitioned table rightly leaves fewer than eight alone. Its next form waited for one more file after each write, and failed on a loaded machine,
where one write's buckets went into two flushes and another write was told to retry. It now waits for rows, and retries as a client must.
