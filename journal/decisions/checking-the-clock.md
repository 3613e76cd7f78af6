# A node checks its clock before it dates a segment

**Problem.** A hypervisor can stop all of a machine's clocks, and nothing on the machine can see that. A write that came as the node woke was dated before one that another node had already acknowledged, and entered a version ahead of it. [The earlier entry](../bugs/suspended-machine-spoiled-cuts.md) took that for unavoidable, and for a matter of network cuts.

It needs no cut. A new story stops a node for 0.8 s, sends it a write, and kills it after the acknowledgement. Its heir goes by the dates in the log, and the order broke in three runs of three.

**What is needed.** A write's date is right once the node has heard a time that a peer read after the write arrived.

| Option | Why not, or what it costs |
|---|---|
| The `Date` of the put's own answer | S3 gives whole seconds. A stop of over 1.5 s ends in a takeover, so the stops that matter would mostly pass unseen. Not built. |
| Check afterwards, and keep doubtful rows in one version | In a cut, the only evidence is a heartbeat that is a few tenths of a second old. Every flush would be doubtful, and no version could be cut. Not built. |
| Use the answer to the call that tells the heirs of a segment, and hold the acknowledgement for it | It adds no call. But the segment is by then stored with the wrong dates, which an heir would use. Not built. |
| **Ask one peer for the time between closing a segment and putting it** | One small call for each segment, and its round trip on each acknowledgement. |

**How it works.** If the answer moves the clock, the segment's dates move too. If the peer does not answer, the next probe of any node serves, and that node is asked from then on. A node that reaches no peer goes by their heartbeats on the store. Only one heartbeat is on its way at a time, so the second after the one that a read found was sent after that read. If all other nodes are silent on the store too, or there are none, the node goes on.

**A wrong first try.** I moved the dates on by just as much as the clock. The story with the kill still failed in three runs of three. The time that is heard is a few milliseconds old, and an heir cuts a version at the very date of a log's last row. The dates now move twice as far, but not beyond the present.

**Cost,** in the simulation with costs, where a round trip takes 3 ms on average. One seed each.

| Scenario | Ack median and p99, before | After | Calls a second, before and after |
|---|---|---|---|
| `eight-nodes` | 0.20 s, 0.39 s | 0.21 s, 0.39 s | 3,027; 3,177 |
| `gateways-16`, robots | 0.23 s, 0.27 s | 0.23 s, 0.28 s | 16,783; 16,793 |
| `gateways-16`, gateways | 0.37 s, 0.64 s | 0.37 s, 0.66 s | |

On nodes with no CPU to spare the call matters. With it and the changes to the log, the longest wait of `full-survivors` went from 25, 37 and 52 s to 76, 64 and 70 s in three seeds. [Three other calls for each segment were then removed](silent-links.md), which more than made up for it.

By arithmetic, a node that is cut from all its peers adds about a second to each write. In a cluster of two, a pause of one holds the other's writes for up to 0.9 s.

**What is left.** If a hypervisor stops two nodes at once, one may check its clock against the other. A node cannot know which peers were stopped with it, so only an answer from each that may acknowledge writes rules that out.

## Asking every peer: built, and taken back

The commit "Check the clock against every live peer before a segment" waits for all members that seem well, through the store if need be. With it the story of two stopped nodes passes in all 100 seeds. One seed of each scenario:

| Scenario | Cores, one peer and all | Calls a second | Longest wait of a write |
|---|---|---|---|
| `full-survivors`, 6 nodes | 0.8, 0.8 | 238, 310 | 4.3 s, 4.7 s |
| `one-kill`, 6 nodes | 1.2, 1.2 | 774, 857 | 4.2 s, 4.8 s |
| `one-pause`, 6 nodes | 1.1, 1.2 | 804, 880 | 6.0 s, 6.8 s |
| `gateways-16` | 7.8, 8.2 | 12,780, 13,829 | 1.0 s, 0.9 s |
| `gateways-64` | **7.3, 16.7** | **10,690, 31,743** | 1.1 s, 1.0 s |

The cost grows with the square of the nodes. At the same price for each call, each of 1,000 writing nodes would spend over two cores on it, which is all that it has. And by its design every write in the cluster waits for any node that pauses. So it fails, and the next commit reverts it.

