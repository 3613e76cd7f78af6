# The long runs before release 0.3

All on one machine of 32 cores, which other tests shared.

| Run | Commit | Outcome |
|---|---|---|
| 40,000 new seeds, from 3,000,000 | c044bb0d | All passed. The 100,000 that we had wanted did not fit. |
| 1,500 seeds below 0 | b305f959 | Seed -826 broke the 15 s. Its one node had a buffer of 18 kB and refused writes as overloaded from the start. After a storm and doublings to 64 buckets, it was still working off its backlog, at a steady rate. No round was involved. |
| The audit with `--cuts`, seed 1 | b305f959 | No wrong answer, and rows took at most 6.8 s. It broke the 15 s with waits of up to 48 s, nearly all in the table that is doubled. |
| A recorded load of 600 s on five nodes, by someone who wrote none of the code | f748b4ae | 22 faults, 90,551 acknowledgements, 2,768 versions, 34 doublings, 32 drops and 40 imports. No loss and no wrong answer, but for [one ID in other buckets](../bugs/one-id-in-other-buckets.md), which it provokes. Rows took at most 9.5 s. It broke the 15 s three times; see below. |
| `bin/firth demo` from a fresh clone | f748b4ae | Every promise held. |

The recorded load's misses were seen once each, on ten cores that were 64 to 74% busy. Their causes were not found.

| Fault | Writes over 15 s | Longest |
|---|---|---|
| A doubling during a cut. Most were new writes. | 114 | 21.4 s |
| One store process's clock 4 s behind, while nodes failed. All were one Python writer's, and the longest was a repeat. | 17 | 17.4 s |
| Every node failing again and again, with wrong clocks and store errors | 153 | 25.4 s |

Its checker also named a node that ended unasked. The shell that started the run had most likely sent it a hang-up while it was paused.

Not run on this release's last commits: the fault suite but for its short workload, the audit's other modes but for its short run, and the runs with starved nodes.
