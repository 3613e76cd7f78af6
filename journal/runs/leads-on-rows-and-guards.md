# The last leads on rows, requests and tokens

These are the testers' leads that no other entry had settled. Nodes, store and clients shared three cores. Each is one run unless it says otherwise.

## Leads

| Lead | What happened |
|---|---|
| `datetime.min` at +01:00 was taken, and never read back | No fault. From Python and JSON, it and `datetime.max` at -01:00 came back exactly in PyIceberg, `firth scan` and a follower. A write [refused the printed year 10000](../bugs/printed-far-year-refused.md), which is fixed. |
| A rescuing table refuses a whole write for a field that is nested over 50 deep | Not reproduced with JSON lines of 20, 60, 990 and 1,100 levels, under `add` and `rescue`. Each row was kept with all its levels. |
| The refusal of a deep field does not name the depth | It does now, and so does the manual |
| A pattern gets "The coordinator is not available" | Reproduced, and [fixed](../bugs/pattern-overflowed-the-stack.md) |
| A 503 names an ID with its quotes | Reproduced in a test, and [fixed](../bugs/retry-named-a-quoted-id.md) |
| Produces for 8,000 absent partitions hold up another table | **Reproduced.** See below. |
| On a corrupt `access`, `firth revoke` retries for two minutes | Not run. It reports no false success. |
| A refused import logs "Logging a change failed" | Not run |
| A woken node reports its old rows as invisible | Not run. It is a [known cost](../bugs/status-page-untrue.md): the node has not yet heard who committed them. |
| The outage metric stays 0 while the store refuses only `logs/` | Not run. By reading, it counts the time since any write succeeded. |

## Floods that had been left out

For 9 s, 120 connections flooded a node of 1200m, whose store stalled for the first 5. The node lived each time. The figures are another table's longest wait after the stall.

| Flood | Beside another cluster | Alone |
|---|---|---|
| InitProducerId | 4.4 s | |
| Compressed Arrow that expands to 30 MB | 4.6 s | |
| 250,000 empty protobuf messages in each write | 20.3 s | 8.5 s |
| Produces of 8,000 absent partitions | 34.9 s | 32.8 s |

In the last, the node's one I/O thread was at work on those requests in 10 of 11 samples, long after the clients had gone. Each absent partition gets its own writer, two lookups and several exceptions.
It was [fixed later](../bugs/wide-kafka-requests-filled-the-heap.md).

## Earlier cases, run again

The nine cases of spools and that of the age of invisible rows held. So did the 16 of inputs and tokens, but that of imported pages proves nothing, as its report is refused unread. No controls were run.

Of 21 older cases of stuck tables, stalled nodes and tokens, 18 held while two ran at once. The cases of balancing and of lists of nulls then held alone.

**One failed three times of three, twice with the cores to itself.** Three nodes of 4g took a write of 11 million rows whose partition alternates, and one node was replaced, as no other could reach it. Another table's writes waited at most 8.2 s.
The case is meant for four cores, but it had [held twice on three](every-http-route-in-a-stall.md). Samples of the protocol and I/O threads showed no long task. The cause was [found later](../bugs/interleaved-partitions.md). It is not new: on the same cores, 0.4.0 had two nodes replaced in one run, and another run was cut off after 70 s.