| Not built | Why |
|---|---|
| Ask only the node's cell | It would cost what `gateways-16` shows, about 5%, and leave the fault. The plan is advice: heirs and moves put a table's buckets outside its cell before its other owners know. |
| Check once for each flush, which waits for all owners anyway | In a partition the evidence is a heartbeat, which is older than a short stop. And an heir goes by the dates in the log, which would be unchecked. |
| Put ticks on the store's whole seconds, and date a write by its put's `Date` | All tables would tick together, cuts between ticks would stay open to the fault, and order would depend on the store's clock. |

## A quorum of three in each cell: built, and taken back

Order needs no true time, only that a later write gets a later date. The commit "Exchange times with a majority of a cell's three referees" tries that. It closes most of the fault, at a cost that does not grow with the cluster.

**The argument.** A cell's first three live members are its *referees*. In a round, a node exchanges times with a majority of them, and both sides move up to the later. It *announces* its time after it has dated a write and before it acknowledges that. It *checks* its time after a write has come and before it stores a date. If one write is acknowledged before another is sent, the first's announcement has ended before the second's check begins. The two majorities share a referee, whose clock never goes back. So the second date is no earlier, whichever nodes were stopped.

| Question | Answer |
|---|---|
| Can one call do both? | No. A flush dates a write when it is durable, a whole put after the check. Without the second round, 8 of 30 seeds of an early story broke the order. |
| Which three? | Those of the node's cell, and of any cell that the plan gives a table in the segment. So 300 light tables need one set. A table's committers change with its versions, and a cell's tables together name most of its nodes. Three for the cluster would each take about 10,000 calls a second from 1,000 writers, by arithmetic. |
| Bundles | The coordinator checks beside its proposal, since flushes use its date as it is. Without that, 2 of 4 seeds broke the order. Owners then need no check of their own. |
| Dates in the log | They move on by what the clock has gained, plus the time that the check took. |
| A paused referee | All three are asked, so one holds up nobody. Two hold up their cell until one wakes or is frozen. |
| A partition | A referee's letter serves, or its heartbeat. An announcement needs only a heartbeat with a late enough time. |

**What it gains.** `ManyStoppedClocksStoriesTest`, in that commit, stops every subset of five nodes, and cuts it from the rest.

| Story | Seeds that fail with one peer | With referees |
|---|---|---|
| A write, a bundle, and a write in a lasting partition | 22 of 30 | 0 of 100 |
| The second write's owner dies at once | 19 of 30 | 0 of 100 |
| Another node dies during the stop | Not run | **3 of 3** that were chosen for it |

**What it costs.** The waits are means of eight seeds, which scatter by about 0.7 s.

| Scenario | One peer | Referees |
|---|---|---|
| `gateways-16`: cores, calls a second | 8.9; 15,043 | 9.6; 16,655 |
| `gateways-64` | 7.4; 10,863 | 8.2; 12,727 |
| `gateways-16`: longest until visible | 2.4 s | 4.0 s |
| `one-kill`: longest wait, and until visible | 5.2 s; 4.7 s | 5.5 s; 5.2 s |
| `one-pause` | 5.8 s; 4.9 s | **6.5 s**; 5.4 s |

**What went wrong on the way.**

- With letters alone, and both rounds at every owner of a bundle, three stories of partitions missed the 15 s, and one whose letters are lost took no write. Heartbeats and the coordinator's check mended those, as far as they were run again: one story in full, and two for 90 of their 500 seeds.
- A date that moves across a tick takes a bundle's part behind it along, and that tick then has no version. `gateways-16` made 117 versions in place of 121. Letting such a write wait for the part gave 125 in one run and 123 in the next, with the 4.0 s above, so it is rarer but not gone.
- We took `one-pause`'s loss for the CPU of the calls. Asking only two referees until one is late cut those by a third, but gave 6.3 s, and 6.3 s until visible. It is the commit "Ask a third referee only when another is late".
- Our first stories of five nodes proved little, since the planner had gathered their narrow table on one node. Removing a safeguard showed that.

**Why it was taken back.**

- The fault would have stayed a known issue. Majorities overlap only while nodes agree on the referees, so it remains when one dies, as the third story shows. By the argument it also remains when one joins, when a table changes cells, and when a referee is stopped between a write's arrival and its check.
- `one-pause` lost 0.7 s, where we had allowed half a second.
- It changes the path of every acknowledgement, and was not tested enough for a release. Half of the simulation's test classes had run, with no failure. The rest, the fresh seeds and the tests of real processes had not.

To close the rest, a change of referees must pass through majorities of both the old and the new, and a write must be dated only after its check.

## Checking beside the flush: built, and taken back

