# What the fixes after 0.4.0 cost

## The fleet

`bin/firth bench workloads/fleet.json` ran on release 0.4.0 (931da8ef) and on 6b07a5b4 in turn, on a fresh VM of 32 AMD EPYC vCPUs that ran nothing else. Every promise held in all six runs.

| Turn | Build | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Visible: median, p99, longest | Puts, gets a second |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 1,606 | 13.82 | 116.2 | 0.83, 6.24, 12.95 s | 1.80, 3.57, 5.47 s | 817, 1,702 |
| 1 | 6b07a5b4 | 1,497 | 12.27 | 122.0 | 0.26, 0.71, 1.25 s | 1.81, 3.75, 4.95 s | 796, 1,972 |
| 2 | 0.4.0 | 1,501 | 12.12 | 123.9 | 0.26, 0.62, 1.07 s | 1.63, 3.55, 4.88 s | 791, 1,628 |
| 2 | 6b07a5b4 | 1,496 | 12.88 | 116.1 | 0.27, 0.89, 1.71 s | 1.80, 3.70, 4.94 s | 795, 1,988 |
| 3 | 0.4.0 | 1,496 | 12.19 | 122.7 | 0.26, 0.55, 1.04 s | 1.64, 3.54, 4.75 s | 789, 1,662 |
| 3 | 6b07a5b4 | 1,502 | 12.63 | 118.9 | 0.27, 0.83, 1.52 s | 1.81, 3.70, 5.03 s | 800, 1,993 |

The first run does not count: the VM waited 120 s for its host's CPUs. Against the other two, the nodes take about 4% more CPU, and the p99 of acknowledgements is about 0.2 s longer. Neither was traced to a change.
Rows are visible 0.17 s later, and there are a fifth more gets. [Serving a version only after its mark](../bugs/served-before-its-mark.md) explains the delay, and probably the gets.

## Other costs

These were measured by those who made each fix, on a busy machine. Each entry has its method.

| Fix | Cost |
|---|---|
| [Statistics from pages](../decisions/statistics-from-pages.md) | A Parquet import takes 17% more CPU with pyarrow's defaults, and 2.2 times as much with DELTA columns |
| [A spool's second sync](../bugs/spool-damage-after-power-cut.md) | An append in Python takes about twice as long |
| [Fenced answers](../bugs/stalled-owner-acknowledged-for-a-dropped-table.md) | A duplicate or a turned-back write waits for a put |
| [A mark for each commit of a group](../bugs/lost-offset-commit-went-unnoticed.md) | One more trip, and twice the puts |
| [A whole hash for each Kafka batch](../bugs/reused-sequence-passed-for-a-retry.md) | Two log entries a batch. Speed was not measured. |
| [Complete lists of groups](../bugs/group-list-during-stalls.md) | With a pause every 8 s, 790 of 1,139 lists failed, against 12 of 1,224 |

No other workload was timed, so the manual's other figures are still those of 0.4.0.
