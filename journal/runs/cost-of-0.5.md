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

## The fleet again, near the release

The same, with a5b9377a, on another VM. Every promise held in all six runs, and the import took 10.7 to 12.6 s.

| Turn | Build | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Visible: median, p99, longest | Puts, gets a second |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 1,484 | 13.17 | 112.7 | 0.33, 1.32, 2.39 s | 1.72, 3.57, 5.11 s | 791, 1,634 |
| 1 | a5b9377a | 1,498 | 13.42 | 111.6 | 0.41, 1.64, 3.64 s | 1.92, 3.86, 5.28 s | 801, 2,068 |
| 2 | 0.4.0 | 1,504 | 13.32 | 112.9 | 0.51, 2.97, 7.09 s | 1.77, 3.62, 5.14 s | 798, 1,632 |
| 2 | a5b9377a | 1,499 | 13.18 | 113.7 | 0.32, 1.40, 3.05 s | 1.82, 3.70, 5.15 s | 801, 2,028 |
| 3 | 0.4.0 | 1,499 | 13.83 | 108.4 | 0.35, 1.91, 4.13 s | 1.72, 3.57, 5.35 s | 800, 1,684 |
| 3 | a5b9377a | 1,499 | 13.57 | 110.4 | 0.38, 2.72, 5.76 s | 1.89, 3.81, 5.61 s | 811, 2,117 |

The second and third lines do not count, as the nodes waited longer for a core than they ran. Both builds were slower than on the first VM, and kept 28 to 29 of its cores busy.
CPU and acknowledgements differ by less than the runs do. Two costs show in every turn: rows are visible 0.1 to 0.2 s later, and there are a quarter more gets.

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

Only [`fleet-kill`](fleet-kill-beside-0.4.md) was also timed in turn with 0.4.0.
