# A spool noticed that a restore had lost its writes, and told nobody

**Found by** the test of clients and connectors, on 0.4.0. Spools stayed open across a restore that lost five writes of each. A plain writer failed with `conflict`, and both spools' `flush` succeeded.

**Cause:** the loss was told by failing the write that showed it. The sender sent that write again, got a duplicate, and went on. Reading showed a second cause: each attempt after an outage began without the offsets of the last, and a restore is usually an outage.

## Fix

A spool's `OffsetWatch` reports the loss by itself, and lets the write succeed, which is stored. The failure is saved like a refusal, for the next `flush` or `close` of any run.
Each attempt starts from a copy of the last one's offsets. A shared watch could take a late answer to the old attempt for a step back.

**Cost:** none measured. The offsets are not saved, so a restore between two runs went unnoticed until [a later fix](writer-missed-a-restore.md), which also renamed the class to `RestoreWatch`.

**Tests:** `SpoolRecoveryTest.writesThatARestoreHasLostAreReportedOnce`, on a node that is restored, and `test_an_offset_that_is_given_twice_is_reported_once`, which lowers an answer's offset. Both have a case with an outage.
