# The speed of 0.7 on one machine

**Question.** Do `fleet-gateways` and `fleet` meet the aims for speed, against 0.6.0?

**Method.** `bin/firth bench workloads/NAME.json --report r.json` ran on 0.6.0 and on the new code in turn, three times each, with unchanged workloads and the stand-in store as slow as S3. Each workload had a fresh VM of 32 vCPUs (AMD EPYC) that ran nothing else, on a host with other tenants: "withheld" is how long the VM's CPUs waited for the host's.

**Commits.** 0.6.0 is 29306342. The new code is 1f1a8db4 for `fleet-gateways`, and a71765d7 for `fleet`. Only the latter gives nodes the JVM's own trap limits (09e6a983).

| Workload | Aim | Result | Verdict |
|---|---|---|---|
| `fleet-gateways` | All 1,500 MB/s | 635, 1,335 and 1,315 | **Missed** |
| `fleet-gateways` | Every promise kept | The 15 s broken in all three runs | **Missed** |
| `fleet-gateways` | 1.4 times 0.6.0's MB/s per core | 1.37 by the medians, and 1.19 to 1.22 on a quiet host | **Missed** |
| `fleet` | 1.2 times 0.6.0's MB/s per core | 1.21 by the medians, but 1.10 to 1.17 among the runs that count | **Missed** in the runs that count |
| `fleet` | At most a fifth more puts | 5% fewer | Met |

The host withheld more from 0.6.0 in both series, so both ratios of medians flatter the new code. Each fairer ratio rests on a single run of 0.6.0.

## `fleet-gateways`

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Build | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
| Withheld, s | 2,741 | 708 | 276 | 2.2 | 2.0 | 1.5 |
| MB/s of 1,500 | 198 | 635 | 780 | 1,335 | 1,074 | 1,315 |
| MB/s per node core | 29.3 | 64.3 | 65.7 | 92.1 | 75.5 | 90.2 |
| Promises held | no | no | no | no | no | no |
| Counts | no | no | no | no | no | no |
| Violations listed | 319 | 124 | 13 | 3 | 8 | 4 |
| The first of them | P1 | P6 | P6 | P6 | P6 | P6 |
| Writes shed or given up | 2,390,111 | 1,202,673 | 914,922 | 0 | 301,711 | 0 |
| Nodes waited longer than they ran | yes | yes | yes | no | no | no |
| Robots' ack p50, s | 15.85 | 6.24 | 3.29 | 0.80 | 1.76 | 0.83 |
| Robots' ack p99, s | 40.4 | 28.5 | 30.9 | 15.0 | 20.8 | 14.9 |
| Robots' ack max, s | 48.4 | 37.3 | 43.2 | 32.9 | 33.6 | 24.7 |
| Gateways' ack p50, s | 27.78 | 14.72 | 13.44 | 1.60 | 6.15 | 1.40 |
| Gateways' ack p99, s | 47.1 | 35.9 | 48.1 | 19.2 | 28.4 | 20.6 |
| Gateways' ack max, s | 50.9 | 39.9 | 52.6 | 32.8 | 38.9 | 27.0 |
| Longest invisible, s | 14.35 | 8.00 | 7.54 | 5.85 | 5.93 | 5.63 |
| Puts a second | 305 | 707 | 768 | 837 | 828 | 831 |
| Gets a second | 714 | 669 | 808 | 635 | 731 | 632 |
| Largest node, MB | 2,628 | 3,322 | 3,064 | 3,350 | 3,084 | 3,483 |
| Clients' cores | 6.05 | 10.27 | 11.53 | 9.20 | 11.00 | 9.12 |
| Store's cores | 1.70 | 2.36 | 2.52 | 2.88 | 2.75 | 2.91 |
| Nodes' cores | 6.76 | 9.88 | 11.87 | 14.50 | 14.22 | 14.59 |

No run counts. The medians are 65.7 and 90.2 MB/s per core, but the host was crowded in runs 1 to 3, so only runs 4 to 6 can be compared. There the new code took 22 to 24% more bytes than 0.6.0 and shed no write, and its largest node took 9 to 13% more memory.

Only the first three or four violations of each run were kept. That is all of them for runs 4 and 6, which broke only the 15 s (P6): in `events_0`, `frames_0` and `frames_1`, and in run 6 in `frames_3` too. Run 1 also broke the 10 s to be visible (P1).

| Nodes' cores by thread | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `protocol` | 1.47 | 2.34 | 3.04 | 3.60 | 3.57 | 3.61 |
| `bulk` | 0.81 | 2.18 | 2.50 | 3.60 | 3.04 | 3.45 |
| `stream` | 0.95 | 1.61 | 2.07 | 2.68 | 2.44 | 2.66 |
| `store` | 0.51 | 0.99 | 1.10 | 1.36 | 1.27 | 1.39 |
| `calls` | - | 0.43 | - | 0.70 | - | 0.72 |
| `GC Thread` | 0.55 | 0.46 | 1.02 | 0.48 | 1.39 | 0.48 |
| `G1 Conc` | 0.16 | 0.15 | 0.50 | 0.14 | 0.64 | 0.13 |
| `G1 Refine` | 0.10 | 0.03 | 0.04 | 0.01 | 0.03 | 0.01 |
| C2 compiler | 0.99 | 0.57 | 0.56 | 0.54 | 0.53 | 0.54 |
| C1 compiler | 0.24 | 0.17 | 0.18 | 0.16 | 0.18 | 0.17 |
| `readers` | 0.05 | 0.20 | 0.14 | 0.37 | 0.18 | 0.37 |
| `compute` | 0.14 | 0.24 | 0.24 | 0.25 | 0.26 | 0.25 |
| `background` | 0.02 | 0.05 | 0.05 | 0.16 | 0.28 | 0.39 |
| `io` | 0.47 | 0.15 | 0.14 | 0.15 | 0.12 | 0.10 |
| `forwarded` | 0.08 | 0.09 | 0.08 | 0.12 | 0.10 | 0.13 |

