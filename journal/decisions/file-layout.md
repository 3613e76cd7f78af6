# Files that a query for one key can skip

## The problem

A review of 0.3.0 asked PyIceberg for one robot of 1,000 from a table that took 12 MB/s. It read all 725 MB for 0.73 MB of rows. A flush was one row group with every robot in it, and a file of 4 MiB was never rewritten.
The goal was 15% of the table's bytes before upkeep and 3% after, in PyIceberg, Polars and Spark.

All figures here are from a machine that others shared, at a load of 40 to 100 on 32 vCPUs. Counts of bytes and requests do not depend on that. CPU times do, so old and new code ran in turns in one process.

The limit of 16 MiB below was later [lowered to 8](../runs/fleet-after-sorted-files.md), after `fleet` was run with it, and [then to 5.5](cheaper-flushes-and-merges.md).

## The order of a flush

The plan was to order by bucket and then key. That was not built, because it cannot work: engines skip a row group by the least and greatest key in it, and a bucket is a hash, so each bucket's keys span nearly the whole range.
No engine turns `robot = x` into a filter on `_bucket`. Rows are therefore ordered by key alone, and then by offset.

The price falls on a reader of one bucket. It finds its rows by the columns `_bucket` and `_offset`, but they are spread over all row groups, so it reads most of a file. A reader of all buckets loses nothing but a sort.
Ordering by bucket within each row group would not help much, as a group holds about one key of each bucket.

A write mostly has one key, so what is sorted is runs of rows. Keys are copied to a form that orders as bytes, and sorted four bytes at a time as longs. The first version allowed a million runs at once, and ran an existing test of a 100 MB heap out of memory. The limit is now 262,144.

## What it costs the write path

MB of values for each second of the encoder's CPU: the median of 11 passes, with the range. Rows are those of `fleet`, made by `RowCosts`.

| Rows | Flush | 0.3.0 | First try: 32 groups at 8 MB | Second: 16 groups, or 64 from 16 MiB |
|---|---|---|---|---|
| Frames | 150 kB | 1,348 (1,211-1,768) | | 1,406 (1,185-1,619) |
| Frames | 2 MB | 2,843 (1,961-3,974) | | 1,588 (1,089-1,948) |
| Frames | 8 MB | 2,310 (2,210-2,603) | 40% slower | 1,696 (1,631-1,840) |
| Frames | 32 MB | 981 (899-1,161) | 19% slower | 844 (785-991) |
| Events | One write | 38 (34-40) | | 37 (33-40) |
| Events | 150 kB | 201 (182-226) | 22% slower | 193 (176-213) |
| Events | 2 MB | 216 (174-307) | | 187 (151-228) |
| Events | 8 MB | 280 (231-322) | 18% slower | 241 (204-274) |
| Events | 32 MB | 238 (217-265) | 22% slower | 198 (174-214) |

That is 0.16 ms more for each MB of frames in large flushes, and 0.6 to 0.85 ms for events. For `fleet` I reckoned that at 0.35 cores, which was wrong: see below. Files grew by at most 2%.
Why both versions are slower on 32 MB of frames was not looked into.

In a profile of the first try, finding the runs took about 6% of a flush, and fetching rows into the cache, now done twice, 8%. The rest of the cost is each chunk's own dictionary, compressor call and footer entry.
Three things changed between the two columns, and were not timed apart: fewer groups in flushes that will be merged anyway, groups of even size (150 kB had become one full group and a sliver), and walking a row's bitmap by its set bits.

**On whole nodes the second version cost three times my estimate.** In three runs of `fleet` in turn with 0.3.0, on a machine of their own, the threads that encode went from 2.6-2.9 cores to 3.6-3.9, and background work from 0.1 to 0.8-1.0.
The nodes took 12.3, 13.9 and 14.1 cores against 12.2 to 12.9, and the first of those runs collapsed and broke promises. Other changes were in that build too, and it was not bisected.

So a third version has groups of at least 256 KiB, does not compress the small columns of a group that is nearly all long values, and tries a dictionary that did not pay only in every eighth group. These are medians of 7 passes:

| Rows | Flush | 0.3.0 | Second | Third, as it is now | Third, without the first fetch into the cache |
|---|---|---|---|---|---|
| Frames | 2 MB | 1,477 | 959 | 1,401 | 1,409 |
| Frames | 8 MB | 2,309 | 1,756 | 1,965 | 1,826 |
| Events | 4 MB | 257 | 219 | 230 | 213 |

Files of frames grew by 0.5%. The fetch stayed. A flush is still 5 to 15% slower than in 0.3.0, and `fleet` has not been run with this version.
What is left is mostly the pass that finds each row's key. It could go if a log's entry said that its rows have one key, which the check at the door already sees.

Flushes have no page index. Their chunks are mostly one page, so it would repeat the footer. Merged files of 32 MiB or more have one. None of the three engines was seen to gain from it, and only a test checks it, against the pages.

## Merging to 128 MiB

