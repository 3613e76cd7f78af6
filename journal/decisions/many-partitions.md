# Writes to many partitions

## The problem

Admission counted bytes, and a flush made one file for each partition, all at once. On three nodes of 2 GB:

- One write of 7 MB, with a row in each of 200,000 hours, was acknowledged. Its owner and then every heir ran out of heap, again after each restart.
- 0.2 MB/s into 2,000 partitions made 1,000 files a second. Compaction merged 10 to 55, and then ran out of heap reading a manifest.

All figures below are single runs on real processes, on a shared machine with a load of 35 to 45 on 32 cores, so the times are upper bounds.

## What one write may ask

A put takes 125 ms, so 512 at once store 4,000 files a second. A write must leave time for its owner to die halfway and an heir to start again.

| Limit | Why | Visible after |
|---|---|---|
| 10,000 partitions | 2.5 s of puts | 4.0 s with 13 columns, 4.5 s with 203 |
| 2,500,000 partitions times columns | Every file has a chunk for every column, even one of nulls | 3.7 s for 2,400 by 1,003 |
| 1,024 bytes in a partition value | A value of 20 MB would be in every later manifest list, twice | |
| 1,000,000,000 rows times columns | A null struct is one bit of a row, and a level in each of its columns | 3.9 s for twice as many |

Only a write with more rows than the limit has its partitions counted for this, or one of over a kilobyte to a table that is partitioned by text.

We also thought of holding a large write's acknowledgement until its files were stored. That would keep the 10 s on any machine. But later acknowledgements of the bucket,
and the answers to retries, would have to wait too, for longer than senders wait before they take a node for dead. Not built.

## Memory

| What grew with the files | Now |
|---|---|
| A map of partitions, each with a list | Runs of rows in two arrays, sorted by their partition's hash: 24 bytes a run |
| Encoded files | A file is encoded when one of the node's 512 slots is free. Flushes ask for 32 at a time, and so take turns. A flush's first 8 need none. |
| A `DataFile` with six maps of metrics, and an Avro schema of its own | Encoded and compressed, 32 at a time. One builder serves them all. |
| Metrics for 100 columns | A flush has 25,600 columns of metrics to share among its files. Keys, times and offsets always have them, and compaction restores the rest. |
| One manifest, built uncompressed | Blocks of 256 kB, and a new manifest after 32,768 files |
| A manifest read into a list | Streamed into a collector |
| Every name that a sweep found, and all the trash of a grace period | 100,000 names at a time. Found by arithmetic, not by a failure: at 1,000 files a second, it came to about 600 MB within an hour. |

A flush's compressed entries still travel in one call. The other ways were worse:

- Owners write the manifests. An entry must name its snapshot (see [cheap-commits.md](cheap-commits.md)), which only the committer knows.
- Owners put the entries on the store. That adds two trips and a new kind of garbage, to save a call that admission now keeps small.
- Commit a large write in parts. No version may hold half a share.

A store in whose log the first release had left the 200,000 partitions was whole 84 s after new nodes had started, at 1.4 GB of resident memory at most.
A quiet table beside it kept its rows under 3.6 s. Its acknowledgements took up to 2.1 s in the cold nodes' first ten seconds, and up to 1.3 s after.
All three heirs wrote all the files, since an heir takes its turn even while an earlier one is at work. The losers' files are orphans.
[long-rescues.md](long-rescues.md) tells how that was ended.

## Admission

The owner finds a share's partitions, and the share owes a file for each that the open flush lacks, past the first eight. A row in the same hour as the one
before costs a comparison. The flush uses the same code, where it used to allocate three objects for each row.

We first meant to add files to the node's one window of bytes. But 10,000 files are 260 MB of cost, four times the burst, so every busy table would have stopped
for seconds. And a window that admits while it has any room would admit one such write to each of 300 tables at once. So files have a second window, with the same rule,
and a share is checked against it with its own cost. For the same reason a flush leaves the queue of flushes after its first 250 files.

## Compaction

| Cause | Change |
|---|---|
| A round took 512 files, and copied whole manifests to remove them | A round takes up to 32,768, and waits until it can merge an eighth of the small files |
| A rewritten manifest spans every sequence number, so each later round copied it again | A file remembers the manifest that it was read from |
| 32 reads at once are 250 files a second | 256, if they are small |
| A new table was found up to a minute late | The first report of a flush of several files starts its upkeep |
| Thrift reads footers a byte at a time from a stream that takes a lock: 26% of the profile | A stream without one |

A table with more small files than a round holds is compacted a slice of its partitions at a time. Each slice reads all the newest manifests, so the cost
is quadratic past 32,768 small files. Manifests sorted by partition would end that. Not built.

One node compacts a table and others take its writes, so owners report each flush of over two files, and are told how long to pause.
The head could not carry that signal: a count of files does not say how many could be merged.

**A wrong guess.** The pause first came from the rate of the last round, and was given once. The first round of a new table is tiny and all latency, and writers waited 40 s.
Now only a round with a backlog is timed, and a paused owner asks again each second.

## Results

Three nodes of 2 GB, 2,000 partitions, and a quiet table beside them. No node died or was replaced, and resident memory stayed under 1.1 GB.
The quiet table's acknowledgements took at most 1.4 s, and its rows 3.9 s.

| Load | Files merged a second | Live files at most | The table's own acknowledgements |
|---|---|---|---|
| By key, 2,000 rows a second, for 8 minutes | About 950, which is all that it made | 35,000 | Under 2 s |
| By hour, 4,000 rows a second, for 2 minutes | Fewer than it made, so it was slowed | 67,000 | Up to 14 s |
| By key, 200 columns, 2,000 rows a second, for 2 minutes | About 250 | 41,000 | Up to 32 s |

Pauses come in bursts, since all the writes that waited go into the next flush. Merging a small file is mostly parsing its footer, so it slows with the columns.

Six writes of 10,000 partitions to six tables at once were acknowledged after 0.6 to 8.9 s, and each was visible within 6.6 s of that.
A warm node spends about 0.2 ms on a file and 1.1 µs more on each column. A cold one spent 11 s of CPU on its first such write, where a warm one spent 3 s.
We have not tried that on a cold node of two cores.