Other threads took at most 0.03 cores each.

## `fleet`

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Build | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
| Withheld, s | 84 | 9.0 | 124 | 4.5 | 3.4 | 4.2 |
| MB/s of 1,500 | 1,413 | 1,498 | 1,402 | 1,499 | 1,494 | 1,499 |
| MB/s per node core | 95.5 | 121.3 | 100.1 | 122.5 | 104.3 | 114.9 |
| Promises held | yes | yes | yes | yes | yes | yes |
| Counts | no | yes | no | yes | yes | yes |
| Nodes waited longer than they ran | yes | no | yes | no | no | no |
| Robots' ack p50, s | 0.72 | 0.49 | 0.90 | 0.45 | 0.60 | 0.51 |
| Robots' ack p99, s | 3.23 | 1.11 | 7.03 | 0.85 | 1.04 | 1.11 |
| Robots' ack max, s | 5.95 | 1.74 | 14.05 | 1.54 | 1.72 | 1.77 |
| Longest invisible, s | 5.21 | 4.83 | 5.68 | 4.80 | 4.74 | 4.74 |
| Puts a second | 911 | 868 | 900 | 869 | 916 | 869 |
| Gets a second | 772 | 668 | 677 | 686 | 873 | 689 |
| Largest node, MB | 3,033 | 2,404 | 3,184 | 2,440 | 2,816 | 2,540 |
| Clients' cores | 10.21 | 10.53 | 11.40 | 10.30 | 10.09 | 10.89 |
| Store's cores | 4.12 | 3.10 | 3.54 | 3.08 | 3.62 | 3.26 |
| Nodes' cores | 14.80 | 12.34 | 14.01 | 12.23 | 14.32 | 13.06 |

The medians are 100.1 and 121.3 MB/s per core, and every new run is above every run of 0.6.0. But two of 0.6.0's runs do not count, its median among them. Against run 5, which does, the new runs have 1.16, 1.17 and 1.10 times as much.

| Nodes' cores by thread | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `stream` | 3.18 | 3.51 | 3.17 | 3.54 | 3.22 | 3.61 |
| `protocol` | 3.02 | 2.74 | 3.19 | 2.69 | 2.93 | 2.90 |
| `bulk` | 3.14 | 2.60 | 3.08 | 2.55 | 2.93 | 2.72 |
| `store` | 1.75 | 1.54 | 1.64 | 1.52 | 1.74 | 1.60 |
| `background` | 1.70 | 0.27 | 0.85 | 0.33 | 1.69 | 0.42 |
| C2 compiler | 0.68 | 0.61 | 0.74 | 0.56 | 0.58 | 0.70 |
| C1 compiler | 0.19 | 0.16 | 0.19 | 0.17 | 0.18 | 0.18 |
| `GC Thread` | 0.30 | 0.12 | 0.32 | 0.12 | 0.26 | 0.15 |
| `G1 Conc` | 0.03 | 0.01 | 0.07 | 0.01 | 0.06 | 0.01 |
| `compute` | 0.27 | 0.22 | 0.25 | 0.21 | 0.24 | 0.23 |
| `forwarded` | 0.17 | 0.14 | 0.16 | 0.13 | 0.15 | 0.14 |
| `calls` | - | 0.12 | - | 0.12 | - | 0.13 |
| `io` | 0.08 | 0.07 | 0.10 | 0.07 | 0.07 | 0.07 |

Other threads took at most 0.04 cores each. Against run 5, the nodes took 1.3 to 2.1 cores fewer. Of that, 1.3 to 1.4 is in `background`, which [even flushes](../decisions/even-flushes.md) set out to cut. `stream` took 0.3 to 0.4 more.

## `fleet-kill`

Six earlier runs of the new code had all broken the 15 s, with no control. So 0.6.0 and fac64dde took turns. **Both break it in every run,** and no run counts. Nothing else broke.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Build | 0.6.0 | New | 0.6.0 | New | 0.6.0 | New |
| Withheld, s | 13 | 2.8 | 110 | 85 | 55 | 3.8 |
| MB/s of 1,500 | 1,298 | 1,251 | 1,320 | 1,263 | 1,081 | 1,338 |
| MB/s per node core | 90.7 | 95.9 | 95.3 | 97.3 | 85.6 | 103.1 |
| Ack p99, s | 15.1 | 14.1 | 13.1 | 15.5 | 18.6 | 13.4 |
| Longest wait, s | 21.8 | 21.1 | 21.0 | 26.4 | 30.2 | 18.8 |
| Longest invisible, s | 7.2 | 7.4 | 6.5 | 7.2 | 7.2 | 6.8 |

The five survivors take no more than before, although they use less CPU for it. So CPU is probably not what limits them. The [write buffer](../decisions/even-flushes.md) is the lead, and is untested.
