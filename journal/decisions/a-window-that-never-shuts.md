# A window that never shuts

This amends [one flow controller](one-flow-controller.md) and [the planner under pressure](planner-under-pressure.md). Figures are from the simulation with costs, and are the longest wait for an acknowledgement, unless they say otherwise. Any change shifts the draws, so under twofold in one seed shows little.

## The problem

Nodes that had fallen behind took less than they were offered, with CPU idle. [Shared flushes](../bugs/shared-flushes-kept-nodes-behind.md) were the largest cause. But on [70 machines](../runs/a-steady-store-on-70-machines.md), owners with 25 MB/s also often answered a bundle's proposal with "full", which holds up all of a table's gateways.

We printed each node's accounts every second, in four made-up cases.

| Case | What happens |
|---|---|
| *Cell* | Eight nodes are half full of robots and gateways, and lose up to 30% of their time. One is paused. |
| *Slow store* | Every put of a segment or a file takes 0.5 to 0.9 s longer, for 30 s |
| *Full link* | Four nodes are offered twice what their links carry |
| *Many tables* | 350 busy tables lie on two nodes of 0.3 cores |

## Four ways in which an idle node refused

1. **Latency shut the window.** It was shut once the log took 1.2 s or flushes 2.5 s, and took 3 s to open. A store that is slow to answer gets no quicker with less work.
2. **The window of commits stopped nodes that had four tables.** A wide table's commit mostly waits for other owners, so it always seemed late. The node then allowed about six commits to be owed, and stopped each table just after its tick.
3. **Two slow flushes stopped all others.** Flushes under way could cost only half of the debt.
4. **Shares that waited behind a bundle counted as no debt.** So a hot bucket's owner went on granting until 10,000 waited, and then refused some. On real machines, it then refused 680 a second as out of order.

## Options for the window

| The window | *Slow store* | *Full link*: quiet tables' p99; visible | *Cell*, by seed |
|---|---|---|---|
| Paid in 3 s, shut by lateness | 18.7 s | 2.7; 3.6 to 5.0 s | 36, 22, 11, 16, 15, 9 s |
| 4 s, no lateness, no limit on flushes or grants | 3.4 s | **14.5**; 8.7 s | |
| 5 s, divided by the square of a looser lateness | | **8.9**; 7.8 s | 16, 13, 14, 9, 9, 7 s |
| That, with 0.3 s of grants on their way | | 3.8; 7.8 s | 26, 13, 20, 9, 9, 7 s |
| 5 s, divided by lateness | 7.5 s | 5.5; 6.8 s | 18, 21, 15, 9, 9 s |
| That, with room shared by age | 7.6 s | 8.7; 6.8 s | 18, 17, 30, 10, 9 s |
| 4 s, divided by lateness | 7.6 s | 4.2; 5.5 s | 10, 31, 10, 10, 23, 10 s |
| **4 s, divided by the log's lateness alone** | 5.7 s | 5.2; 7.0 s | 9, 10, 7 s |

The last row also has fewer pings from clients, which by itself took *cell* to 8 to 15 s in ten seeds. So the simulation shows the gain for a slow store, and the cost for a full link, but cannot rank the rows for *cell*.

Real machines decided. With the row before the last, one cell of 16 VMs caught up after each fault, and its longest wait was 8.7 s. On 70, a node then logged that it owed 104 MB of a window of 69, as one flush was 3.2 s old, while its rows were visible in 3.6 s on average. So flushes no longer count. What was paid in 4 s already bounds their delay.
The log still counts. With no lateness at all, a starved VM's log queued for 2 to 2.8 s, and every bundle waited for it.

## What went wrong

- **We took out the slow opening, and broke `faults/slow-link`.** Rows took 14.5 s on real processes. Newer flushes shared the link with the oldest, and each lull let a burst in. Now the log's lateness fades over a few seconds, and also limits the flushes under way. Three shortened runs took 7.7 to 8.5 s. In each the node gave up its place, so they do not show that flow control alone would do. The whole workload then took 7.9 s. Earlier releases took 6.6 s.
- **One seed with costs in 150 then took 10.3 s to show its rows,** in a flood on a link of 50 MB/s. One upload took 8.2 s beside a log that was 1 to 3 s behind. Counting flushes as late after 3 s changed nothing there. Now the window shrinks faster once the log is 1.2 s behind. All of 170 seeds pass, but that one takes **9.8 s, so the margin is thin.** Dividing by the square throughout gave at most 9.1 s, but would slow a node down on a store that is merely slow. Copies of flushes on a full link may be the real cause. That was not traced.
- **A floor of 48 commits for every node** made rows take 67 s in *many tables*. With the floor only for a node that has few tables, they took 8.9 to 11.5 s. With a slow opening too, 7.8 to 9.3 s in five seeds.
- **Serving older writes first** gained nothing. Once the window is open, the queue is in the sockets and the kernel, where admission cannot order it.
- **Bundles of 32 MB, with larger overdrafts,** gained nothing in ten seeds of *cell*.
- **The simulated planner could not see stolen time,** which we mended. We assumed that the real one could, and it could not either.

## The planner

On a real cell, a VM with half of its time stolen stayed 96% busy for a minute, beside nodes at 60% that took 10 MB/s. A node's capacity was its load over its CPU. But such a VM is half busy with no load, so the light nodes seemed tiny, and no bucket fitted them. We inferred that from the metrics, and `ReliefTest` reproduces it.
A node that has room now counts as at least 80% of a typical one. A full node also no longer waits while others in its cell rest. The simulation, whose nodes have less fixed cost, shows no gain from either.

Heirs split light tables when the survivors were full, and the planner then gathered them in the midst of the backlog. They now stay whole.

None of these helped `sudden-load`:

| Change | Seeds 0 to 4 |
|---|---|
| None | 6.5, 30, 22, 13, 25 s |
| Any full node is relieved while its cell rests | 6.5, 35, 21, 12, 25 s |
| That, and while some of its cell is unsettled | 6.5, 30, 20, 13, 25 s |
| That first change, with no regard for trends | 6.8, 21, 24, 22, 22 s |
| Cells rest for 8 s and not 15 | 6.5, 33, 21, 13, 25 s |
| The floor on capacity, and no wait for others' rest | Seeds 1 and 2: 30, **33** s |

The first placement is blind, and a swamped node shows only what it accepts. That is open.

## At the end

| Scenario | Result |
|---|---|
| `grow-and-shrink`, seeds 0 to 15 | 1.4 to 2.4 s in fifteen, and **4.0 s** in seed 10, where the aim is 3 s. It was not run on real processes. |
| `cold-start`, seed 0 | 14.6 s |
| `crowded-hosts`, seed 0 | 6.5 s, and other writes' p99 is 3.0 s. Both miss its limits of 5 and 1.5 s. Earlier builds took 2.1 to 7.2 s. |
| `slow-owner`, seed 0 | Other owners' robots still wait 1.6 s, where the aim is 1 s. Their offsets follow a bundle that waits for the slow log. |

## Overload

At twice the capacity for a minute, six nodes took 333 MB/s in the first ten seconds and 420 in the best, as larger batches are cheaper. They stayed 98% busy, and caught up by themselves. But quiet tables' p99 is 3.0 s, where it was 2.3, and the aim of 1 s is **missed**.
A quiet write stands behind its own robot's granted bytes, and then behind the log. With 0.3 s of grants on their way in place of 0.75 s, it took 2.4 to 2.6 s. We did not keep that, as such a limit [once starved](cheaper-when-full.md#the-peak-run) a hot bucket on real machines.