The old merge held all its inputs and one whole decoded column. At 128 MiB that would be about 500 MB. Now that inputs are sorted, it is a k-way merge that holds one decoded row group of each input and reads 16 MiB ahead by ranges.
Flushes of earlier releases are one row group, which is sorted as it is decoded.

| Option | Verdict |
|---|---|
| Copy row groups into one file | Nearly free, and gives fewer files, but a key is still in a sixteenth of the bytes. Not built. |
| Cut the key range into windows by the footers' bounds | Decodes groups more than once, and fails for keys without bounds. Not built. |
| Upload in parts | Would free the 128 MiB of output, but the store's interface has no such put, and abandoned uploads need collecting. Not built: small nodes make smaller files. |

A node of 768 MB, the least allowed, took 7 MB/s of frames for 70 s and made files of 54 to 63 MiB, with every row there once.

The merge is slower than the old one: 176 MB/s against 189 on events from 8 MB flushes, and 142 against 183 from 150 kB ones. On frames it is 942 against 1,178, and 959 against 1,510. It writes 64 groups where the old one wrote a few.

Files of 4 to 16 MiB used to stay as they were, and are now rewritten. For `fleet`'s 240 MB/s of events that is about 1.4 cores more in the steady state, which a short benchmark only partly sees.
A quiet table's rows, which were rewritten once, are now rewritten twice.

Larger files had two side effects. Retention drops whole files, so a slow table would have kept rows for weeks too long; files of 4 MiB that are older than an eighth of the retention are now left alone.
And the search for a repeat without a digest passed over files above 32 MiB; it now reads them in parts.

## What engines read

`python -m measure.one_key`, on one node with a store of 50 to 200 ms. One run each, with the second version of the encoder. The third differs in flushes under 4 MB, which get half as many groups. The share is of the table's bytes, for one robot of 1,000, metadata included.

| Table | State | Files | PyIceberg | Polars | Spark | Requests |
|---|---|---|---|---|---|---|
| Events, 8 MB/s, 358 MB | As flushed | 31 | 6.6% | 6.2% | 6.2% | 100-111 |
| | Settled | 4 | 1.7% | 1.7% | 1.7% | 18-20 |
| Frames, 5 MB/s, 300 MB | As flushed | 34 | 6.4% | 5.9% | 5.8% | 105-111 |
| | Settled | 3 | 1.7% | 1.7% | 1.7% | 13-16 |
| Frames, 20 MB/s, 601 MB | As flushed | 39 | 3.2% | 2.9% | 2.9% | 119-138 |
| | Settled | 19 | 2.0% | 1.9% | 1.9% | 60-76 |
| | Settled, all rewritten | 6 | 1.8% | 1.8% | 1.8% | 24-30 |

One earlier run of events was measured with 13 files left, at 4.1%. The script then took 30 s without a change for settled, on three cores that two clusters shared. Why the second merge had not committed was not found out.

**Spark first read 42% of the events, and 8% once merged.** Its S3 stream asks for the rest of a file, reads what it needs and hangs up, and the relay that counts bytes had filled megabytes of its own send buffer by then. With that buffer at 128 kB it was 10.5% and 2.2%.
That was the measurement's fault, but it shows that a real link will carry some bytes in vain for each request, about as many as are in flight.
The rest was a request for the key's dictionary before each row group, which Iceberg makes unless the chunk also lists the plain encoding. Listing it took Spark from 10.5% in 102 requests to 6.1% in 80.

## Rewriting frames

The two settled runs of frames above differ only in whether flushes of 16 MiB or more are rewritten. Rewriting saves a query a tenth of its bytes and half or more of its requests, and leaves a third as many files.

The bill below is an estimate for `fleet`'s 1,200 MB/s of frames, if all flushes were that large, at S3's list prices.

| Each month | Left as flushed | Rewritten |
|---|---|---|
| Storage for 30 days of rows, at $0.023 a GB | $71,500 | $71,500 |
| The inputs, which history keeps for five days | | $11,900 |
| Puts of merged files, 9 a second | | $120 |
| Gets, about 400 a second | | $400 |
| CPU | | 1.3 cores for the merge itself, and more for moving the bytes: a cold node spent 8 ms on each MB, idling included, which would be about 10 cores |
| The nodes' links | 1.2 GB/s in, 2.4 out | 2.4 GB/s in, 3.6 out |

The CPU is cheap, and the five days of history are not. So the default leaves large flushes alone and gives them 64 row groups, which meets the 3% for a seventh less.
A table that is queried by key very often, or keeps little history, can set `firth.compaction.small-bytes=67108864`. The table then has files of 128 MiB throughout; by default the busiest tables have files of 16 to 32 MiB.

## Sort orders

A table's sort order used to be accepted and ignored. A table that takes streams now accepts only its key, or its key and `_offset`. `(key, ts)` is what users will ask for, and is nearly true, but a robot's clock can step back,
and honouring it would sort rows where now only runs are. Data files do not yet carry the order's ID.
