# Faults of tokens that stay open

**Found by** reading, before 0.4.0. No fix was built for any.

## One token crowds out others

We tried to show it over HTTP, on one node of 1200m that shared three cores with its store and the senders. For 25 s, one token without a rate flooded a table of one bucket, and ignored `Retry-After`. Another wrote once a second. Each row is one run.

| Flood | The other's write | Its longest wait in that table | In another table |
|---|---|---|---|
| 500 connections, 1 MB each | 100 bytes | 1.7 s | 1.6 s |
| 100 connections, 20 MB each | 500 kB | 3.3 s | 4.0 s |
| 3,000 connections, 50 kB each | 100 bytes | 6.0 s | 6.1 s |

So plain floods kept the 15 s. A sender with an old backlog can break it: a bucket grants room to its oldest writes first, and one whose backlog stays a minute old keeps the others waiting as long. `AdmissionTest.oneSendersBacklogLeavesAnotherRoomInTime` shows that, and is expected to fail. It was not run on real processes.

A default rate is no fix, as one that stops a robot would also stop a gateway. A fix must divide a bucket's room among senders. Asks do not name theirs, and oldest first is what gives all writers the shortest wait after a handoff, so that needs new frames and new runs of the failover loads.

## The upgrade to 0.4.0 widened `read`

That scope began to give streamed rows. Tokens of 0.3.0 have no ID, but neither need those that users have signed since, as the manual of 0.4.0 allows. The same claims must therefore give rows, and a node cannot tell which release they were meant for. It ends as the old tokens expire, and is a step of that upgrade. `TokensTest.anUpgradeDoesNotWidenAReadToken` signs those claims, and is expected to fail.

Refusing rows to tokens without an ID would stop every follower whose issuer copied the manual's example, for the sake of operators who skipped that step.
