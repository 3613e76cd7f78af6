# Slow nodes and thin links, in the simulation

The test of the limits showed these misses on real processes, and none is fixed. The question was whether the simulation with costs shows them too, so that each can have a test that does not depend on the machine. Each row has three or four seeds, on a store as slow as S3.

| Case | What the seeds gave | For comparison |
|---|---|---|
| Four links of 16 MB/s, a steady 18 MB/s, and merges | Rows took 26 to 44 s in a run of 70 s | 4.8 s at most with 12 MB/s |
| The same links, 12 MB/s, and four times that for 10 s | Rows took 11 to 14 s | |
| One of four links has 10 MB/s, and the load rises to 18 MB/s | Rows took 11 to 12 s | With only two large tables, the node gave way in time: 7 s |
| One of four links has 14 MB/s, and gateways' load rises eightfold for 30 s | Writes waited 79 to 90 s in six seeds of eight | 1.4 s at most without that node |
| One of six nodes has 0.12 cores, and the load rises tenfold | Writes waited 15 to 20 s | 0.9 s at most without that node |
| One stream of mixed writes while all nodes are cut apart | 15.1 to 16.4 s in five cuts, on a store of 150 to 200 ms | 12.0 to 14.8 s on the usual store |

The tests are `SlowNodesTest` and `MixedWritesInACutTest`. A script cannot slow a simulated machine down, so the machine is slow from the start and the load rises to meet it.

**The gateways' wait was not traced.** It lasts long after the load has fallen. With a rise of 20 s no write waited over 11 s, so it may begin when the node that gave way gets buckets back. A machine has one link here, where the real run slowed only the link to its peers.

**What failed.** Delaying one node's messages to its peers by 1.2 s gave waits of 8.4 s, and delaying its puts more and more made it give way in time. The misses seem to need a link whose queue grows with the bytes that are sent.

**Not shown.** The busiest node gives way in a burst because of the collector's pauses, which the simulation lacks.

**Later,** [relief by lateness](../decisions/relief-by-lateness.md) fixed the fourth and fifth rows, and scripts can now slow a machine down.
