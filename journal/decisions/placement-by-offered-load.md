# Placement by offered load, with reserved room

This replaces most of [placement by room](placement-by-room.md). Figures are from the simulation with costs, unless they say otherwise.

## The problem

In the simulated `peak`, writes waited 13 to 22 s, and 298 to 667 buckets moved in two minutes. We had blamed the takeovers. A line for each node and second showed otherwise:
in two seeds of four, the hot bucket's writers were already 12 s behind before the first fault. It lay alone on a slow machine, while machines twice as fast were a third full.

| Cause | Change |
|---|---|
| "Busy" was the node's CPU as a part of what the kernel left it. With two thirds going to the network, a half-full machine read 25%, and its speed seemed to fall as it filled. | Placement goes by `utilization`, which counts the kernel's share. |
| Speed was load over CPU, but an owner's segments, files and commits cost the same at any load. So a fast node with little load seemed no faster than a full slow one. | That overhead counts as load. |
| Load was what a node took: too little when it is full, too much when it catches up. | Load is what was taken plus the backlog's growth. For 8 s after a handoff it is what the last owner said. |
| Plans for nodes that died together could not see each other, so each used only half of a node's room, and split groups. | Room is reserved on the target, which refuses if it has taken on more since it reported. |
| Any node 15% above the mean shed, though all had room. | In a cluster of over eight nodes, only one that is over 80% full does. |

## Who plans

| Option | Verdict |
|---|---|
| One planner for the cluster | Not built. It packs best, but it may be among the dead, and only its neighbours would know. |
| Each heir plans and reserves | Not built. Their surveys differ a little, so they would split groups and reserve twice. |
| The first heir plans for all. Another plans for itself if it gets no answer in 0.6 s. | Chosen. The plan is made during the rescue, so it usually costs no time. |

## Steps

The longest wait in `peak`, by seed. "Slow" has machines a quarter slower, about 60% busy, and 48 quiet tables in place of 288 so that it runs sooner. We did not run the old code on it.
Changes to admission came in between the rows too, so the rows do not isolate each step.

| Step | `peak` | Buckets moved | Slow |
|---|---|---|---|
| Before | 21.9, 18.3, 21.9, 12.7 | 667, 298, 549, 580 | |
| All of the above | Not run at full size | | 11.5, 9.3, 10.8 |
| A node without idle CPU sheds though it knows of no backlog. A group may part from its hot bucket sooner. | 9.9, 6.2 | 159, 299 | 7.1, 9.4, 9.4 |
| An unproven node counts as 80% of the usual speed. A hot bucket moves only for a quarter more. Light tables stay. | 5.0, 6.6 | 20, 74 | 7.6, 7.5, 7.5 |
| No offers to a node that has no room at this moment. A backlog is forgotten by degrees. | 6.2, 6.3 | 36, 62 | 6.2, 6.4 |
| Gradual offers again, and [fewer log segments](puts-of-a-large-cluster.md) | 7.2, 6.6 | 49, 39 | 6.4, 8.2 |
| At d267c36, seeds 0 to 3 | 6.0, 6.2, 6.1, 5.6 | 51, 27, 21, 39 | |

Rows with two figures have seeds 0 and 3. The goal of 6 s is missed by a little in some seeds. What is left is the pause of the hot owner: its takeover ends after about 4.4 s, its writers need 1 to 1.5 s more to reach the new owner
and be granted room, and the bucket nearly fills even a fast machine. After the seven kills the longest wait is 3.2 to 3.9 s, or 4.5 to 5.9 s on the slow machines.

## Wrong turns

- **A backlog is often invisible.** One node's writers were 7 s and 150 MB behind while it knew of none: all of it was in their connections. So a node that has had no idle CPU for three seconds sheds too.
- **It also appears late,** five seconds after a handoff, and then seems to grow. A hot bucket moved on to a machine of the same speed for that, and waited 10.7 s.
- **And it flickers,** as senders between a grant and their next ask are not in line. In `overload` a full node's load read anything from 14 to 470, the full nodes traded 218 and 313 buckets, and waits rose from 43 to 60 s. Now it is about 60 buckets and 40 s, as before.
- **The hot bucket went to a nearly idle node,** whose speed was unknown, and which was the slowest.
- **We dropped the gradual offers,** thinking that a lower assumed speed would cover a cold node. In `starved`, nine nodes filled a restarted one within a second, and writes waited 88 s. With them back it was 29 and 55 s, against 59 and 53 before, and at d267c36 it is 26 and 21 s.
  One healthy node is still deposed in each of those runs.
- **A stall of the store looked like overload.** On 1,000 real processes, one store process stalled for 5 s and the balancer made 590 moves in 30 s, since every owner had a backlog and spares had room. A node that takes under half its usual load while its
  own puts queue now moves nothing for 15 s. In `store-stall` that took 18 to 31 moves to none, and the longest wait from 7.5-10.2 s to 5.6-6.5 s.
- **Making way for a hot bucket sooner,** at 60% full and not 90%, did not help: 6.4, 5.7, 5.9 and 6.2 s, against 5.1, 4.7, 5.7 and 6.4 s. Not kept.

## Spares

New tables go to the first 64 nodes in an order that follows from their names. A smaller start would be cheaper, but a load often arrives all at once, and growing makes writers wait.
For the same reason a node stands down only after five light minutes. `spares` is `fleet` on 1,000 nodes, with seven owners killed: 63 had buckets at the end, two buckets moved, and the longest wait was 3.8 s.
Clients needed no change, as they move to the owner of most of their bytes: 5.6% of the bytes were forwarded, mostly those of quiet tables.

In `surge`, a cluster that has shrunk to nine owners of 32 is offered 18 times its load at once. It grew to between 21 and 24 owners within 20 s, and writes waited 7.5 to 9.2 s. We did not try a surge that needs ten times the nodes.

Not solved: a dead node's heirs are its neighbours on the ring, so in a large cluster they are mostly spares whose code is cold. On 1,000 real processes their takeovers took 5 to 8 s. The simulation's spares are warm, and do not show this.
