# How a client follows many buckets

## Problem

The first call for followers read one bucket. A follower of 1,024 would need 1,024 connections, and both clients would each have to order a doubling's halves.

## Options

| Option | Verdict |
|---|---|
| A connection for each bucket | Not built. One follower would use up a process's usual limit of open files. |
| A pool of connections that go round the buckets | Not built. An idle table would cost about a thousand requests a second, for a second of delay. |
| One call that only tells which buckets have rows | Not built. It takes two round trips, and threads in both clients. |
| One call that reads all buckets of a position | Chosen. A client is a loop over one request, and the node orders a doubling's halves. |

The node keeps nothing between calls. To answer with whichever bucket is quickest would starve one that must be read from Parquet. So a call first hears from every bucket, in random order until its answer is full, and waits only if none had rows.
That has two prices. A dead owner holds up all of a follower's buckets until its takeover. And each call asks every bucket, so its cost grows with their number.

## Delay from the acknowledgement to the follower

Three nodes, a store of 50 to 200 ms, the writer and all followers on three cores of a machine whose load was about 30. One row every 30 ms, to four buckets, 500 rows a run. Milliseconds, as median / p99, for two runs:

| Follower | First version | Final |
|---|---|---|
| Python | 50 / 253; 59 / 341 | 5 / 36; 3 / 153 |
| `firth tail` | 59 / 295; 63 / 303 | 6 / 40; 5 / 21 |
| A connection for each bucket, beside them | 1 / 30; 0 / 8 | 1 / 19; 1 / 13 |

The first figures looked like the machine's load, until the last row was added as a control. A read with a wait of 0 still awaited a row that was logged and not yet durable, so each answer waited for the next segment.
The first pass now leaves such rows to the next call.

With the first version, and one run each:

| Case | Python | `firth tail` |
|---|---|---|
| 1,024 buckets, median / p99 | 74 / 2,385 ms | 21 / 236 ms |
| Longest gap between rows when the only node that it was given is paused | 5.2 s | 5.1 s |
| The same, killed | 2.0 s | 3.2 s |

Python's 2.4 s was not looked into.
