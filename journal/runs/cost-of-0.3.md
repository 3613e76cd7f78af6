# What the fixes of 0.3.0 cost on the calm path

`firth bench workloads/two-tables.json`, on a 32-vCPU AMD EPYC VM that ran nothing else, with the two commits in turn. Every promise held in each run that finished.

| Commit | MB/s per core | Ack p99 | Visible p99 |
|---|---|---|---|
| a6d0fe8 (0.2.0) | 207.8, 206.9 | 0.27 s | 2.48 s, 2.43 s |
| 2c2002f | 206.6, 208.2, 201.5 | 0.27 s | 2.44 s, 2.47 s, 2.45 s |

So no cost shows there beyond the worst run's 3%. A third run of 0.2.0 was cut off during its check, by a time limit that was set too tightly.

`small-events`, 125,000 writes a second on four nodes, was timed in the same way later, with the marks, the log's guard, SHA-256 for IDs and whole writes. Every promise held in all six runs.

| Commit | Nodes' cores | Ack p50 | Visible p99 | Gets a second |
|---|---|---|---|---|
| a6d0fe8 (0.2.0) | 4.35, 4.26, 3.88 | 0.19 s | 2.45, 2.49, 2.53 s | 168, 181, 168 |
| ba704c08 | 4.47, 4.75, 4.44 | 0.21 to 0.22 s | 2.48, 2.51, 2.45 s | 342, 340, 340 |

That is 5% more CPU by the medians, 12% in the worst pair but one and 14% in the worst, and twice the reads. The cost of [writes with several keys](../bugs/version-holds-part-of-a-write.md) is a matter of its own.

The Python client has not been measured, nor has a store of several processes under load.

## `fleet`

A first attempt gave nothing: its run of 0.2.0 was cut off by the time limit, and the others then found too little disk.

Then `firth bench workloads/fleet.json` ran six times on such a VM, in the order below. **Every promise held in all six**, over 71,681,094 rows each.
Four do not count, because the nodes waited longer for a free core than they ran. Those include all three of 334ed67c.

| Commit | Counts | MB/s | Nodes' cores | MB/s per core | Ack p50, p99, longest | Visible p99, longest | Puts, gets a second | Largest node | Import, its commit | Machine's cores | Waited for the host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| a6d0fe8 | No | 1,567 | 13.03 | 120.2 | 0.48, 2.39, 5.91 s | 3.82, 5.00 s | 696, 850 | 2,506 MB | 9.7, 1.1 s | 28.1 | 170 s |
| 334ed67c | No | 1,474 | 12.71 | 115.9 | 0.49, 4.33, **9.79 s** | 3.57, 5.38 s | 788, 1,616 | 2,403 MB | 10.5, 1.6 s | 29.0 | 19 s |
| a6d0fe8 | Yes | 1,499 | 11.50 | 130.4 | 0.25, 1.09, 1.93 s | 3.54, 5.04 s | 668, 796 | 2,060 MB | 9.1, 1.1 s | 25.5 | 7 s |
| 334ed67c | No | 1,500 | 12.65 | 118.6 | 0.31, 2.49, 6.02 s | 3.54, 5.20 s | 790, 1,645 | 2,512 MB | 10.4, 1.4 s | 28.1 | 15 s |
| a6d0fe8 | Yes | 1,498 | 11.23 | 133.3 | 0.25, 0.69, 1.09 s | 3.49, 4.67 s | 666, 763 | 1,825 MB | 8.2, 0.9 s | 25.0 | 7 s |
| 334ed67c | No | 1,504 | 12.70 | 118.5 | 0.35, 2.33, 5.19 s | 3.63, 5.08 s | 793, 1,649 | 2,272 MB | 11.6, 1.5 s | 28.4 | 56 s |

The last column is the time for which the VM's CPUs, taken together, waited for the host's during the whole run, with its check.

By the medians the nodes take 10% more CPU, or 12% against the two runs that count. That lies within the range of a6d0fe8, whose first run had a busy host, so it is an estimate.
The requests are beyond doubt: 18% more puts, and twice the gets. The protocol threads took 2.6 to 2.7 cores, against 2.2 in the runs that count, and the clients and the store each took over half a core more.
That fills the machine, which is the likely cause of the slower acks. It was not traced, and no run with more cores has tested it.

