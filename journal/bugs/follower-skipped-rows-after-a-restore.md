# A follower skipped rows after a restore

**Found by** the test of the operator's tools. A follower had read past a backup, which was then restored. Ten new rows took the offsets that it had read, and it got only the last five, with no error.

**Cause:** a position had only the table's UUID and offsets, and a restored table gives both out again.

**Fix:** each answer has a *stamp*: the node's incarnation, and the counter of its last stored heartbeat. A position keeps the stamp of the last answer that moved it.
Node records are never deleted, so a store that lacks that heartbeat is a copy from before the position. The read then gets `conflict`. Nothing new is stored, and a position without a stamp works as before.

| Option | Verdict |
|---|---|
| A command to run after each restore | It can be forgotten, and nodes serve before it runs. Not built at first. |
| Let offsets jump at a restore, as [for a reused name](../decisions/offsets-of-a-reused-name.md) | It would cover Kafka's consumers too, but needs that command, and gaps in every log. Not built. |
| Keep a hash of the last row | New columns and erasures change the row. Not built. |
| Stamp positions with the time, and record the cluster's outages | It rests on clocks. Not built. |

**Cost:** a node reads another's record once or twice when a follower comes from there. A follower that had read only older rows after the backup gets the error too.

**Not covered:**

- Kafka's clients carry no stamp, and a restored cluster looks to them like a restarted one. The test of the clients showed that a group's member skipped 10 of 20 rows, though it was restarted afterwards as the manual then said. [A later fix](kafka-clients-across-a-restore.md) covers them.
- A writer still misses that its writes are gone, if others have refilled their offsets. It could ask `written` for its last ID after each reconnect. That was not tried, and `test_a_writer_notices_a_restore_though_its_offsets_are_refilled` is expected to fail.
- A backup of a running cluster has the heartbeat that was current then. A position that last moved before the next one passes: within 0.4 s on an owner, and 4 s on a spare. At first that was twice as long, because I took a takeover for one swap. The same later fix closes this window.

**Tests:** `StampsTest`, and `test_a_backup_is_restored_over_a_store_that_has_moved_on`, with the positions of both clients.
