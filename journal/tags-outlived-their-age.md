# A tag outlived its `max-ref-age-ms`

**Found by** reading. A tag made with `RETAIN 7 DAYS` stayed for good, and held rows that had been deleted.

**Cause.** Firth expires snapshots in the place of an engine, and left out the first step of Iceberg's procedure.

**Fix.** Each expiry first removes the branches and tags, but for `main`, whose snapshot is older than their own limit or the table's. An idle table is asked to, as for snapshots.

**Cost.** The upgrade removes names that are past their limit already. The changelog says how to keep them.

**Tests.** The last two of `OldTagsTest`.
