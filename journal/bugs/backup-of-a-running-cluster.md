# Copies of a running cluster restored to tables that took no writes

**Found** by the test of the operator's tools: five of five copies, made folder by folder under load.

**Cause.** Such a copy has logs, records and heads from different times, and the nodes rightly name what is missing. The manual told how to go back to a copy, but not how to take one.

**Decision.** The manual now says that a backup is a copy of one instant or of a drained cluster. Accepting a mixed copy would mean skipping a missing log segment, which is the silent loss that the checks exist to prevent.

**Test.** `tests/test_backup.py` restores both kinds over a store that has moved on. It takes its instant by killing the only node. No store's snapshots or versions were tried.
