# `fleet-gateways` fills one machine

`fleet-gateways` broke the 15 s with no fault. By reading, there were three suspects that are bugs: [owners that refuse in turn](../bugs/full-owners-refused-in-turn.md), moves and backlog that feed each other, and a full protocol thread while cores idle. **None of them is the cause here. The machine is full.**

`python -m measure.protocol_threads workloads/fleet-gateways.json` ran on an idle VM of 32 vCPUs (AMD EPYC). One build keeps a write's turns, and the other differs only in losing them. They took turns.

| Turns | MB/s of 1,500 | Longest wait | Writes shed | Cores: nodes, clients, machine | Refusals a second | Moves a second |
|---|---|---|---|---|---|---|
| Lost | 1,076 | 31.1 s | 372,697 | 13.4, 12.3, 29.3 | 0 to 13 | 0 |
| Kept | 1,148 | 28.8 s | 170,673 | 13.9, 12.3, 29.8 | 0 to 16 | 0 |
| Lost | 1,165 | 33.7 s | 151,920 | 13.8, 12.1, 29.5 | 6 to 59 | 0 to 15 |
| Kept | 1,098 | 34.1 s | 257,616 | 13.9, 12.3, 29.7 | 0 to 19 | 0 |
| Lost | 1,204 | 30.0 s | 60,412 | 14.4, 11.2, 29.2 | 0 to 56 | 0 to 7 |
| Kept | 1,264 | 22.3 s | 0 | 15.2, 10.2, 29.1 | 3 to 36 | 0 |

Ranges are over the six timed windows of 5 s. The store took 3.1 to 3.3 cores. Every run broke the 15 s and no other promise, and rows took at most 7.1 s.

- **Refusals are few.** The nodes made 119 to 267 bundles a second. In 11 windows no owner refused any, and those took 786 to 1,319 MB/s, like the rest.
- **Moves are fewer.** Only three windows had any, late in two runs.
- **No protocol thread is full.** Each used 48 to 71% of a core. They were busiest, at up to 77%, in the warm-up, while the machine still had nine cores idle. So later they wait for a core.
- **The import costs about 300 MB/s** in its window, in every run. That is how a full machine behaves.

I had expected the lost turns to matter, since the simulation shows waits of 14 s from them alone. Here their fix cannot be told from noise.

## A load that holds

With each stream at 70%, or 1,050 MB/s, three runs of deef971b on another such VM kept every promise. No load between that and 1,500 was tried. The waits suggest that little more would hold.

| MB/s | Longest wait | Rows visible | Machine's cores |
|---|---|---|---|
| 1,039 | 4.7 s | 5.4 s | 24.8 |
| 1,026 | 6.7 s | 5.6 s | 26.1 |
| 1,013 | 10.7 s | 5.8 s | 25.5 |

## `fleet-kill`

It took turns with those runs, and **broke the 15 s three times of three.** None of the runs counts, as the nodes waited longer for a core than they ran. This VM was short of the 1,500 MB/s even before the kill, at 1,294 to 1,454. No release was run beside it, so that does not show whether the VM or the code is slower. [Later runs](fleet-kill-beside-0.4.md) took turns with 0.4.0.

| MB/s | Longest wait | Longest with no answer from a bucket | Rows visible | Cores: nodes, clients, machine |
|---|---|---|---|---|
| 1,109 | 28.1 s | 21.2 s | 9.8 s | 12.2, 13.0, 29.0 |
| 1,056 | 27.3 s | 23.1 s | 8.0 s | 11.9, 13.2, 29.5 |
| 1,109 | 25.0 s | 15.2 s | 7.7 s | 12.0, 12.9, 29.2 |

A lead: in the 5 s after the kill, the five other nodes took only 321 to 599 MB/s, with 26 to 28 cores busy. The import and the clients' new connections fall in that window.

None of this says anything about [70 separate machines](gateways-on-separate-machines.md), where many more buckets moved.
