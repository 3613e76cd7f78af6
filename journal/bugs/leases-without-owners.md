# Any reader could end another job's lease

**Found by** reading, and shown on 0.4.0 by the test of the guards. A token with only `read` deleted the lease `billing`, and then polled under 32 names. Billing's loads failed with 400.

**Cause.** A lease had no owner, and all readers shared the limit of 32 names.

**Fix.** A lease records the subject of the first token that changes it. Others get 403 for a poll under its name, a new position or a delete, unless they have `admin`. Each subject may have 32 names, of the table's 64.
Putting the subject in the lease's key needs no check, but would have orphaned every stored lease. Binding it to the token would lock a job out when its token is renewed.

**Cost.** A job whose subject changes needs its lease deleted, or a new name. A table's leases can hold twice as many versions. Two subjects together can still use up the names.

**Test:** `ConsumersTest.aReaderCanNeitherTouchAnothersLeaseNorUseUpTheNames`.
