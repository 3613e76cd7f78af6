# Following rows that are not committed yet

A follower should have a row within 50 ms of its acknowledgement, and a commit takes seconds. So something other than the table's files must serve the newest rows.
It may give only rows that are durable and decided, must not hold writers up, and should cost a table without followers nothing.
[Committed rows](reading-committed-rows.md) have their own entry.

## What was chosen

**Rows are taken where the flusher gets them.** `Settlement` hands on a section only when it and all before it are durable and decided, with the offsets that aborts have left.
Followers therefore need no logic of their own about bundles. Such a row keeps its offset for good, so memory, a segment, a sealed tail and Parquet all agree, parts can be indexed in any order, and a deposed owner's rows are still right.
Only "this is the end" needs proof: the owner waits for open bundles and for its log, and reads its own record.

**Waiting and fetching are two calls.** One call that waits and then brings the rows saves a round trip, but cannot reserve memory: any of 10,000 waiting calls may come back with 8 MiB. A peer's link also drops answers once 16 MB are unsent.
So the wait brings only sizes, and fetches go through a gate of 12 MB. They have their own connection, since the one for bundles carries votes. The single call was not built.
A follower at another node gets its rows about 2 ms later at the median than one at the owner.

**Rows are copied off the loop, and only if there is room.** Holding the log's own buffers would have tied writers' memory to the slowest follower. Without room, or before the first follower, the part is read from its segment on demand, by the reader that shared flushes use.
A tail is read by the one that committers use for silent owners. Waiting for the next commit would have been less code, but a follower that is further behind than the cache would then stay on Parquet for good.

**Rows have the table's current schema,** as in a query. Otherwise a row's columns would depend on where it was read from, and an Arrow answer could need several schemas.

## Measured

`python -m measure.follow`: two nodes, the stand-in (50 to 200 ms), writers and followers all on three cores of a machine whose load average was 22 to 44. 1,000 writes of 20 kB a second into 16 buckets. Turns of 10 s, in rotation.

| Followers | Cores | Acknowledgement p99, ms | From there to the follower, p99, ms | The same, first version |
|---|---|---|---|---|
| None | 0.18 to 0.20 | 267, 280, 270 | | |
| Arrow, at the owner | 0.23 to 0.24 | 269, 279, 349 | 20, 15, 15 | 16, 29, 17 |
| JSON, at the owner | 0.24 to 0.25 | 270, 382, 394 | 14, 17, 14 | 21, 22, 20 |
| JSON, at another node | 0.28 to 0.30 | 311, 273, 270 | 18, 32, 16 | 52, 50, 18 |

**The first version kept rows for as long as their segments,** some seconds, and each young collection copied them. Keeping all but 8 MB for one second took each node from about 100 pauses and 1.2 s to 54 pauses and 0.6 s, in one run each of about 200 s.

**Writers' p99 is sometimes worse with followers, and the cause was not found.** The median is unchanged. Over all runs at this load, 12 of 30 turns with followers had a p99 over 300 ms (at most 425), and none of 28 without, though some of those had single writes as slow.
One owner's acknowledgements stall for up to 200 ms. The first guess was collections, but the stalls did not coincide with any. In one run they roughly matched puts of over 0.3 s, and the nodes' loopback connections showed retransmissions.
The store shared the three cores, so the next step is a run with the store and the clients on their own.

## Failures

- **A gate in front of the reads of Parquet collapsed.** In 17 of 1,000 seeds a follower never caught up. The four that were traced had tiny memory budgets, and reads that timed out again and again. The reader of committed rows has its own bounds, and keeps what it has decoded for the retry. With the gate removed, all 17 passed.
- **A burst of reads overran the memory for unread answers.** Room was checked when a page was queued, so all passed together. 1,000 followers of one bucket on two nodes lost 36 connections in 10 s, and the slowest write took 2.0 s. With the check just before printing, and 16 MB printed at a time, two runs lost none, and the slowest writes took 0.6 and 0.8 s, against 0.2 to 0.3 s alone. No write was refused in any. Followers that fill a node's CPU thus still delay HTTP writers, whose threads they share.
- **Finding a table by `table_uuid`** would have saved a lookup, and let a token for one table read any other. It was noticed before it was built. `SecurityTest` holds it.
- **One seed of 3,500 reported an aborted bundle as committed.** The checker was wrong: it counted on every open bundle of a dropped table, whose writes get no offsets. After that, 2,000 seeds passed.

## The checks can fail

Five entries in `safeguards.toml` each break the reader, and each was caught within 33 seeds. Without the owner's read of its own record, two of three seeds of `anOwnerThatIsFrozenUnawaresDoesNotSayWhereItsBucketEnds` fail.
No test failed when a node whose heartbeats do not land was allowed to answer from memory, not even the story of an owner that sleeps through an erasure. That guard is not shown to be needed.
