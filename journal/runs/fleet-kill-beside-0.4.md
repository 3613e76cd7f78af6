# `fleet-kill` in turn with 0.4.0

[Three earlier runs](fleet-gateways-fills-the-machine.md#fleet-kill) had waits of 25 to 28 s, with no release beside them. Had the fixes since 0.4.0 made the workload worse? **These runs do not show that. Each build broke the 15 s twice of three times, on a full machine.** Three runs each cannot rule out a small loss.

Release 0.4.0 (931da8ef) and commit 58e39fe1 took turns on a fresh VM of 32 vCPUs (AMD EPYC). After each build, 60 GB were written to `/dev/shm` and removed.

    bin/firth bench workloads/fleet-kill.json --report report.json --logs logs

The host's wait is how long the vCPUs waited for the host's CPUs, summed over a whole run of about 175 s, with its start and its check.

| Run | Build | Host's wait | MB/s of 1,500 | Longest wait | Longest with no answer from a bucket | Rows visible | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | 0.4.0 | 118.1 s | 1,117 | **27.3 s** | 22.3 s | 7.0 s | P6 broke, and 217,807 writes were shed or given up |
| 2 | 58e39fe1 | 7.7 s | 1,486 | 10.5 s | 5.2 s | 6.5 s | All held |
| 3 | 0.4.0 | 2.9 s | 1,496 | 9.6 s | 6.7 s | 7.0 s | All held |
| 4 | 58e39fe1 | 23.8 s | 1,370 | **17.2 s** | 6.2 s | 6.6 s | P6 broke |
| 5 | 0.4.0 | 33.4 s | 1,410 | **17.7 s** | 9.2 s | 7.0 s | P6 broke |
| 6 | 58e39fe1 | 2.0 s | 1,354 | **16.0 s** | 10.3 s | 7.1 s | P6 broke |

P1 to P5 held in all six. Only runs 2 and 3 count.

| Run | Cores: nodes, clients, store, machine | The clients' garbage collector | Node threads waiting for a core | Takeovers lasted | Buckets handed over later | Commits that passed over a node |
|---|---|---|---|---|---|---|
| 1 | 12.7, 12.2, 3.2, 29.2 | 2.0 | 16.3 | 2.7 s | 201 | 17 |
| 2 | 14.0, 10.7, 3.7, 28.7 | 0.8 | 13.2 | 1.7 s | 76 | 0 |
| 3 | 13.9, 10.1, 3.6, 27.9 | 0.3 | 11.5 | 1.6 s | 24 | 0 |
| 4 | 13.4, 11.8, 3.6, 29.3 | 1.4 | 14.8 | 1.7 s | 86 | 2 |
| 5 | 14.0, 10.7, 3.6, 28.7 | 0.6 | 13.2 | 1.7 s | 124 | 22 |
| 6 | 13.9, 12.5, 3.8, 30.4 | 1.8 | 15.8 | 1.8 s | 77 | 13 |

These are the acknowledged bytes of each second, in tens of MB. The import starts at 8 s, and the kill comes at about 10.4 s.

    second   8   9  10  11  12  13  14  15  16  17  18  19  20  21  22  23  24  25  26  27  28  29
    run 1  161 152 111  61  43  74 105 118  69  78  85  91 130 109  62  79  98  91 114 103 111 102
    run 2  157 146 116  77  81 145 171 125  82 120 135 198 206 169 176 182 168 165 170 184 164 134
    run 3  141 157 109  63  71 105 106 139 174 198 173 159 185 156 177 190 184 168 164 151 157 154
    run 4  136 158 121  71  50  83  70 117  99 133 133 170 152 146 138 171 159 142 184 152 153 163
    run 5  150 145 120  71  58  73  82 101 129 144 150 118 166 168 165 168 155 178 186 163 153 163
    run 6  156 160 127  80  38  42  72 114 141 109 163 151 160 118 162 155 156 170 152 159 176 135

## What made writes wait

**The machine was full, so the backlog drained slowly or not at all.**

- The takeovers were over in under 3 s. The longest wait still grew by about a second each second, for 8 s or more in the runs that held and for 15 s or more in the others.
- In each of the 18 seconds after the kill, `/proc/stat` showed only 1 to 5 of the 32 vCPUs idle. Node threads waited for a core about as long as they ran.
- The other nodes' buckets waited too. Their ack p99 was 4.3 s in the runs that held, and 7.9 to 16.9 s in the rest.
- No node dropped its state and rejoined. Nodes turned writes away only in run 1, from 20 s after the kill.

No thread was sampled, so a single full thread on one node is not ruled out.

## What speaks against the new build

The host's wait orders the runs of 0.4.0, but **it does not explain run 6,** which had the quietest host. There, writes waited up to 5 s even before the kill, with 1 to 3 vCPUs idle.

The nodes' CPU is the same in both builds, at a median of 13.9 cores. The clients took 10.7 to 12.5 cores, against 10.1 to 12.2. Between runs with like waits (2 and 3, or 4 and 6 against 5), the new clients took 0.6 to 1.8 cores more, mostly to collect garbage. Here they take those cores from the nodes.

A backlog itself makes more work for the collector, so this may be an effect. But there is a possible cause, from reading only: the Java client's `LatestWrites` now keeps two new objects and the ID from each ack, until that bucket's next ack. Its forerunner changed two numbers in place. With 40,000 clients, many of those objects may outlive a young collection. That was not measured.
