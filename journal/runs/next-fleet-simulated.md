# 400,000 robots, 3,000 tables and 1,000 nodes, simulated

What breaks first beyond the fleet? Each figure is from one run of seed 0, on simulated machines of two cores whose speeds differ by a factor of two. The load rises in 20 s, and every robot is new. None of these loads has run on real machines.

| Scenario | Load | Faults | Longest wait; to be visible | Promises |
|---|---|---|---|---|
| `thousand` | 1 GB/s, half through gateways, from 80,000 robots into 601 tables, on 1,000 nodes | 100 killed at once | 5.7 s; 5.3 s | Held |
| `read-tables` | 3,000 busy tables on 16 nodes, each with a reader | A kill, a pause | 8.4 s; 9.3 s | Held |
| `unread-tables` | The same, a tenth with a reader | The same | 5.4 s; 7.9 s | Held |
| `next-fifth` | The load of `thousand`, on 60 nodes | A pause, a kill, then six at once | **25 s**; 8.2 s. On a later build **56 s; 10.9 s**. | Missed |
| Half of `next-fleet` | 2.5 GB/s from 200,000 robots into 1,501 tables, on 150 nodes | None yet | **Over 48 s**; about 8 s | Missed in the warm-up, and stopped |
| `next-fleet` | 5 GB/s from 400,000 robots into 3,000 tables, on 300 nodes | None yet | 11 s and rising; 7.5 s | Stopped in the warm-up, at 3.1 GB/s |

**So the highest load that held through its faults is 1 GB/s,** with spares to hand. On 60 nodes it held until the last fault.

`next-fifth` took its whole load, and the later build came through the pause and the kill in under 7 s. After the six kills, the hot bucket of one table went from one new owner to the next and never caught up, and that table's gateways waited behind it. The median node was half idle.

One run on real processes had 450 of those busy tables on three nodes, all on four cores, with a kill and a pause. Every promise held: a write waited 7.1 s at most, and a row 7.8 s. It made 794 puts a second. The nodes were short of cores, so bench does not count its figures.

## What broke first

**1. A full node's connections kept it full.** On 48 nodes, `next-fifth` collapsed with no fault. The slowest node of a cell fell behind, with up to 12,000 connections. Each waiting robot then pinged it every second, and it sent every connection a pong every second, since it was reading late. The kernel's work for those took more than a core.

| Trial, from 15 to 40 s after the first node was full | Pings a second | MB/s of 1,000, sampled every 5 s |
|---|---|---|
| As it was | 93,000 to 176,000 | 354 to 541 |
| Pings back off to one in 4 s | 38,000 to 57,000 | 433 to 877 |
| That, and no pongs unasked | 45,000 to 52,000 | 513 to 1,208 |

Without the unasked pongs, clients would leave a node that is merely late in reading. So instead **a pong now satisfies a client for 3 s,** and a late node sends one that often. That takes two thirds off both. A node that stops just after a pong is left after 4 s, and not 2 s. Links between nodes are as before, and clients of 0.5.0 may leave a node that is over a second late.

| That change alone, on a later build, in two seeds | Pings a second | MB/s of 1,000 | Robots' longest wait |
|---|---|---|---|
| A pong counts for 1 s | 125,000; 123,000 | 637; 686 | 44 s; 37 s |
| For 3 s | 43,000; 18,000 | 836; 987 | 27 s; 10 s |

These cover the 37 s after the load has risen. Gateways still waited 24 to 42 s, as a slow node stays full without relief, so the scenario now has 60 nodes.

**2. Forty busy tables started on 84 of 300 nodes.** That limit keeps spares idle in a large cluster. In `next-fleet` those nodes were full at a third of the load, and rows were 12 s late by the time that the planner had spread them. A cell is now added for every two wide tables, which leaves the fleet's twelve where they were. With that, 240 nodes were in use from the start, and the cluster took 3.1 GB/s where it had taken 0.3 to 1.7.

**3. Most robots' writes are forwarded, and this is open.** A robot of the next fleet writes less than once a second, to any of a dozen cells or more. At half size, 150,000 writes a second were offered and 125,000 to 175,000 requests forwarded. Robots dialled 26,000 to 56,000 connections a second for the whole minute, and a node with 20,000 open files declines optional ones past 12,000. The cluster took its 2.5 GB/s, with the median node half idle. But a few nodes of the cells with small writes were full of packets, and never caught up.
Four cores for each node changed little, on 150 nodes or on 75. That proves nothing, as the model gives each direction of a link one core. A slower rise of the load, a higher limit on files, and robots that each write to only a few tables were not tried. The full scenario takes about an hour.

## What did not matter

- Each node hashes every table with every member to find its upkeep. For 3,000 tables and 1,000 nodes that took 20 ms once compiled, and it is done every 5 s. It was left alone.
- A change of plan sends 140 MB only if 1,000 nodes are busy. In `thousand`, 97 had buckets. It was left alone too.

## How often a byte is put

In `upkeep`, `fleet` on 70 nodes put each byte **2.12 times** from its fourth minute to its eighth, against an aim of 2.2. Cells keep the busy tables' flushes too large to be merged. The simulation's rows do not compress, and it has the next fault, so both err on the high side.
Scenarios with more tables, or with faults, gave 2.35 to 2.5. Tables whose flushes are all small put each byte about 2.6 times.

## Faults of the model

- It multiplies a pack of write IDs by the sample's scale, though most of a pack's bytes are for its buckets. So `next-fifth` put 180 MB/s of IDs and read 370 to 470, where a real node's 150 bytes a write would give about ten. That overloads new owners.
- It gives each table a write a second, which costs as much as the whole sample that it stands for. At a scale of 256, the quiet tables got 15 times their real writes, and the first runs collapsed for that reason alone. These scenarios now use 64, and 0.4 writes a second.
