# The reproductions of earlier bugs, run before release 0.4

We ran the reproductions of bugs in 0.2.0 and 0.3.0 again, since the stream protocol, writes of many keys and failover had all changed. Each starts real processes and judges one promise.
We ran 202 of the 208, at a7b715db or 8fd02e7d. The other six measure speed or need idle cores: three of commands and imports, a takeover of 3,000 tables, faults on full nodes, and compaction's rate.

**None showed a new loss or wrong answer.** 188 held at the first try, and 7 more at a later one. Seven did not hold or gave no verdict.

## Time limits that are missed

All three are known issues. Other work shared the eight cores.

| Fault | Longest time to be visible | Longest wait of a write | CPUs busy |
|---|---|---|---|
| Six of eight nodes are paused, 2.6 s apart (two runs) | 10.4 and 10.7 s | 17.7 and 9.6 s | 79 and 80% |
| One of two store processes stalls for 9 s | 13.1 s | 15.2 s | 96% |
| One of eight store processes answers in 1.5 to 2.5 s | 22.2 s | 37.6 s | Not measured |

## Checks that no longer fit the product

| Check | Why it fails as written | The project's test |
|---|---|---|
| A robot reuses its numbers, and skips what `written(key, ids)` reports | That is [the old recipe](../bugs/reused-ids-passed-over.md), and still loses 10 of 20 writes. When we passed the rows too, the robot got `id_reused`. | `test_written_compares_rows_and_writes_nothing` |
| Spark streams from, and rolls back to, a time in thinned history | The rollback is right. The stream gets earlier rows too, which [Firth cannot prevent](../bugs/rollback-by-time.md). | `TimeTravelTest` |
| A new stream gets no row that was deleted before the oldest version | It first requires one snapshot after an expiry, but the newest expired one stays for a minute. It held when we did not count that one. | `HistoryRootsTest.aRootWithDeleteFilesStopsAStreamAsTheirStatementsWouldHave` |
| A commit to a table of 45,000 manifests uploads under 500 kB | It uploaded 1,664 kB, and [no manifest list can be that small](../decisions/work-follows-change.md#commits). The check also stores only 64 of the manifests, so the node soon stops the table as damaged. | `ManifestCountTest` |

## What went wrong

We ran up to eight clusters at once on eight cores, beside compiles and simulations under `nice`. That setting did little, probably because Linux's autogroups share the CPU by terminal session first.
Seven checks then failed or gave no verdict, and held later, six of them with one cluster at a time. We changed nothing in them. For example:

| Check | With several clusters | Alone |
|---|---|---|
| Longest wait of a healthy table's writes, when the store refuses another's files | 33.6, 26.1 and 8.2 s. The first two began before the fault. | 1.3 s |
| Longest wait during ten doublings | 23.9 s | 5.5 s |
| Longest wait amid store errors | 36.5 s | 2.6 s |
| Writes of 11 million rows each | A node was replaced in both runs | None was |

We suspected that the last one did work on the main loop again. It does not: the `protocol` thread used under 0.7 s of CPU for such a write, and up to 0.8 s in 0.3.0.
On those crowded cores, both releases answered 503 after 12 s when the write had to be forwarded, and committed it all the same.

The seventh check sends lists full of nulls. Its rows took 18 s and then 6 s to be visible, and 23 s with 0.3.0, all on crowded cores. None of the seven has been run on idle cores.
