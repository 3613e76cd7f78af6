# A node woke with stopped clocks, and passed on writes under a revoked token

**Known from** [the fix for Kafka's requests](kafka-requests-after-stopped-clocks.md), which left writes open.

**Cause.** Nothing on such a node shows the pause, so it admits writes by its old rules. A revocation has 10 s, and a node that is silent for that long has been replaced, so its own log takes nothing. But other owners took what it forwarded.

| Option | Verdict |
|---|---|
| Ask a peer for new rules before each forwarded write | Not built. It puts a round trip before each such write, and the peer may have been stopped too. |
| Send the rules' counter, and let the owner refuse an old one | Not built. Every change of the rules would refuse good tokens' writes until it had spread, unless the sender checked each again. |
| Let owners close connections that have been silent | Not built. Idle links would need pings, and letters have no connection. |
| **Send the time of the sender's last heartbeat** | Chosen |

**Fix.** A forwarded share says in which second its sender's last heartbeat was sent. The owner refuses it if that is over 7 s ago by its own clock, which allows for a spare's heartbeats and a letter (`SenderProof`). Setting the woken node's clock right does not renew that time. Only a heartbeat does, and a node that has been frozen reads the rules before it rejoins. The rule knows nothing of tokens: a node that has been replaced passes nothing on.

The time travels in the place of the schema's checksum, which a share that a node has checked does not need. 0.6.0 ignores it there and sends none, so it needs no level.

**A wrong first try.** A heartbeat from before a newcomer had taken the cluster's time gave no proof at all. The test of real processes stops its node just after it has joined, and its write was taken.

**Cost.** Five bytes on each forwarded share, and no call. After the store has been away for 7 s, forwarded writes wait for their sender's next heartbeat.

**Limits, by reasoning.** The rules may be 8 s older than they were at the last heartbeat. They are then under a second old in a small cluster, but up to 6 s on a node that reaches no peer. A node whose record lies on a slow part of the store sends no time, as its heartbeats are excused.

**Tests.** `test_stopped_clocks.py` stops all clocks of a real node, which earlier tests could not: its library also stands in for `dlsym`, by which a node finds `clock_gettime`. `StoppedClocksStoriesTest.aNodeThatWasReplacedWhileStoppedPassesNoWriteOn` does so in the simulation.

They replace a test that was expected to fail. It stopped nothing, and took a write within milliseconds of a revocation for the same thing. That is so for the woken node, but not for the owner, and no promise forbids such a write.
