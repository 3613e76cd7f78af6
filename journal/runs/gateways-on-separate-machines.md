# The fleet with gateways, on 70 small machines

## The question

Does `fleet-night` keep every promise on at most 70 two-core nodes, through a pause of 30 s, a killed committer and seven killed nodes?

One machine cannot say. Its 32 cores are full with six nodes, so a gateway's write there has at most six owners. On 70 nodes it has about 55, and the calls of bundles grow with the square of that.
The simulation says that the protocol's own waits fit, but its costs cannot stand for gateways, as it samples writes and calls do not shrink with them.
By arithmetic the nodes make about 200,000 calls a second, which with the network's own work might fill them.

## The answer

**No.** No run of the six kept every promise. They found two collapses that the faster failover of this release had brought in, and that no simulation had shown. Both are mended.
Without gateways the last build then missed only the 15 s, by 1.7 s. With them it had no whole run.

## Method

`measure.hosts` ran 70 nodes on VMs of 2 vCPUs, with `--memory=6g`. The store had 48 VMs of 4 vCPUs, and the clients 30. The warm-up was 90 s.
The owner of `frames_0`'s hottest bucket is paused at 20 s for 30 s, its committer killed at 75 s, and seven nodes killed at 110 s.

The network is a tunnel on the same cores. At full load the median node's machine was 1.2 to 1.4 cores busy, of which the node took 0.4 to 0.6, and its host withheld 0.1 to 0.3 more.
The VMs differ in speed, and the hosts' load varied from run to run. Each run was made once, so part of any difference may be theirs.

| Run | Build | Load | What happened | Rows checked |
|---|---|---|---|---|
| 1 | 7d1cb8c5 | All | In the warm-up it reached 860 MB/s, and fell to about 150. Stopped. | No |
| 2 | 7d1cb8c5 | No gateways | It reached 1,480 MB/s. As the import began it fell to under 20, while the store's machines were busier than before. Stopped. | No |
| 3 | With changes 1 to 3 | No gateways | 1,440 MB/s until the pause, and about 750 after it. Nodes logged rows that waited 88 s, and rejoined 96 times. Writes were given up. | No |
| 4 | The same | Half, with gateways | It kept up through the pause and the committer's death, and fell under half when the seven died. Nodes logged rows that waited 64 s, and 21 were replaced. Gateways' writes were given up. | No: I stopped the check too soon |
| 5 | With change 4, as 083d99c8 | No gateways | 1,499 MB/s throughout. Rows took up to 9.5 s, and writes **16.7 s**. | 330 million, all right |
| 6 | The same | All | About 1,400 MB/s beside the import. Nodes logged rows of 10.1 s, and turned some gateways' writes away after 15 s. At about 20 s one of the store's VMs was lost for good, which ended the run. | No |

In run 5, a process of the store lost touch with the others at about 127 s, which was no part of the plan. Five nodes were replaced in the next six seconds, and the late writes that the report names waited across that time.
Its nodes waited for a core twice as long as they ran, so by bench's rule for one machine it would not count in any case.

## What was changed

1. **A table's Java writers share 4 coordinators, or 16 if their writes are large.** Each had used its own home, so all 64 owners made bundles. By arithmetic that is about a quarter of the calls.
   The price is that small writes of many keys reach a table through only four nodes. That limit has not been measured.
2. **Full owners move buckets at the same times** while writes of many keys are late. In run 1 there were 40 to 56 moves in 10 s, and a gateway's write waits for each one that touches it.
3. **A committer reads no logs while over four owners seem silent.** In run 2, one node tried to read the logs of 23 owners of a table in under half a second. A successor gives an owner 0.2 s to answer, and spares only those that it probes, which in a small cluster is all of them.
   The reading filled its link, so it was passed over, and the next did the same.
4. **In a cluster of over 16, succession does not hurry.** In run 3, a table's owners passed over a dozen successors in 10 s. One call that was 0.2 s late was enough, and a successor put its swap off for 3 s to gather a version, which its rivals kept it from doing.
   Now it swaps at once, as in 0.3.0. That is a threshold, and it gives up the gain for committers that fail in a row. A rule that holds at any size would be better.

Changes 1 and 2 were never run apart from 3. From run 2 to 3 only change 3 could matter, and from 3 to 5 only change 4 and fixes to followers and Kafka's protocol.
Before run 1, coordinators had also been made to pause for longer while an owner is short of CPU. That was not run apart either. None of these has a test that fails without it.

## Wrong guesses

- I blamed run 1 on the calls of bundles. Run 2 has none, and fell further.
- I took rivals that kept announcing themselves for the cause of change 4's churn, and nearly built a tie-break. The logged reason, "it has gone", is not written on that path.

## For comparison

Before 0.2.0, 71afd3cc ran `fleet` for 180 s with the same faults and imports, on 70 such nodes and 95 more machines. It took 1,501 MB/s, and rows were visible in 7.2 s.
Acks took 0.43 s at the median, 2.5 s at p99 and 29.9 s at most. None of 365 million rows was lost, and no healthy node was replaced. It made 1,700 puts a second.
A third of that load on 20 nodes (d22d8399) kept every promise, with acks of up to 7.1 s. Release 0.1 took 28 s to make rows visible, and gave up 147,262 writes.

## The release's runs

Two questions were left. Does the load without gateways keep the 15 s when no process of the store stalls? And do gateways fit, now that [a node's bundles share one budget of calls](../decisions/pace-of-bundles.md)?

**No, and no.** Each ran once at 34be2c52, on a new cluster of the same size and with the same faults. Neither counts: the nodes waited for a core two to three times as long as they ran.

| | 7: no gateways | 8: all |
|---|---|---|
| Taken, MB/s | 1,502 | 1,166 |
| Rows checked; lost or doubled | 330 million; 0 | 252 million; 0 |
| Robots' ack: p50, p99, longest | 0.44, 2.75, 12.0 s | 1.15, 9.3, **27.4 s** |
| Gateways' ack: p50, longest | | 24, **90 s** |
| Writes shed or given up | 0 | **386,083** |
| Visible: p99, longest | 4.7, **11.3 s** | 10.0, **18.3 s** |
| Nodes replaced, besides those that were struck | 0 | 0 |
| Node cores; those that they waited for | 28.8; 62.4 | 36.9; 107.3 |
| Each import of 45 GB | 45 to 57 s | 51 to 71 s |

Run 7 missed narrowly. One table of 300 was late, when the seven nodes died. The acks above are those of the timed part: in the last 16 s of the warm-up, six writes to the two busiest tables also broke the 15 s. The two that the report names waited 15.2 and 15.5 s.

Run 8 took less than run 6. Its nodes began to fall behind at about half of the load. The hosts differed, so one run cannot say whether the new pace of bundles made it worse, but it did not help enough.
When the load had ended, the nodes still made up to 130 moves in 10 s, and gateways' writes went on being turned away for half a minute. A write of many keys waits for every move in its table, and its backlog then makes owners look full.
That this is a loop is an inference from the logs. Two things to try: let a planned move hand over a tail, as a takeover does, so that it need not wait for a commit; or keep a gateway's table on fewer owners.

In run 7, one committer read the log of a live node, found its holdings missing, and logged "The store is damaged". It went on, and every row was right. Probably the owner had just replaced that object; I did not trace it.
