# A corrupt record of a restore stopped every node with a Kafka port

**Found by** the test of the operator's tools. With one corrupt object under `restores/`, no node with `--kafka-port` started. The error named it, but the manual had no way to give it up.

**Cause.** `Restores.load` needed every record. `firth mark-restored` and the check of followers' stamps call it too.

**Fix.** A corrupt record's epoch comes from its key, and it stands for a backup with no rows. So consumers from before it go back to the earliest row. Ignoring the record would let them skip rows.

**Cost.** The record may have named any node as running. While it is corrupt, a follower whose stamp is a node's last heartbeat gets `unavailable` until the next one, or `conflict` if that node has stopped. A record of an unknown format counts as corrupt.

**Tests:** `DamagedRestoreTest`, and `StampsTest.aCorruptRecordOfARestorePutsOnlyLastHeartbeatsInDoubt`.
