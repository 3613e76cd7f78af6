# Other protobuf rows pass for a duplicate

**Found by** the test of the fixes to rows. **It is open,** has no test, and no fix was tried.

Two writes under one ID sent 5 and 2^32 + 5 for an `int32`. The second was acknowledged as a duplicate, in a table that 0.4.0 had never seen. That release stored both as 5.

**Cause:** so that retries of 0.4.0's writes [stay duplicates](../decisions/protobuf-straight-to-rows.md), a repeat is also compared as that release read it. Nothing tells which release stored the first try.

**To try:** compare so only in tables that are older than the upgrade.
