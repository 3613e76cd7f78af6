# Fetch

A Fetch names many partitions, and is answered when one has rows. In Kafka all reads are quick. Here one partition may come from memory at once, and another from Parquet half a second later.

## Reads outlive their Fetch

Cancelling the other reads at each answer was not built: a busy partition would starve one that is behind. Instead a connection keeps a cursor for each partition, and a late page goes into the next answer.
An answer also waits up to 2.5 s for first reads, or a client that seldom fetches would find its slow partitions' pages expired each time.

A page's end is only a lower bound of the log's, and `kcat -e` exits when the high watermark equals its offset. So that is reported only after an empty page, and -1 until then.

## Memory

Thirty kcats read one table of 80 MB of frames at once, from two nodes with `--memory 1g`. All ran on three cores, once each.

| | Slowest consumer | Rows read from files, for 2.4 GB sent |
|---|---|---|
| Read 16 MiB ahead, and drop a page that does not fit the budget or is 3 s old | 36.4 s | 12.2 GB, with the retries below |
| Reserve before a large read, shrink reads and answers as memory runs short, and keep pages for 10 s | 6.8 s | 2.4 GB |

The three changes were not timed apart. A writer beside them waited at most 0.33 s and 0.27 s.

In the first version a row of 20 MiB stalled its consumer for good, without a word. The row, its JSON and the batch together exceeded the budget, which counted as a passing shortage.
Such a record now gets `MESSAGE_TOO_LARGE`. Writing JSON straight into the batch would raise that limit, but needs a record writer of our own.

## Speed

`python -m measure.consumers frames`, and `events`: one Java consumer reads 500 MB from Parquet. MB/s for each core of the node, in four rounds after a first:

| | Before the change of memory | After |
|---|---|---|
| Frames of 8 kB | 302, 317, 232, 296 | 265, 277, 218, 280 |
| Events of 195 bytes | 64, 65, 61, 61 | 55, 57, 60, 56 |

The two were half an hour apart on a shared machine, so the tenth between them may be noise.
For events, printing JSON takes 75% of the samples, of which timestamps are 21 points and doubles 18. Kafka's batch builder takes 11%, so it stays.
