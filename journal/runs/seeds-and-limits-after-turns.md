# New seeds and the time limits, after the changes to bundles

All at deef971b, on a machine that other work shared.

## Seeds

| Seeds | Passed | Failures |
|---|---|---|
| 5,000 from 20000000 | 5,000 | |
| 5,000 from -20005000, with several keys | 4,997 | Three broke the 15 s, [through a new wait](../bugs/duplicate-without-offset-was-not-visible.md). They pass with its fix. The whole range was not run again. |
| 1,000 from -21000500, with followers | 999 | In -21000457 a follower got `offset_not_kept`, which the check calls a wrong refusal |

That last refusal looks right. By the trace, the seed skips a day six times while the follower is behind, and history is kept for five. The check allows offsets to expire only in tables with a short history. It has not been changed.

## Faults on real processes

One run each, with the CPUs at most 60% busy.

| Case | Result |
|---|---|
| Sixteen writes of many keys and 4,000 partitions | Visible within 2.5 s |
| Followers, with two nodes cut from two | Rows within 5.9 s |
| Pipelined HTTP writes | 0 of 50 pairs out of order |
| No node reaches another | Writes waited 12.8 s. Nothing was fixed here, and it misses only now and then. |
| A pause in a new table of 1,024 buckets | 8.2 s, with the same caveat |
| A column is renamed every 0.7 s | **22.4 s** |
| Pauses in a split | **17.0 s** |
| Five committers are paused in turn | **16.7 s** |
| A Kafka producer cannot reach one node | **35.1 s** |
| One node cannot reach an owner | **215 of 1,080 answers came out of order** |
