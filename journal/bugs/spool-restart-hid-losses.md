# After a restart, a spool's flush succeeded though writes had been set aside

**Found by** the test of clients under faults, on 0.4.0. A run set two of five confirmed writes aside and was killed. The next run's `flush` succeeded, in both languages.

**Cause:** failures that no call had raised were kept only in memory.

## Fix

The first such failure is saved in `refused/unreported` before its write leaves the queue. A run that finds the file reports it, and the `flush` or `close` that reports it deletes it. `close` does so while it still has the spool's lock.

Failing every `flush` while `refused/` is not empty needs no new file. But one old refusal would then hide whether any later write had failed.

**Cost:** one more synced file between two flushes that have a refusal. A later run names only the first of an earlier run's failures, and `refused()` has the rest. What 0.4.0 left unreported stays so.

**Tests:** `SpoolRecoveryTest.aRefusalIsReportedOnceThoughItsRunWasKilled`, which failed before, and `test_a_failure_is_reported_once_by_whichever_run_asks_first`, which calls methods that are new.
