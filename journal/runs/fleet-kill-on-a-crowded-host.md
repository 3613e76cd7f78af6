# `fleet-kill` against 0.5.0, on a crowded host

Does `fleet-kill` still [catch up worse than 0.5.0](fleet-kill-beside-0.5.md), without shared flushes and with [a window that never shuts](../decisions/a-window-that-never-shuts.md)? **These runs cannot say. Both builds broke the 15 s in all three,** since the VM had less CPU than the load needs.

The method was as before. The new build was e4739671.

| Run | Build | Host's wait | MB/s | Ack: median, p99, longest | Longest to be visible | Puts, gets a second |
|---|---|---|---|---|---|---|
| 1 | 0.5.0 | 1,946 s | 100 | 22.9, 43.7, 48.0 s | 24.6 s | 679, 1,244 |
| 2 | New | 1,063 s | 451 | 14.2, 33.4, 37.5 s | 11.5 s | 713, 846 |
| 3 | 0.5.0 | 57 s | 993 | 3.7, 19.4, 27.6 s | 9.8 s | 796, 2,064 |
| 4 | New | 57 s | 1,060 | 3.6, 16.9, 25.5 s | **12.2 s** | 856, 928 |
| 5 | 0.5.0 | 21 s | 1,091 | 3.5, 15.7, 26.0 s | 6.9 s | 813, 2,177 |
| 6 | New | 81 s | 1,207 | 2.9, 14.2, 25.7 s | **12.4 s** | 884, 1,040 |

- The new build took more in each pair, and its waits were no longer. Before the kill, they were 1 s against 0.5.0's 5 s.
- **Admission held nearly nobody back.** Nodes logged that senders waited in 0 to 3 seconds of a whole run. In a smaller run with a trace, the window always had room, and shares waited 3 to 6 s to be read. A write that must ask waits that long three times.
- **Some rows of light tables broke the 10 s,** which 0.5.0's did not in runs 3 and 5. The planner moved about 150 buckets from 20 to 24 s, just after those rows were acknowledged. We take them to be light tables that the heirs had split. That is mended, but was not run again.
