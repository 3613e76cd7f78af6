# Heirs deal a dead node's buckets, and ask nobody

*Heirs have since come to ask which nodes are [still there](chains-of-faults.md), though not for their room.*

## The problem

A dead node's first heir asked other nodes how much room they had, and left out any that took over 0.4 s. In a small cluster most nodes are heirs, and are busy reading the dead log just then. The one that answered got everything.
In the simulated `full-survivors`, six nearly full nodes lose one. Writes waited 25, 37, 51 and 51 s in four seeds.

## Options

| Option | Verdict |
|---|---|
| Serve the oldest writes first | Tried in an earlier form of the scenario: 20 to 33 s, against 14 to 34 s. Admission was not the cause. |
| A longer timeout for the survey | Not built. Writers would wait for it, and it fails again under more load. |
| Equal shares, and nothing else changed | 9 to 17 s in that earlier form. It ignores slow machines and hot buckets. |
| Each group to the emptiest node | Not built. Plans for nodes that die together would all fill the same one, as they [once did](placement-by-room.md). |
| **Shares in proportion to room, by the weights in the [plan](cells-and-one-planner.md)** | Chosen. Several deaths add up evenly, and heirs that have the same plan agree. |
| Two named standbys for each hot bucket | Not built. A hot bucket that fits no survivor goes to a spare that the dead node's ID picks, which needs no state. Without spares it goes to the survivor with most room, and the planner then relieves that. |

Each bucket also weighs an eighth of the mean, since adopting an idle one is work too. So a table of 1,024 buckets is dealt evenly before any load is known. The heirs' log line now says who got how many.

## Results

Both include the planner, which moved nothing in the first.

| Run | Before | After |
|---|---|---|
| `full-survivors`, longest wait | 25.3, 37.1, 51.5, 50.7 s | 8.6, 8.8, 10.5, 7.7 s |
| `wide-table-chain` on real processes, longest wait | 17, 18 s | 11.5, 14.6, 11.6 s |
| The same, longest to be visible | 10.6, 13.3 s | 5.9, 8.7, 5.0 s |

The real runs kept every promise, on twelve cores with `--quick-store`. The earlier ones were on another machine, and were not made in turn with these. Three kills 4 s apart still add up, and leave little of the 15 s.

An heir may give buckets to a node that has also died, if it does not watch that one. They then wait for that node's takeover too, which is running at the same time.
