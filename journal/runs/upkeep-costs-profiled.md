# Where flushes and merges spend their time

**None of the 13% that [`fleet` lost](fleet-after-sorted-files.md) was won back.** All runs were on four cores of a shared machine, at a load of 50 to 100 on 32 vCPUs.

## Profile

200 MB of `fleet`'s events, as flushes of 6 MB and then one merge of them, on one thread with no I/O.

| | MB/s of CPU | Samples | Shares |
|---|---|---|---|
| Flush | 224 | 616 | Zstandard 51%, shredding 10%, fetching rows into the cache 7%, dictionaries 8%, finding keys 6% |
| Merge | 173 | 789 | Compressing 41%, decompressing 9%, moving runs 18%, the rest of decoding 9% |

## Trials

Medians of nine passes in turn, in one process, with flushes of 10 MB. Each range was about 25% either way.

| Change | Flush | Merge | Merged size |
|---|---|---|---|
| None | 183 | 173 | |
| Each column tries the compressor with a small hash table, as imports do | 228 | 197 | -0.1% |
| A hash table of 2^11 entries | 228 | 198 | +3.8% |
| Level -1 | 217 | 182 | +1.0% |
| Matches of at least 7 bytes | 230 | 174 | +2.4% |
| No counting of levels in a column without nulls | 191 | 169 | 0 |
| A run of short values copied at once | 215 | 173 | 0 |

The last two do not touch flushes, so their 191 and 215 show the noise. The first change looked like a gain and was committed as "Let flushes and merges try the faster compressor for each column".
In a second series, with flushes of 6 MB and the order reversed, it gave 219 and 185 against 222 and 180. It was reverted.

Half of both costs is the compressor, so the way to save is probably to merge fewer bytes. Not tried: a flush of 8 to 15 MB of events gets 64 row groups by its size in rows, and is still merged because it stores under 8 MiB.

## One key, and keeping up

The first and last of these had the reverted change. Each ran once.

| Run | Result |
|---|---|
| `python -m measure.one_key events 3 40`, 107 MB | PyIceberg, Polars and Spark read 7.7%, 6.7% and 6.6% as flushed, and 1.7% each once merged |
| One real node, 103 MB/s of events into 40 tables, 36 s | In the second half, 20.7 files a second were flushed and 22.7 merged. Upkeep took about one core. |
| The simulation with costs: one table of 64 buckets, 300 MB/s, 24 owners of two cores, 300 s | The backlog was 44 to 96 files in ten samples, with no trend, and about ten files a second were merged. The median node used 37% of its CPU. |

The simulated plan was made for this run, and is not among the scenarios. Real nodes have not been run at 300 MB/s into one table.
