# A corrupt record of a restore stops every node with a Kafka port (open)

**Found by** the test of the operator's tools. With one corrupt object under `restores/`, no node with `--kafka-port` starts. The error names it, but the manual has no way to give it up.

**Cause.** `Restores.load` needs every record. `firth mark-restored` calls it too.

**No fix has been tried.** By the code, deleting the record would let consumers from before that restore skip rows. A fix could take the epoch from the key, and count no offset as kept.

**Test:** `DamagedRestoreTest`, which is expected to fail.
