# `fleet-kill` against 0.5.0, on a crowded host again

Does `fleet-kill` still [catch up worse than 0.5.0](fleet-kill-beside-0.5.md)? **These runs cannot say. Both builds broke the 15 s in all three, and no run counts.** The VM was short of CPU, [as it was last time](fleet-kill-on-a-crowded-host.md). No run reported any breach but of the two time limits.

## Method

Release 0.5.0 (5f417af8) and the new build (9571837c) took turns on a fresh VM of 32 vCPUs (AMD EPYC) that ran nothing else. After the builds, 91 GB were written to `/dev/shm` and removed. No run was left out, and none was made to warm the machine up.

    bin/firth bench workloads/fleet-kill.json --report report.json                  # 0.5.0
    bin/firth bench workloads/fleet-kill.json --quick-store --report report.json    # the new build

Each build ran its own clients, store and checks. The host's wait is how long the VM waited for its host's CPUs, summed over a whole run of 171 to 317 s. On a quiet host it is about 2 s.

## Results

| Run | Build | Host's wait | Promises | Counts | MB/s | Node cores | MB/s per core | Ack: median, p99, longest | Longest to be visible |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 3,382 s | **P1, P6 broke** | **No** | 127 | 6.77 | 18.7 | 47.7, 78.0, **90.9 s** | **81.1 s** |
| 2 | New | 1,793 s | **P1, P6 broke** | **No** | 438 | 6.89 | 63.6 | 17.3, 40.9, **45.6 s** | **12.7 s** |
| 3 | 0.5.0 | 2,005 s | **P1, P6 broke** | **No** | 289 | 7.27 | 39.8 | 24.7, 59.0, **66.7 s** | **21.0 s** |
| 4 | New | 1,096 s | **P1, P6 broke** | **No** | 559 | 7.58 | 73.7 | 12.9, 35.3, **41.8 s** | **11.5 s** |
| 5 | 0.5.0 | 443 s | **P1, P6 broke** | **No** | 687 | 9.75 | 70.5 | 8.9, 31.2, **39.9 s** | **11.2 s** |
| 6 | New | 30 s | **P6 broke** | **No** | 1,145 | 12.66 | 90.4 | 2.9, 14.4, **25.4 s** | 6.7 s |

The ack figures are those of the timed part. The reports' timelines show longer waits in runs 1 to 5: 91.4, 52.5, 79.1, 44.0 and 40.8 s, probably of writes that were due in the warm-up.

In every run, writes were shed or given up, the generator sent late, and the nodes waited longer for a free core than they ran.

| Run | Tables that broke P1, P6 | Writes shed or given up | Longest refusal | Cores: clients, store, machine | Node threads waiting for a core | Puts, gets a second |
|---|---|---|---|---|---|---|
| 1 | 300, 300 | 4,788,264 | 84.3 s | 8.5, 1.6, 27.2 | 25.0 | 599, 1,396 |
| 2 | 10, 300 | 2,987,957 | 34.5 s | 11.6, 2.1, 29.0 | 22.2 | 663, 706 |
| 3 | 300, 300 | 3,912,366 | 65.7 s | 10.3, 2.0, 27.9 | 24.9 | 737, 1,380 |
| 4 | 10, 300 | 2,365,847 | 30.3 s | 12.3, 2.4, 29.1 | 21.3 | 717, 830 |
| 5 | 6, 300 | 1,732,482 | 27.1 s | 14.1, 2.9, 29.7 | 19.8 | 779, 1,928 |
| 6 | 0, 26 | 73,419 | 10.8 s | 13.3, 3.2, 29.6 | 14.7 | 852, 906 |

## What it shows

- **The new build's better figures show no gain.** It ran second in each pair, and had the quieter host each time. Over all six runs, MB/s rises exactly as the host's wait falls.
- **Runs 1 to 5 measure overload.** Their waits had reached 12 to 29 s before the import and the kill.
- **Run 6 kept up until the import and the kill, and never caught up.** Its longest wait was 1.2 s before 8 s, and then grew by nearly a second each second, to 25.4 s. That is the shape of the earlier regression, so nothing here shows it mended. But this VM was still slow: its clients took 13.3 cores, against 10 to 11 on a quiet host. On the last crowded host, 0.5.0 reached 26.0 s with a host's wait of 21 s.
- **The 10 s held in run 6,** where the new build's two quieter runs on that host took 12.2 and 12.4 s. That is one run. In runs 2 and 4, ten tables broke it; the four examples that were kept are all of light tables, acknowledged 2 to 3 s before the kill.

## Not measured

`fleet-kill` was not run at this commit on a quiet host. `two-tables` was not run.
