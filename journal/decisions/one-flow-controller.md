# One flow controller

## The problem

On 70 two-core machines, release 0.1 made rows wait 28 s to be visible and writes 90 s. It had eleven mechanisms for admission, each a threshold on one stage
([overload.md](overload.md)), and all acted on bytes that had already arrived. A write that is received and refused costs half as much as one that is taken, so a full
node spent its CPU on refusing.

Figures below are from the [simulation with costs](simulation-with-costs.md) unless they say otherwise, and most are of one to three seeds. Its prices were still being
calibrated during the first steps, so compare only within a table.

## What a node may owe

| Option | Verdict |
|---|---|
| Stop admitting while the oldest flush is late | Not built. It is on or off, so it needs a second limit on what a burst can put in while it is on. That is how 0.1 came by its "strained" state. |
| Measure each stage's capacity | Not built. Encoding can be timed, but an upload's time is mostly the store's latency. |
| A window: owe what was paid in the last 3 s, plus a burst | Chosen. It needs no model of the bottleneck. |

What a node paid may be more than it can pay now, so the window also shrinks with the lateness of the log and of the flushes: whole at 1, shut at 2. Lateness falls slowly,
since a queue is briefly empty after each large flush. The flushes' lateness goes by cumulative cost, so one stuck put counts only for its size.

By itself, with clients that knew nothing of it, the window kept rows visible within 3.5 s under three times overload, at a steady 321 MB/s. The quiet tables waited 85 s.

## Stopping bytes before they are sent

| Option | Verdict |
|---|---|
| Credits for each connection | Not built. One write for each of 7,000 connections is 280 MB. |
| "Only writes made before T" | Not built. It is a control loop over thousands of senders that hear of changes late, and it cannot hold back one sender with a large old backlog. |
| Senders ask, and the owner grants | Chosen; see [asking-for-room.md](asking-for-room.md). One queue serves the stream protocol, HTTP, Flight and forwarding. |

Its price is two more frames for each grant. A robot writes to one bucket about once in three seconds, so a grant often covers one write, and goodput under overload fell from 321 to 300 MB/s.
The horizon would cost no frames, and is the thing to try if that matters more than exactness.

## What went wrong on the way

| Step, under three times overload | MB/s | Quiet tables' ack p99 |
|---|---|---|
| Asks and grants | 300 | 20.8 s |
| Count what is granted against a limit that follows the idle CPU | 232, and 30% of bytes sent twice | 21.3 s |
| The same limit for asks only, with grants of at most a 64th of the window | 254 | 3.9 s |
| Larger grants for longer waits; upkeep waits while the node is full | 271 | 3.1 s |

- **The queue was on the wire.** A trace showed a node at 100% with room to spare: receiving was its bottleneck, grants lapsed unused and were given again, and a robot's small writes
  stood behind its large ones in its one connection. The first fix also held back shares that had arrived, which then timed out.
- **Late reading first shut the window.** On half a core that turned writes into asks and refusals, which had to be read too, and the largest tables got nothing. It now only limits grants.
- **The fair queue let newcomers fall behind for good,** because tables that passed it raised its level. Fixing that changed no figure: it was not the cause of the starvation that led us to it.
- **A sentinel overflowed.** The simulation's clocks start below zero, so "now minus the largest long" was positive, and every window stayed shut.

The quiet tables' 3 s are not explained. None of their shares waited over 0.7 s in admission, and the log took at most about 1.3 s, so the rest is on the simulated link, whose loss of packets is fitted and not measured.

## Where it is worse than 0.1

`fleet-kill` on one machine has about two of 32 cores to spare. 0.1 comes back from the kill, with waits of up to 8.3 s. This controller stayed at 1,000 to 1,300 of 1,500 MB/s, writes waited 25 to 30 s, and some were given up.
We found this late, since we had tuned on the simulation and on small nodes, and had not run that workload.

| Tried, one run each | Result |
|---|---|
| The protocol thread at the others' priority; no direct dials; no moves | None helped by itself |
| 0.75 s of grants on the way, not 0.1 s; shares pass a line that is being served; "crowded" only once a line has lasted | Kept. [Three runs of three](../runs/measuring-flow-control.md) then held on quiet machines, where six of six had not. On a slower one it still stayed at 1,105 to 1,294 MB/s. In the simulation's `overload`, quiet tables' p99 went from 2.7 to 5.2 s. |
| Grant each sender its whole backlog | Recovered once, at 1,887 MB/s. The repeat stayed at 987 to 1,157, so it was not kept. It changed no figure in three simulated scenarios, where the grants that we sampled had no line behind them. |

Our best guess at what remains is that asking sustains itself: it doubles the frames, the machine has no CPU for them, and so writes stay late enough to be asked for. That was right; see [what replaced it](cheaper-when-full.md).

Before the three changes that were kept, the longest wait in the simulated `peak` was 10 to 35 s over six seeds. Neither it nor `starved` was run to its end after them.

## Hedges

Five rules for when copies are harmful became one budget: ten requests that end on time earn one. A full link earns none, and a large copy overdraws it.

## What is not counted

A table costs a commit on each tick whatever its bytes. The window does not see that, so in `store-cut`, where 12 small nodes are left with 3,000 tables, rows took 14 s to be visible.
Ticks that stretch while commits queue would be the mechanism.
