# Where the time of `fleet-night` went in 0.6.0

The test at scale made this table at 29306342, before the work on speed for 0.7.0 began. Nodes had machines of 2 vCPUs that nobody had picked. The store's and the clients' had 4, and were picked by stolen time. No row was lost or doubled in 381 million.

The job, the phases and the machines are from one run on 70 nodes, in which gateways waited up to 31 s beside one starved node. The stages are from one cell of 16 nodes with three faults, whose build logged each write's steps. They are means in ms, over the writes from p45 to p55 and over those beyond p99.

| | Limit | Measured | Why the last were last |
|---|---|---|---|
| **The job** | | | |
| MB/s taken, of 1,500 | 4,300 | 1,488 | One cell ended with a backlog |
| Cores of the nodes' machines | 44 | 67 | |
| One cell's most, MB/s | 1,150 | 1,000 | The hot bucket's owner |
| **Phases:** half, 90%, last | | | |
| Nodes are ready | 3 s | 5.1, 5.8, 6.6 s | Not traced |
| The first import's parts | 5 s | 17, 23, 30 s | Not traced |
| Buckets taken over, from the pause | 1.5 s | 2.6, 2.6, 2.6 s | Noticing takes 1.6 s |
| From the seven kills | 1.1 s | 1.4, 2.3, 2.4 s | Deciding open bundles |
| A planned handover | 0.4 s | 1.0, 1.2, 2.0 s | It first waits for open bundles |
| **Requests:** median, p99 | | | |
| A gateway's ack | 0.25, 0.45 s | 0.92, 4.9 s | One starved owner |
| A robot's | 0.16, 0.25 s | 0.61, 2.7 s | Not traced |
| From ack to visible | 1.5, 2.5 s | 2.4, 5.5 s | Mostly the commit, in the three logged |
| **A gateway's write:** typical, slowest 1% | 250 | **1,251; 8,242** | |
| At the client | 0 | 2; 12 | |
| Waiting for credit | 0 | 177; 1,684 | A backed-up coordinator |
| Sent again | 0 | 0; 1,399 | Its coordinator failed or moved |
| To the coordinator and back | 2 | 61; 274 | |
| Gathering | 0 | 204; 284 | |
| Behind an earlier proposal | 0 | 12; 865 | One is out at a time, behind the last bundle's rows |
| Proposing | 2 | 60; 465 | The busiest owner |
| Room at owners | 0 | 2; 848 | A fault's backlog |
| Moves | 0 | 4; 591 | |
| A silent or dead owner | 0 | 1; 469 | |
| Rows to the last owner and back | 2 | 67; 204 | |
| Its open segment, until the put | 30 | 144; 210 | Logs gather from 60% of CPU |
| Its put, and earlier ones | 220 | 437; 601 | The largest segments |
| Earlier bundles | 0 | 80; 336 | Offsets wait for other coordinators' |
| **A robot's write** | 160 | **701; 3,568** | |
| At the client, mostly lingering | 0 | 114; 501 | |
| Credit, and sent again | 0 | 0; 1,637 | Its owner changed |
| To the owner and back | 2 | 47; 575 | |
| Open segment | 30 | 66; 158 | |
| Put | 130 | 280; 533 | |
| Earlier bundles | 0 | 194; 163 | |
| **The nodes' machines** | | | |
| Computing | | 17% | |
| In the kernel, mostly sending and receiving | | 31% | The network is a tunnel on the same cores |
| Withheld by the host | | 9% | Up to 56% of one machine in 10 s |
| Waiting | | 43% | For the store, timers and each cell's fullest owner; never for a disk |

**Limits** are those of [the earlier table](where-the-time-goes.md), but for three:

- A gateway waits for the slowest of 15 puts of 50 to 200 ms, which averages 190. Sending 1.6 MB and half a segment's wait add 30 each. Over 1% of bundles meet a slow put, and need a hedge.
- At the journal's costs, a MB of frames takes 25 ms, and a cell has 29 usable cores.
- A handover is three trips.

**What we took from it.** The machines mostly wait, so the way in which they coordinate has to change. [One cell with shorter waits](a-cell-with-shorter-waits.md) has what came of that.
