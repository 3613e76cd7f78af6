# A node that inherits 1,500 tables

## The problem

Two nodes had 3,000 tables of four buckets, each with one small write every 3 s. When one was killed, writes waited 21 s. A line for each second showed three causes.

1. The heir began every table at once. That filled its 1,024 connections, which carry about 7,500 requests a second, for 9 s. Its own log waited in the same queue, so acknowledgements fell from 1,000 a second to 64.
2. A quarter of the protocol thread's samples were in `StuckPuts`, which went through all overdue puts for each new one.
3. The window of commits had shrunk to its floor meanwhile, and took 10 s to grow again. In that time, over a third of the samples went through all waiting tables after each commit.

## Requests

One simulated takeover of 1,500 tables, of which about 650 had uncommitted rows, up to half a second after the retirement. The totals include the start of upkeep.

| Request | Before | After | How |
|---|---|---|---|
| Puts of packs of write IDs | 1,501 | 75 | Tables that come within 40 ms share a pack |
| Reads of buckets' marks | 12,000 | 6,000 | The heir passes on the mark that it read. That is also one trip less. |
| Reads of heads, and of their marks | 23,629 | 14,437 | A table's buckets share one read as they are adopted, and only the first tables are read ahead |
| Puts of bucket records, and of their marks | 12,000 | 12,000 | |
| All | 69,590 | 51,854 | |

We did not take the two puts for each bucket off the path. One object could name the successors of all of a dead node's buckets. But cuts, silent logs, doubling and the collector of IDs all trust a bucket's record, and the mark is a guard against damage.

## Order

`RecoveryQueue` takes 384 tables at a time, oldest uncommitted rows first, and rescues before handovers. Tables that writes are waiting for have 48 further places. Whoever finds a suspect in a bucket's record tells its heirs.

With free CPU and connections, and 192 places, the time from the seal to the first acknowledgement was 0.78 to 0.96 s for one table (nine seeds). For 1,500 it was 1.10 to 1.17 s with one write waiting, and 0.74 to 0.95 s with a write for each table (three seeds each).
**The last of those 1,500 writes waited 6.0 to 6.4 s,** against 3.8 to 4.0 s without the queue. So pacing costs time where nothing limits a node, and the last acknowledgement still grows with the tables.

Our first queue, of 192, made rows late on real nodes: 12.5 s against 9.6 s, with a longest wait of 15.3 s against 21.2 s. Rescues got too small a share beside the node's own work, which now went on.
The order also took a row that is logged just before a tick for committed, though it is acknowledged after it, and is the oldest of all. We changed both at once, and gave nodes of four to seven cores a second thread for the store.

## The later steps

The scenario `many-tables`, one seed. Its node has one thread for the store, whose connections stay full for 12 s. Each row adds to the one above.

| Step | Longest wait | p99 of the heir's own tables | Slowest row |
|---|---|---|---|
| The queue of 384, and fewer requests | 14.4 s | 5.0 s | 10.1 s |
| A rescue's commit counts towards the window of commits | 14.1 s | 3.5 s | 10.2 s |
| A table whose writes time out keeps its place in line, and only a review goes through all tables | 14.2 s | 3.3 s | 10.3 s |
| Records of waiting buckets are polled about 500 times a second at most | 12.9 s | 2.0 s | 9.5 s |
| A head's mark is raised without a read; and other changes to the nodes | 12.5 s | 1.7 s | 9.1 s |

The third row gained nothing here. It rests on the profile of real nodes, whose cost the simulation does not price.
Reads of bucket records were a third of all requests before the fourth row, and are still a quarter. By reading the code, clients' maps of buckets and the check before a bucket's first write are the next to remove.

## Real nodes

Everything ran on six cores of a machine with a load average of 30 to 100, so only large differences count. One run each.

| Run | Code | Before the kill: median ack, longest, slowest row | After it |
|---|---|---|---|
| Two nodes | Before | 0.25 s, 1.0 s, 4.2 s | 1.9 s, **21.2 s**, 9.6 s |
| | After | 0.26 s, 0.9 s, 4.2 s | 0.58 s, 10.9 s, 6.0 s |
| Three nodes, at S3's rates for a new bucket | Before | 0.42 s, 9.6 s, 7.3 s | 1.5 s, **19.8 s, 10.9 s** |
| | After | 0.47 s, 10.9 s, 8.2 s | 0.98 s, 14.4 s, **11.5 s** |

At S3's rates, the tables' ticks alone [need more puts than the store takes](puts-of-a-quiet-table.md).
One run in between is left out. Other work starved a node, which gave way just before the other was killed, and writes waited 36 s.
