# Threads' priorities on a large machine

## The problem

`fleet-kill` kept its promises on 32 cores, and did not count: the nodes waited longer for a core than they ran. After the kill of one node in six, the cluster took a quarter of its load for up to four seconds.

A log of each node's window, twice a second, showed that the window was open. What grew, by a second each second, was the time that shares waited to be read.
The two threads that read streams had the lowest priority, so on a full machine they lost to the clients, the store and the import. Once behind, they also told every connection each second that the node was alive, which by a profile was a quarter or more of their work.

## What was changed

- With 16 cores or more, those threads and the flush threads have the usual priority. So few cannot crowd a commit out there. Small machines are as before.
- A connection that was answered in the last half second is not reassured.

The two were measured only together. Limiting the threads of upkeep was the other idea. Their waits turned out to be half a core, of twelve, so it was not built.

## Every run

Each row is three runs on a fresh VM of 32 AMD EPYC vCPUs, which also ran the clients and the store.

| Build | Promises kept | Counted | Node cores | Waited for | Clients' cores | Slowest ack, s |
|---|---|---|---|---|---|---|
| 12ad7076 | 3 | 0 | 13.8, 14.1, 14.3 | 18.0, 14.9, 16.2 | 11.4, 11.0, 11.2 | 11.9, 12.3, 11.7 |
| 1f361955: [cheaper clients](cheaper-bench.md#a-second-try-the-floor-is-the-kernels) | 3 | 1 | 13.9, 14.2, 14.0 | 17.4, 13.5, 16.7 | 9.8, 9.8, 10.2 | 9.2, 7.8, 12.2 |
| 131dd35e: fewer merges | 2 | 1 | 13.8, 13.0, 13.5 | 16.1, 15.5, 12.6 | 10.9, 10.3, 9.9 | 14.0, **15.2**, 8.4 |
| These changes, as in 7d1cb8c5 | 2 | 2 | 14.0, 13.9, 13.6 | 14.5, 11.7, 10.3 | 11.0, 10.5, 9.9 | **15.9**, 11.0, 8.5 |
| The same, after touching the VM's memory | 3 | 3 | 13.8, 14.1, 13.9 | 11.3, 11.6, 11.3 | 10.2, 10.2, 9.9 | 10.1, 10.7, 8.2 |

In each of the first four series, the first run cost the host a quarter to a third more CPU than the others. We took that for the host mapping the VM's memory as it was first used, and for the last series wrote 112 GiB to `/dev/shm` beforehand. The difference went away.
The workload and its limits were the same throughout.

The goal of 5 s for the slowest write is missed. The machine is still full for 15 s after the kill, and the compilers take 2.3 cores in the first five.
