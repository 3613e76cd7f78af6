# Placement by room, and the hot bucket

Measuring and planning have since been [reworked](placement-by-offered-load.md).

## The problem

Release 0.1 balanced bytes, and gave all of a dead node's buckets to one other. Machines of one kind differ in speed by a factor of two, and a slow one cannot carry the fleet's
49 MB/s bucket. On them the network takes two thirds of the CPU, so forwarding a write costs about as much as owning it.

## Measuring room

A node publishes its load and the share of the available CPU that it needs, both averaged over 12 s. Their ratio is its speed, pulled toward the survey's mean while it is hardly busy.
Process CPU alone was not enough, as the kernel and the tunnel took more than the node.

The first version counted only owned load. A node that was full of forwarding then seemed empty, and was given buckets. What its buckets do not explain now counts as load too.

## A dead node's buckets

Every heir makes the same plan, from the log and a probe of the same 32 nodes. The figures are the longest wait in the simulated `peak` after seven nodes are killed, by seed.

| Plan | Seconds |
|---|---|
| Each group to the emptiest node | Growing by a second each second; over 22 when we stopped it. All seven plans chose the same spares. |
| Nodes take turns in each plan's own order, and get half of their room | 20, 8, 15, 19, 20, 22 |
| That, with clients that dial each owner of their backlog, and gradual offers | 14, 13, 15, 16, 15, 11 |

Reserving room at the target would be exact, but co-heirs would have to agree on the answers. A plan that the owner stores beforehand would name nodes that die with it.

## Moves are trouble too

The first run on 70 real machines kept the 10 s and broke the 15 s. The balancer made 478 moves in five minutes, of 3 s each. A move leaves a backlog, the backlog made its target full,
and a full node shed. Each also cost all 64 owners of the table an extra flush. The simulation had shown a hot bucket moving five times in 45 s, and we had fixed only that case.

| Rule | Result |
|---|---|
| Shed only when the backlog grows, or when load alone agrees with the CPU figures; stop on the table's tick | In the simulation, a hot bucket on a slow machine stayed at a wait of 25 s, since its backlog had stopped growing |
| Also when the backlog is over two seconds of load, or does not shrink | Kept: 273 moves in the third run below |

A restarted node was given dozens of tables at once while it was cold, and rows took 12.6 s to be visible in one `starved` seed of three. With offers that at most double its load, the worst of six was 8.1 s.

## The runs on 70 machines

Each is `fleet` for 180 s on 70 two-core nodes, with three imports of 45 GB. The hot owner is paused for 30 s, a committer is killed, and then seven nodes are.
About 379 million rows were checked each time, and none was lost or doubled. The generator ran 0.4 to 1.0 s late in all of them, and the hosts took about a tenth of the CPU.

| Build | Store and client machines | MB/s | Longest wait | Longest to be visible | Healthy nodes replaced | Imports |
|---|---|---|---|---|---|---|
| 2d66a52 | 64, 44 | 1,498 | 29.5 s | 8.9 s | 0 | 88, 64, 55 s |
| f5de64d | 64, 44 | 1,453 | 68.5 s | 28.7 s | 11 | 83, 75, 87 s |
| e6f1b4c | 116, 60 | 1,502 | 30.6 s | 8.5 s | 0 | 49, 50, 43 s |

- In the first, our script paused two nodes where it should have paused one.
- In the second, the store's machines were overloaded, and nodes took their slow puts for a fault of their own. The checker also reported P3, but the clients' clocks were 131 ms apart and it allows 50.
- The third has both a later build and a larger store, so it does not say which of them helped. Its longest refusal, 22 s, is not explained. Lost swaps were not counted on these machines.

## Two ways for a bucket that its owner cannot carry

| Way | One bucket offered 117 MB/s: all MB/s | Its ack p99 |
|---|---|---|
| Neither | 145 | 24 to 25 s |
| Other nodes write its flushes from the log | 151 | 19 to 20 s |
| [Doubling the table's buckets](doubling.md) | 196 | 1.0 to 1.7 s |

Shared flushes gain about a tenth of that bucket's rate, not the third that we hoped for: receiving and acknowledging stay with the owner. They need nobody's decision, so they are on by default.
An heir uses them for a large rescue too; that gain was not measured by itself. Storing the bytes on the receiving node was not built. It would spare the owner nearly everything, for a second trip before each acknowledgement.

The call to the helpers was lost in a rebase, and a real run and several simulated ones went by without it. Nothing failed, since a missing helper only costs time. A story now requires that flushes are shared.