The commits from "Check the clock against the cell beside each flush" on try a design that puts nothing before an acknowledgement. **It failed on the 10 s, and not on its cost.**

**The argument.** Any clock is a lower bound on the latest one. So a date is always safe for leaving a write out of a version, and only putting one in needs proof.

- Beside each upload, an owner asks its whole cell for the time. A heartbeat serves for a peer that does not answer.
- If its clock has gained since a row came, the row may have been sent after its tick. Its flush is then offered undated, and waits for a later version.
- Segments no longer wait for a peer. So an heir trusts no date in the log, and goes by when it first read a segment.

**What it gains.** The story of two stopped nodes passes. So does `ManyStoppedClocksStoriesTest`, which stops every subset of five, also when the writer's owner or another node dies. Referees failed that last case. 500 seeds passed with several nodes' clocks stopped at once.

**What it costs.** Calls and CPU did not change: `one-pause` made 827 calls a second before and 848 after, on 1.2 cores. At 3 ms for a round trip, the quicker acknowledgements did not show.

| Longest until visible | One peer | Beside the flush |
|---|---|---|
| `one-pause`, seed 0 | 4.5 s | 6.3 s |
| `short-chain`, seeds 0 to 2, whose faults are drawn anew | 4.7, 4.4, 4.4 s | 7.9, 4.5, 4.6 s |

**What went wrong on the way.**

| Try | Result |
|---|---|
| Hold each segment for a heartbeat of any peer that is cut off, and give up a tick when that begins | It would close the fault in partitions. Four stories of bundles in partitions missed the 10 s or the 15 s. |
| Do so only when every peer is cut off | A stop of 60 ms of one side of a partition broke the order in 1 of 10 seeds, and those of 100 to 250 ms in none. A heartbeat's time is a trip old. |
| Give up no tick even then | A lone node that was stopped for 150 ms broke the order in 2 of 3 runs, so that came back |
| An heir goes by when its rescue begins | With bundles that is seconds after the death. `short-chain` took 10.7 s, with the first try's holds. |

**Why it was taken back.** `TimeLimitStoriesTest` failed, where nodes are paused in turn.

| Story | Allowed | Whole design | Only the heir's rule |
|---|---|---|---|
| Each heir is paused in its turn | 10 s | 11.7 s | 10.2 s |
| Committers are paused 2 s apart: seeds over 10 s | 3 of 30 | 8 | 8 |
| The same 2.6 s apart, 1,000 seeds | None | Failed | Not run |

So the heir's rule alone breaks the limit. As we read it, a paused node's log is first read 0.7 s after the pause, and a tick in that time can make no version. The next tick then needs the next node that is paused. Two of 31 runs of `CutStoriesTest` failed too, one on the 10 s, and were not traced.

We had taken the early figures of `short-chain` for noise, and ran those stories too late.

**Left to try.** Keep the check of one peer before each segment, so that heirs can trust the log, and add only the cell's check beside the flush. That would leave the fault where the woken owner dies before its flush, or in a partition. It was not measured against these stories.

## Where it stands

This is no term, since a node could tell. It stays a known issue.

Before 0.7.0 we weighed four more ways, on paper only. The first was built later, as above. The referees with a joint change have not been.

| Way | The doubt |
|---|---|
| Check at each flush, and move the dates since the last check | An heir has only the log, so it must doubt every unflushed row. Takeovers in a row then leave no time at which to cut. |
| Have all of a table's owners confirm each cut before any passes it | A version then waits for every takeover, which breaks the 10 s in chains of failures |
| Three referees for the whole cluster, whose change passes through the store | It is the simplest to prove, but every node would call the same three |
| Keep the latest date on the store | It adds a trip to every acknowledgement, on one key |

**Tests.** `StoppedClocksStoriesTest`, whose `aWriteKeepsItsPlaceThoughTwoNodesAreStoppedTogether` is expected to fail.

## Three tests that the new draws broke

Any new message shifts the simulation's random draws.

- **One of 1,000 seeds missed the 10 s on a store that loses a quarter of all requests.** So did one of 1,500 new seeds without the change, for the same reason. A committer lost two heartbeats and refused an offer, the sender passed it over, and the two rivals each held some of the flushes for 8 s. A committer that refuses while the store loses requests now gets another try. The seed went from 10.3 to 4.8 s.
- A story of table revisions sent its write to an isolated owner just as that was being replaced. It now sends the write again to the next owner, as a client would.
- A known miss that ran one seed [became a story](../bugs/old-repeats-hold-up-a-stream.md).