### The last fixes tip a full machine over

`fleet` ran three more times on another machine of 32 cores, in this order, with little else running. None counts, as the nodes waited longer for a core than they ran.

| Commit | MB/s | Nodes' cores | Clients' cores | Longest ack | Longest to be visible | Promises |
|---|---|---|---|---|---|---|
| f748b4ae | 1,034 | 12.4 | 14.7 | **25.0 s** | 5.9 s | **Broke the 15 s** in 107 tables |
| c044bb0d | 1,463 | 13.8 | 11.9 | 12.6 s | 5.6 s | Held |
| f748b4ae | 1,076 | 12.5 | 14.6 | **29.3 s** | 6.1 s | **Broke the 15 s** in 247 tables |

No row was lost or wrong. The earlier commit only just fitted, and the later one does not: the clients share the machine, take more of it, and the nodes fall behind.
In a profile of one client process, about 9% of the samples were in the queue that [keeps the order after a write is given up](../../modules/client/src/main/java/dev/firth/client/stream/Inbox.java) and in the splitter. That may not be all of the cause.
It was found in the last check, and the fixes stay, since they prevent a wrong order.

## Imports

`measure.imports` ran for four inputs at once on such a VM, each with its own cluster on 8 vCPUs (`taskset`) and with `REPEATS` set to 1. The two commits took turns, three times, and both had the later one's `import_inputs.py`.
Every import committed with the right number of rows. Figures are MB of unzipped input per CPU second of the worker, in the order of the runs.

| Input | a6d0fe8 | c044bb0d | Ratio of the medians | pyarrow, beside a6d0fe8 | pyarrow, beside c044bb0d |
|---|---|---|---|---|---|
| `parquet`, 9.5 GB | 618, 743, 611 | 107, 99, 103 | **0.17** | | |
| `csv`, 4.4 GB | 133, 147, 120 | 140, 118, 148 | 1.05 | 134, 140, 135 | 122, 113, 127 |
| `csv-gzip`, 1.6 GB | 79, 88, 74 | 81, 77, 88 | 1.03 | 77, 89, 85 | 86, 74, 79 |
| `jsonl`, 4.5 GB | 109, 119, 107 | 113, 91, 115 | 1.04 | 86, 74, 85 | 84, 80, 84 |
| `parquet`, per second of the clock | 350, 593, 464 | 99, 95, 100 | 0.21 | | |
| The whole machine's CPU seconds | 623, 474, 492 | 659, 688, 609 | 1.34 | | |
| Seconds that it waited for the host | 2, 1, 3 | 2, 49, 2 | | | |

Parquet takes six times the CPU. We put that down to the [decoding of pages](../bugs/import-undecodable-pages.md), and did not profile it. So 25 TB in eight hours need 9 cores, where they needed 2.
Text shows no cost: each median lies within the range of a6d0fe8. The second run of c044bb0d had a busy host, and is its worst for every input, with `jsonl` 17% below the median of a6d0fe8.

The whole machine includes the making of the inputs, pyarrow, the nodes and the stores. The store's [copy of each file](../bugs/import-file-replaced-after-commit.md) has no figure of its own, and neither has a node's check of pages or a large commit.

### A first attempt

It ran in the same way, and a6d0fe8 took 622, 797 and 748 for `parquet`; 120, 140 and 143 for `csv`; 73, 88 and 82 for `csv-gzip`; and 106, 117 and 115 for `jsonl`.
These are well below [the figures of 0.1](figures-0.1-speed.md), but so were pyarrow's, and those two releases did not take turns.

**334ed67c gave no figure.** All twelve runs ended in an `AssertionError`. Only the last lines of each were kept, and they fit the script's check of the number of rows.
The script made its inputs as hard links to one file, and an import now [reads such a file once](../bugs/import-hard-links.md). No test runs the script, and we had not tried it before the timed runs.
It now makes copies, which take up to 9.5 GB of disk.

## Not measured

Nodes that are short of CPU while others are killed have not been timed on the code of 0.3.0.
