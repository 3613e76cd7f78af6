# The status understated lags, and overstated the nodes needed

**Found by** the tests of the status page and of the operator's tools. These are six faults with one habit: what was unknown or left out was shown as nothing.

| What was shown | Cause | Now |
|---|---|---|
| A group that was 5,473 rows behind showed 103, also in the metric | Partitions without a committed offset were skipped | They count whole. The page and `firth status` give a range. |
| A node without a Kafka port listed no groups | Only the port read the records | It asks a node that has one. If it gets no answer, it says that the groups are not known. |
| One damaged record froze every group's lag | It failed the whole reading, and the last one was kept | That group alone is left out. Kafka's own list of groups still fails, since it cannot say that it is partial. |
| The age of the oldest invisible write fell from 87 s to 0 when owners were drained | An heir counted a log's rows only once it had read the head, which was the very thing out of reach. A node's figure also left out the tails that had come with its buckets. | While a head is awaited, the heir counts from the log's last row of that table. Tails count. |
| Senders stopped at ten, and an old open import was behind 100 finished ones | No count was sent, and the order was by time alone | The lists say "10 of at least N", and open imports come first |
| Nine nodes were needed for a load of 0.2 cores, after two faults | Buckets' loads were divided by a capacity that came from the node's own average, which a handoff freezes | The CPU that owners use is added up, so the figure cannot pass 2.5 for each of them |

**A group without an offset.** Nothing that reaches a node says whether it starts at the earliest row or at the end, and librdkafka commits nothing for a partition until it has had a record. So either single figure is wrong for some group. We considered noting each partition's end when the group begins, but that still hides the backlog of a group that starts at the earliest. The metric takes the higher figure, since a needless alert is safer than a missing one. A group that starts at the end is rid of it with its first record in each partition.

**What we could not repeat.** Neither a simulated story nor three runs of real nodes, with a kill and a pause under a steady 2 MB/s, gave a wrong number of nodes. Reports with a stale average do: 13 and 26 nodes for one that is 10% busy. So that this was the cause of the nine was an inference, until the test of the operator's tools repeated the fault on real nodes. Its case holds with the fix.

**Tests:** `test_status_figures.py`, `InvisibleWritesStoriesTest` and `NodesNeededTest`. Each case for a fix failed before it.
