# Reading a bucket's committed rows by offset

## The problem

A follower that is more than a few seconds behind needs rows that are only in Parquet. Nothing led from a bucket and an offset to a file.
A flushed file holds all the buckets of its owner, [sorted by key](file-layout.md), so its `_offset` bounds mix buckets and one bucket's rows are spread over its row groups.
The goal was 200 MB/s of frames for each core of a node, a day behind, at no cost to tables without followers.

All times are from a shared machine, at a load of 20 to 40 on 32 vCPUs, with node, store and client on three cores.

## Which files

| Option | Verdict |
|---|---|
| The files as flushed, which history already keeps for engines' streams | **Built.** Every snapshot has its offsets, and a joined snapshot lists each flushed file with its version's number. A flush has an unbroken range of each bucket, so counting rows proves that none is missing. |
| The table's live files | Not built. A merged file of 128 MiB must be decoded and sorted before its first row can go out. Deletes leave gaps, so only opening every file whose bounds take in the offset proves that none was missed. With one bucket twice as busy as another, I reckon that is up to half of the table's files. |
| An index on the store, written with each version | Not built. It is a put or a larger head for each version of every table, and thinning, collection and erasure would all have to maintain it. |

So the log has no gaps, and any missing row is an error. Rows that a `DELETE` or retention removed are still given, as to an engine's stream.

### What an erasure costs followers

This was [cured later](following-past-an-erasure.md), by the first way out below.

An erasure expires all earlier versions, so it raises every bucket's earliest offset. A follower that is over ten minutes behind then loses its place, with an error, though most of its rows are still in the table. That is this design's worst trait.

| Way out | Why it was not built |
|---|---|
| Go on in the root's files | It is the second option above. The erasure's copies get new version numbers, so not even their order helps. A gap could also be an engine's delete or retention. |
| Rewrite five days of flushed files too, and list them outside Iceberg's snapshots | It is the real cure. It adds those files to each erasure's work, and gives the collector and the erasure's last search a second set of files to get right. |

A tag holds an erasure back, which gives followers time.

A read may go by a head that is 2 s old, or half the grace period if that is less. Reading it for each page would cap a follower at about eight pages a second.
An erasure ends at least a grace period after it has expired the versions, so no read that begins later gets past the earliest offset to a cache.

## Finding the file

A day back, one snapshot stands for up to six hours. Its manifests' bounds rule some files out, and a bisection opens the rest, eight at a time.
To tell a file's range of one bucket from its columns takes a request for each of 64 row groups. So a flush of several groups now has that in its footer, with the groups that hold each bucket. Smaller files are read whole, and those of earlier releases by their two columns.

For 64 buckets the footer grows by 2.7 kB. My first version looked each run's bucket up in a tree, at 40 ns, which would have been about a tenth of the encoder's time for runs of one small event. An array takes 4 ns. Both were timed by themselves, and not in a flush.

These are from the simulated clock, with 125 ms for each request, in a table of 12,000 versions that were over a day old, one bucket of which was nine times as busy as the one that was read:

| | Requests | Time |
|---|---|---|
| A cold node's first row, at four offsets | 23 to 30 | 0.9 s |
| The whole bucket | 12,313 | 20 s |

A manifest list gives only the oldest version in each manifest. A search assumes that each ends where the next begins, and is repeated over all of them if rows are then missing. That happens when partition specs alternate, and the test of that fails without the repeat.

Tables that 0.2.0 and 0.3.0 had written, doubled, compacted and thinned were followed from their first rows and matched a scan, in one run each. One of 0.1 could be followed from its last unbroken run of versions, as that release dropped the others.

## Sharing a file among its buckets' followers

A file is decoded once for all buckets whose followers are near it. That was not enough. A Kafka consumer takes a page of each bucket in turn, so light buckets run ahead of heavy ones until each fetches files for itself.

These are frames in 64 uneven buckets, read in turn from a node of 2 GB, in one run each:

| | Requests for each GB | MB/s | MB/s per core |
|---|---|---|---|
| Sharing alone | 5,060 | 14 | 93 |
| A follower that is well ahead gets small pages, and stops reading ahead | 4,140 | 23 | 96 |
| A page also takes only part of what is decoded, and only a follower that has been slowed leaves the others | 710 | 42 | 138 |

The second try failed because a light bucket took all its decoded rows in one page, had none left to be slowed with, and so counted as leaving. It also had a longer reach and more read-ahead than the first, which were not timed apart.
Making the leader wait was not tried, as one slow consumer would then hold up others.

## Results

They are in [performance.md](../runs/figures-before-0.4.md#catching-up). The goal is met when a table's buckets are read together, and for a table whose rows are in one bucket, at 327 and 405 MB/s per core. It is missed in these cases:

- One bucket of 64 alone, which fetches five times its bytes.
- A node's first pass, while the code is being compiled: 159 MB/s per core, with small writes beside it.
- Probably on small nodes. One of 2 GB decodes one 32 MB file at a time, which capped it at 101 MB/s in all, at 200 to 248 per core. One of 768 MB fetched 2.5 times the bytes that it served, counting the writes beside it, and stayed at 620 MB.

A writer of 25 MB/s kept its pace beside 64 followers, on nodes of 768 MB and 8 GB. Acknowledgements took a median of 195 and 198 ms without them, and 205 and 178 ms with them. A node whose CPU is full of writes was not tried.

The simulation found that followers never caught up on nodes with next to no memory, because they opened files one at a time. The reader now has at least 16 MB; the smallest real node gives it about 75.
