# One sender's backlog crowded others out of its bucket

**Found by** reading, before 0.4.0.

We tried to show it over HTTP, on one node of 1200m that shared three cores with its store and the senders. For 25 s, one token without a rate flooded a table of one bucket, and ignored `Retry-After`. Another wrote once a second. Each row is one run.

| Flood | The other's write | Its longest wait in that table | In another table |
|---|---|---|---|
| 500 connections, 1 MB each | 100 bytes | 1.7 s | 1.6 s |
| 100 connections, 20 MB each | 500 kB | 3.3 s | 4.0 s |
| 3,000 connections, 50 kB each | 100 bytes | 6.0 s | 6.1 s |

So plain floods kept the 15 s. It takes a sender with an old backlog, which only a unit test has shown.

**Cause:** a bucket granted room to its oldest writes first. One sender whose backlog stayed a minute old kept all others waiting as long.

| Option | Verdict |
|---|---|
| A default rate | Not built. One that stops a robot would also stop a gateway. |
| Divide the room among tokens | Not built. Asks do not name theirs, and oldest first is what gives thousands of robots the shortest wait after a handoff. |
| Count no age above 10 s | Not built. After a handoff, it would mix up just the writes that are closest to the limit. |
| Keep some room for writes that are still in time | Chosen. It changes nothing until a write has waited 15 s. |

**Fix:** while writes of over 15 s wait in a bucket, younger ones get a quarter of its room.

**Cost:** a late backlog can take a third longer to drain.

**Tests:** `AdmissionTest.oneSendersBacklogLeavesAnotherRoomInTime`, which was expected to fail, and `lateWritesKeepThreeQuartersOfTheRoom`. The fix was not run on real processes.

**Open:** a sender that is late too, as after an outage or because it needs more than that quarter, still waits behind an older backlog. `aSenderWithABacklogGetsNoMoreRoomThanAnother` is expected to fail.
