# A robot keeps a connection to each cell that it writes to

## The problem

A Java client [had one connection](client-connections.md#how-many), to the owner of most of its bytes, and another only for an owner that got four writes a second. That suited a placement in which all of a robot's busy buckets lay on one node. With tables in cells they lie on one node in each cell, and each gets a write every few seconds. Forwarding costs about as much CPU as cells save.

A connection to every owner is no answer. A robot writes to 300 tables, and 400,000 robots would need 400,000 connections on each node.

## The rule

A client keeps a count for each bucket, which fades over two minutes. A write counts as one, and as one more for each 32 KiB. It connects to an owner that has 3% of the total and more than one write, and to at most 16 such. An owner that has a connection counts three times over. Four writes a second earn a connection past the limit, as before.

- **The count is by bucket, and not by node.** With a memory of minutes, a dead owner would otherwise stay the best choice for that long.
- **The extra connections are optional,** so a node declines them when three quarters full, and closes them when full. A former first connection is closed and opened again as optional. A refusal used to stop all of a client's optional dials for a minute, and now stops only those to that node.
- A grant, an `unavailable` or a forwarder's request still gets an owner a connection whatever its share, for 15 s. The forwarder's request [was later dropped](cpu-after-cells.md#the-connections).

## The rules that were tried

Each figure is from 100 real sessions on a scripted clock, for 15 minutes after 5, against nodes that answer at once and always have room. Robots write as `fleet-gateways`' do, about twice a second into 12 busy tables and 288 quiet ones. The last column is a guess at 400,000 robots: 30 busy tables, 2,970 quiet ones and a third of the rate.

Cells give the bytes forwarded, a robot's connections, and its dials a minute.

| Rule | 6 nodes, one cell | 70 nodes, 7 cells | 250 nodes, 15 cells |
|---|---|---|---|
| As it was | 3.3%, 1.0, 0 | **85%**, 1.0, 2.7 | **92%**, 1.0, 1.1 |
| Every owner of the last minute | 0.5%, 5.0, 1.4 | 2.3%, **14.8, 6.3** | 17%, 16.1, **6.9** |
| Up to 16 that had two writes in two minutes | 0.3%, 5.4, 0.4 | 2.3%, 12.1, 1.6 | 8.9%, 14.7, 1.0 |
| The fewest that take nine tenths | 3.0%, 1.3, 0 | 3.4%, 7.2, 0 | 10.7%, 14.0, 0.8 |
| **Each with 3%** | 2.6%, 1.7, 0.1 | **3.5%, 7.1, 0** | **11.0%, 13.8, 0.8** |
| That, with 2% | 1.9%, 2.5, 0.2 | 3.2%, 7.6, 0.1 | 9.0%, 14.6, 0.9 |
| That, with 4% | 3.1%, 1.2, 0 | 3.5%, 7.0, 0 | 15.1%, 13.0, 0.8 |
| That, fading in one minute | 2.7%, 1.6, 0.3 | 3.4%, 7.2, 0.1 | **28%**, 11.2, 3.4 |
| That, with no favour for open connections | 3.2%, 1.1, 0.3 | 3.5%, 7.0, 0.1 | **20%**, 12.1, 3.3 |

So 400,000 robots would hold about 22,000 connections on each of 250 nodes, and at most 27,000 if those are spread evenly. A node of 6 GB takes 36,000 optional ones with TLS, if its limit on open files allows. That size has not been run.

**Nine tenths was built first, and was wrong.** It fails once quiet tables have over a tenth of the writes, as they do in the simulation. Robots then connect to owners that each save a few writes in a thousand. In `fleet` without cells, the fullest node went from 1,600 connections to 12,000, and forwarding only from 5.0% to 4.4%.

## In the simulation

Seed 0, one run each. The cells are those of early builds of the planner, so compare the runs with cells only roughly.

| `fleet` | Forwarded | Cores | Longest wait |
|---|---|---|---|
| No cells, the old client | 5.0% | 73.0 | 6.0 s |
| Cells, the old client | 13% | 70.5 | **90 s**, and it took 1,390 of 1,500 MB/s |
| Cells, nine tenths, fading in 90 s | **21%** | 71.1 | 3.5 s |
| Cells, nine tenths, 40 client processes in place of 16 | 3.4% | 64.4 | 2.8 s |

- The old client forwarded far less than 85%, because a node that is short of room asks senders to go direct. So it got its connections, but only from nodes that were already in trouble.
- The 21% came from the clients' side: a process stops at 15,000 connections, which was six for each of its robots. Real robots are a process each. `firth bench` now starts more shards for a large cluster.
- A node with 20,000 open files declines optional connections past about 12,000. One that owns 20 of a table's 64 buckets has more robots than that.

**A group at its limit did worse at first.** In `starved`, 8,000 robots share one process. Barely used connections held its places for minutes, so backlogs could not go direct: 8.3% was forwarded against 5.7%, and rows took 19 s against 12 s. Now an open connection gets no favour while its group is at the limit, which gave 5.6% and 12 s.

**`starved` may still be a little worse.** Its nodes are overloaded with either client, and it misses its limits in every run. The cause of the difference was not traced, and the seeds vary as much.

| `starved` | Client | MB/s of 300 | Longest to be visible, s | Runs with writes given up | Healthy nodes deposed |
|---|---|---|---|---|---|
| No planner, two seeds | Old | 272, 280 | 12.3, 14.7 | 0 | 0, 0 |
| | New | 272, 246 | 12.2, 15.8 | 2 | 0, 2 |
| With the planner, four seeds | Old | 272, 272, 259, 282 | 13.1, 13.0, 19.0, 9.8 | 1 | 0, 0, 1, 1 |
| | New | 274, 277, 270, 241 | 11.6, 14.4, 12.0, 15.2 | 2 | 2, 1, 0, 2 |

**`OverloadTest`'s two nodes with too many tables missed the 10 s with this client,** at 10.2 s, in the test's own seed. In seeds 1 to 4 rows took 8.0 to 9.0 s, and 8.3 to 8.8 s with the old client. No robot dialled during the failing run, so the client probably only changed its random draws. The cause was not traced.

With cells, the final rule and 40 client processes, `peak` took all 1,500 MB/s through its three faults and forwarded 4.7%. The longest wait was 6.2 s, which misses that scenario's own 6 s.

## On real processes

Five nodes had 24 tables of four buckets, so that each table lay on one node. The four cores were full and shared with other work, so none of these runs counts, and their CPU is only a hint. Every promise held in all six.

| | Forwarded, before | After | Nodes' cores, before | After |
|---|---|---|---|---|
| 500 robots, 19 MB/s | 1.7% | 0.2% | 2.51 | 2.11 |
| 150 robots, 2.8 MB/s, twice | 10.2%, 7.8% | 1.2%, 2.5% | 2.34, 2.24 | 2.22, 1.82 |

On [70 nodes with cells](../runs/baseline-on-honest-rigs.md#on-70-processes), robots held about six connections each and 3.4 to 4.3% was forwarded. The old client was not run there on cells.

On five nodes too, those that were short of CPU had the old client go direct.

## The Python client

Its protocol has a connection for each table, which already went to the owner of most of the rows. Two things were missing. A writer moved only when it had nothing in flight, so one that writes ten times a second stayed with a former owner for good. It now holds new writes back for one round trip, and moves. And a connection stayed open for ten minutes after a stray write, which is now two.

The first version could move for ever. If a stream opened on another node than the owner, and its write had to ask for room, the writer moved between the grant and the send, and began again. A test with a mock stream showed that in one run of three of the full suite. A stream now gets one write through before it moves.
