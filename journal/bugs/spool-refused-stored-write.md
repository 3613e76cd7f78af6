# A spool called a stored write refused

**Found by** both tests of the clients, on 0.4.0. A write was stored, the spool did not learn of it, through a kill or a restored folder, and one of its columns was dropped. The next run moved it to `refused/`. Whoever mended it and wrote it again would double its rows.

**Cause:** the senders took a misfit for final, though an earlier run may have sent the write while it fitted.

## Fix

Before it sets a misfit aside, a sender asks whether its ID is used. A spool makes its own IDs, each for one write, so a used ID means that the write is stored. `/written` now takes one ID without a key or bucket, and asks that ID's home.

Asking by the first row's key fails for a row whose key no longer fits. Comparing rows needs rows that fit. Adding "it may have been written" to every refusal would leave the question to the user.
`id_reused` is still set aside, since there the node has seen other rows.

**Cost:** one more request for each refused write.

**Tests:** `SpoolRecoveryTest.aStoredWriteIsNotRefusedForAColumnThatWasDroppedSince`, and its twin in `test_spool_recovery.py`. The Java test first failed for a wrong reason: the catalog refused its way of dropping the column.
