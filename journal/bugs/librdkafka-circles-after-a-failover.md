# librdkafka can take a minute to commit to a new coordinator

The test of a paused coordinator took from 15 to 75 s. One commit had taken 64 s, though the group was taken over within 3 s.

librdkafka 2.14's debug log showed a circle. It learns the new coordinator and connects. A commit whose backoff of 100 ms is already over fails while that connection is being set up, unsent.
The client takes that for a dead coordinator, drops the connection, and asks again. FindCoordinator took 500 ms each time, because it waited behind a long-polling Fetch on the same connection.

| `retry.backoff.ms` | Groups on the paused node | From the pause to the first commit |
|---|---|---|
| 100, the default | 11 | 2.3 to 20.9 s; four took over 15 s |
| 1000 | 22 | 2.0 to 2.5 s |

That is one run of each. The manual now lists the setting among those that the 15 s needs. The audit's first runs were made without it, which may explain some of their waits.

Not built: answering a waiting Fetch as soon as another request arrives behind it. That would help default clients only where the lookup itself takes under 100 ms.
