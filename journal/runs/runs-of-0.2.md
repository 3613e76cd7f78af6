# Runs of 0.2.0, and the limits that they missed

The manual of 0.2.0 had these tables. [The known faults](known-faults-of-0.2.md) says what became of each miss.

## Misses

| Limit | Where | What happened |
|---|---|---|
| 15 s | [1.5 GB/s on 70 two-core nodes](../runs/figures-before-0.4.md#on-separate-machines), of which one was paused and eight were killed | Writes to one of 300 tables waited longer, up to 29.9 s. Its likely causes are fixed, and the run has not been repeated. |
| 15 s | [1.5 GB/s on one machine that it filled](../runs/figures-before-0.4.md#under-faults), with the hottest node killed | Writes waited 16 s in the one run of three whose nodes were starved of CPU |
| 15 s | [The audit](../../audit/README.md), when three of four nodes failed within 5 s | In two of five runs, stock writers that give each node 2.5 s waited too long: Flight up to 17.5 s, and HTTP 15.6 s |
| Both | [The audit](#runs-of-the-audit) with `--cuts`, on CPUs that other audits had filled | Rows took 35 s to be visible and writes waited 61 s, some before any cut. The cause is not known. |
| 15 s | The same run, during two cuts between nodes | A stock Flight writer that repeated writes from before several doublings waited 32 s. It left each node after 2.5 s, and answers took 3 to 8 s. |
| 10 s | [Two of 100,000 simulated seeds](#seeds-that-failed) | In both, a clock had jumped before the fault |
| 10 s | [1,000 nodes](../runs/figures-before-0.4.md#1000-nodes), when a store process stalled for 5 s | Rows of two tables took 10.8 s. With a store machine that stayed too slow for its load, the whole cluster stopped taking writes. |
| Both | The simulation's `store-cut`: a third of 18 full nodes with 3,000 tables fail at once | Rows took 23 s to be visible, and writes waited over 30 s |

## Runs of the audit

No run lost, doubled or reordered a row. Times are the longest, in seconds, and bold ones broke a limit. The first three runs shared 20 CPUs with a fourth, and filled them.

| Run | Commit | Acks | Java waited | Python | Flight | HTTP | To be visible |
|---|---|---|---|---|---|---|---|
| `--seed 8101` | b318317 | 246,082 | 9.1 | 11.8 | **15.9** | **15.6** | 6.2 |
| `--seed 8102 --flood` | b318317 | 295,328 | 13.2 | 14.8 | 14.7 | 10.7 | 6.0 |
| `--seed 8103 --cuts` | b318317 | 308,759 | **31.5** | **59.3** | **61.0** | **59.5** | **35.4** |
| The seven shapes that missed there, in two short runs with 10 CPUs each and two doublings | 24395c7 | 239,201 | 6.5 | 7.3 | 6.7 | 6.4 | 7.3 |
| `--seed 8201` | 24395c7 | 261,346 | 9.1 | 9.4 | 13.6 | 12.9 | 5.2 |
| `--seed 8202 --flood` | 24395c7 | 328,331 | 12.0 | 12.4 | **17.5** | 12.3 | 8.6 |
| `--seed 8301` | b9f8529 | 295,696 | 9.3 | 9.4 | 14.3 | 10.6 | 5.2 |
| `--seed 8401 --cuts`, on 10 CPUs of its own | 29b227d | 351,346 | 11.5 | 11.7 | 11.2 | 11.6 | 5.9 |

During the bursts of seed 8202, and outside its faults, 99% of the other tables' writes were answered within 3.0 s in Java, 2.8 s in Python, 2.4 s over Flight and 1.1 s over HTTP.

## Seeds that failed

These ran at commit 29b227db. A seed replays only on its own commit. None gave a wrong answer.

| Run | Seeds | Failures |
|---|---|---|
| `bin/simulate --seed 1000000` | 100,000 | Two broke the 15 s: 1019704, with doublings and two failures, and 1082891, after a storm of crashes. [Their causes have been removed](../bugs/seeds-that-broke-the-15-s.md). |
| `bin/simulate --costs --seed 2000000` | 10,000 | None |

Two seeds broke the 10 s at d22d8399, and are not known to be fixed: 1095862 in a stutter, and 1096272 in a cut from part of the store. In both, a clock had jumped before.
`overload` misses its own limits on quiet tables and on steady goodput, and `peak` its 6 s in most seeds.
The scenario `store-cut` breaks [both limits](#misses).
