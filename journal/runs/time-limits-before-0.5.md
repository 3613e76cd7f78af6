# The time limits on an idle machine, before 0.5.0

Forty reproductions of earlier bugs ran once each at 5e5a8607. **28 held, 11 missed, and one could not tell.** All of them ended. Two that held had writes that waited over 15 s, which those cases do not judge. Some cases miss only now and then, so one pass proves little. No control was run, and no miss was traced to its cause.

The machine was a virtual one with 32 AMD EPYC cores and 128 GiB, and ran nothing else. Each case had a cluster of its own on a mock store. Several ran at once and shared the cores. The host had other tenants: the last column is how long the machine's cores waited for the host's, in sum.

| Batch | Cases | At once | Wall time | CPU time | Wait for the host |
|---|---|---|---|---|---|
| Time limits and order | 17 | 4 | 303 s | 2,368 s | 14.6 s |
| Several owners, and overload | 12 | 5 | 256 s | 3,193 s | 37.4 s |
| Whole versions, and ordinary faults | 11 | 4 | 207 s | 1,606 s | 13.4 s |

Below, "wait" is the longest wait for an acknowledgement, whose limit is 15 s. "Visible" is the longest time from an acknowledgement until the rows were visible, whose limit is 10 s. "CPU" is how busy the whole machine was. A cell is empty where the case's verdict gave no such figure.

## Time limits and order

| Case | Verdict | Wait | Visible | CPU | Details |
|---|---|---|---|---|---|
| Sixteen writes of many keys and partitions at once | Held | | 2.6 s | | |
| A column is renamed every 0.7 s under a Python writer | Held | 8.2 s | 1.8 s | 29% | 642 writes |
| Pipelined HTTP writes | Held | | | | 0 of 50 pairs were out of order |
| A follower, with two nodes cut from two | Held | 3.1 s | 3.1 s | 27% | All 110 rows reached it within 9.5 s, and every node answered `latest` |
| No node reaches another for 35 s | Held | 8.2 s | 1.7 s | 25% | 442 writes |
| Pauses of 3 s in a split | **Missed** | **27.9 s** | 7.3 s | 25% | 67 of 447 writes waited too long |
| A Kafka producer cannot reach one node for 35 s | **Missed** | **43.4 s** | 2.3 s | 28% | 65 of 449 waited too long |
| One node cannot reach an owner for 15 s | **Missed** | | | | **212 of 1,080 answers** came over 0.3 s after one of a higher offset, by up to 4.62 s |
| The committer of a new table of 1,024 buckets is paused | Held | 9.1 s | 8.5 s | 36% | 209 writes in the first 20 s |
| Five committers are paused in turn | **Missed** | **17.0 s** | 5.9 s | 27% | 27 of 419 waited too long |
| Nodes pause in turn while a fifth of the store's requests fail | **Missed** | **27.1 s** | 6.7 s | 22% | 33 of 472 waited too long |
| One of four store processes runs for 0.25 s in every 3 s | **Missed** | **23.0 s** | **12.2 s** | 24% | Of 487 writes, 51 waited too long and 17 were visible too late |
| The whole store stalls for 8 s, three times | Held | 9.9 s | 9.5 s | 17% | 661 writes |
| Forty tables on a store that allows 47 puts a second | Held, on visibility alone | **39.9 s** | 8.3 s | 21% | 483 of 1,185 waited over 15 s |
| An HTTP write with no timeout goes to an owner that is paused for 30 s | **Missed** | **29.9 s** | | | The answer was 503 |
| A Kafka producer with default timeouts, whose owner is paused for 30 s | **Missed** | **31.4 s** | 2.6 s | 10% | 199 of 390 waited too long |
| One Kafka record with default settings, whose leader is paused for 40 s | **Missed** | **Over 40 s** | | | It was still not acknowledged at the end |

## Several owners, and overload

| Case | Verdict | Wait | Visible | Details |
|---|---|---|---|---|
| A write ID is sent again with other keys | Held | | | Nothing was doubled: 0 of 100 events with new keys (all got 422), 0 of 4 batched anew, and 0 of a file's 1,000 rows |
| A Java client sends 80 writes of 12 keys, each twice | Held | | | All 160 calls were acknowledged in 2.4 s |
| Writes of many keys, with a kill during a split | Held | 11.9 s | | 2,543 writes, with a median of 3.5 s and the CPUs 41% busy |
| One small gateway beside 200 MB/s of writes of one key | Held | 0.4 s | 3.5 s | The figures are those of the writes of one key, whose median was 0.21 s |
| 24 drops amid writes of many keys, kills and pauses | Held | | | 0 of 1,640 writes were lost, doubled or there in part |
| A Java writer of many keys is killed or paused, and starts again | Held | | | All 3,600 rows were in order, and 0 of 10 versions held a write in part or twice |
| Spark changes and maintains a table amid writes and faults | Held | | | 0 of 4,508 writes were wrong after 22 statements, with no damage |
| 3,000 tables on two nodes, of which one is killed | Held | 10.2 s | 5.9 s | Before the kill, 0.8 s and 4.2 s |
| One of eight store processes answers in 1.5 to 2.5 s, under 41 MB/s into 41 tables | **Missed** | 2.7 s | **32.5 s** | The median wait was 0.20 s, and no node was replaced. The benchmark reported three violations, whose text was not kept. |
| 600 loads of tables a second on one node | Held | | | All of the last 6,000 were answered, with 0.48 cores |
| The busiest of four nodes of one core each is killed | Held | 3.5 s | 6.4 s | 35,090 writes a second. Other cases could use those cores too. |
| A large import's originals are deleted on a store with S3's rate limit | **Could not tell** | | | It stopped after 6 s and measured nothing: its report of a part got 400, as it gives neither `expected_rows` nor `uncounted` |

## Whole versions, and ordinary faults

| Case | Verdict | Wait | Visible | CPU | Details |
|---|---|---|---|---|---|
| Versions across short stalls of the store | Held | | | | 0 of 59 held a write without its writer's earlier one |
| Versions under writes of 40 keys | Held | | | | 0 of 14 versions and 0 of 91 loads showed part of a write |
| Fast clocks are set right | Held | | | | No later version lacked a write |
| A node starts with a clock that is 5 minutes fast | Held | | | | With the clock right again, the newest version was dated 4 s ago |
| Ten doublings in a row | Held | 3.6 s | | | The same for Python and HTTP. The doublings took 74 s. |
| A table is doubled while an owner is cut from its peers | Held | 6.1 s | | | That was a repeat: new writes waited 5.1 s. The node was replaced once. |
| The store leaves a quarter of the requests unanswered | Held | 3.3 s | 4.8 s | 28% | 761 writes, and no node dropped its state |
| Six of eight nodes are paused in turn | Held, on visibility alone | **15.7 s** | 9.8 s | 30% | 3 of 3,071 waited over 15 s. A writer here may try several paused nodes. |
| One of two store processes stalls for 9 s, twice | **Missed** | 10.9 s | **11.2 s** | 17% | 62 of 2,801 writes were visible too late |
| 48 Python clients behind a load balancer, with one node paused | Held | 10.2 s | | | |
| An owner whose clock is 10 s fast is paused | Held | | 7.9 s | | |
