# Placement by room, and the hot bucket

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
| Also when the backlog is over two seconds of load, or does not shrink | See the runs below |

A restarted node was given dozens of tables at once while it was cold, and rows took 12.6 s to be visible in one `starved` seed of three. With offers that at most double its load, the worst of six was 8.1 s.

## Two ways for a bucket that its owner cannot carry

| Way | One bucket offered 117 MB/s: all MB/s | Its ack p99 |
|---|---|---|
| Neither | 145 | 24 to 25 s |
| Other nodes write its flushes from the log | 151 | 19 to 20 s |
| [Doubling the table's buckets](doubling.md) | 196 | 1.0 to 1.7 s |

Shared flushes gain about a tenth of that bucket's rate, not the third that we hoped for: receiving and acknowledging stay with the owner. They need nobody's decision, so they are on by default.
An heir uses them for a large rescue too; that gain was not measured by itself. Storing the bytes on the receiving node was not built. It would spare the owner nearly everything, for a second trip before each acknowledgement.

The call to the helpers was lost in a rebase, and a real run and several simulated ones went by without it. Nothing failed, since a missing helper only costs time. A story now requires that flushes are shared.
