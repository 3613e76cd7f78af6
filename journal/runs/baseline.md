# The baseline

Later versions are measured against **1242bc7**, "Refuse writes as unavailable while heartbeats do not land". That change was the
last that `failures` needed.

These runs alternated with those of 42e823a in [figures-0.1-speed.md](figures-0.1-speed.md), on a 32-vCPU AMD EPYC VM at 50-200 ms. Two benchmarks ran at a
time, on separate cores, beside the baseline's and not beside the other's. That, and not the code, is the likely reason for the gap between them.

| Workload | Run | Verdict | Node cores | Per core | Ack p50, p99 | Visible p99, longest | Puts/s |
|---|---|---|---|---|---|---|---|
| `fleet-tenth` | 1 | Held | 2.80 | 54 MB/s | 0.19 s, 0.29 s | 3.3 s, 4.1 s | 618 |
| | 2, host overloaded | P1 broke; half the load was shed | 4.45 | 16 MB/s | 21 s, 93 s | 9.8 s, 18.5 s | 587 |
| `failures` | 1 | Held; longest refusal 8.4 s | 3.52 | 43 MB/s | 0.19 s, 2.7 s | 3.6 s, 6.3 s | 696 |
| `two-tables` | 1 | Held | 1.93 | 156 MB/s | 0.20 s, 0.32 s | 2.2 s, 2.5 s | 54 |
| | 2 | Held | 1.95 | 154 MB/s | 0.19 s, 0.28 s | 2.2 s, 2.8 s | 54 |
| | 3, host overloaded | Held | 3.69 | 83 MB/s | 0.70 s, 2.3 s | 3.5 s, 7.1 s | 51 |
| `small-events` | 1 | Held | 5.50 | 22,800 writes/s | 0.19 s, 0.29 s | 3.5 s, 5.4 s | 170 |
| | 2 | Held | 5.33 | 23,500 writes/s | 0.19 s, 0.29 s | 3.5 s, 5.2 s | 169 |

In the overloaded round the VM's CPUs waited 3,341 s in all for the host's, against 7 and 79 s in the other two. Each round had a time limit, which cut off
`twenty-tables` every time and `small-events` once.
