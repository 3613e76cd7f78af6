# One migration for the stores of earlier releases

**Problem.** By a search of their text, 83 files of the product named an earlier release. Eight classes could be told to repeat the faults of 0.4.0 and 0.5.0, four searched Parquet for the rows of 0.1.0's writes, and every list of leases or erasures first listed the folder in which 0.4.0 kept them. The aim was ten such files outside one module, and 2,000 lines fewer.

**Both aims were missed.** 63 files still name a release, and the main source is about 900 lines shorter.

## Deleted

The rule is now that an old write's retry may be refused, but is never doubled.

| What went | What a user gets instead |
|---|---|
| Reading a retry with the faults of 0.4.0 and 0.5.0, and the flag on each run of digests that allowed it | A refusal, which says that a repeat is stored. 0.5.0's reading of structs [came back](../bugs/rescued-struct-retried-across-an-upgrade.md), as its spools need it. |
| Comparing by CRC32C, bucket by bucket, and completing a write that a client of 0.2.0 had left in part | `conflict`, for any repeat of a write that 0.3.0 or earlier took |
| Seeking the rows of 0.1.0's writes in the table | The same |
| The stream protocol of the Java clients up to 0.3.0 | A refusal to connect |

That is 910 lines. It also ends three wrong answers: other rows passed for a duplicate if they had the same CRC, if 0.4.0 would have changed them alike, or if they equalled any rows of a table of 0.1.0.

I considered keeping the CRC for writes of one key, at about 60 lines. It would have kept the first of those.

## Migrated

The module `upgrade` fences the old nodes, moves each table's records, seals an erasure that 0.4.0 left expiring, and converts old purges. This saved no lines: 477 went and 491 came. It saves a list request at each look at a table's leases or erasures.

**A table's migration is set off by reading its head,** and the upgrade simply reads every head. My first plan was a loop under the fence alone. But a head can be damaged just then, or the roster lost, and the next ordinary swap would give that head today's format with nothing moved.

**My first version hung a table.** It migrated inside the check that guards a damaged head. The guard refuses swaps until its check passes, so a restored head stayed damaged for good. `MigrationTest.recordsLeaveTheTablesFolder` found it.

## Not migrated

None of these was built. Each names a release in the code that reads it.

| What | Why it stays |
|---|---|
| Logs of 0.3.0 and earlier, with their rounds | An heir finds a segment by its slot, so a conversion would replace the only copy of acknowledged rows. On MinIO a replacement that fails halfway can destroy the object. |
| Manifests of 0.2.0 with misleading bounds, about 480 lines | In place, the same risk. Under new names, every snapshot's list must be written again while the whole cluster waits, and a delete that was planned before the upgrade still needs today's guard. |
| Write IDs under the old hash, or outside their homes | A hash cannot be converted, and without the lookup a retry would be doubled |
| Parquet files without times or group sizes | They are the tables' data |
| Plans and parts of open imports, and the aliases of loaded files | Aborting old imports would be simplest, but then the store would not open whole. Without the aliases a file is loaded twice. |

Some of the 63 only have a comment on a field that may be absent. Rewording those would lower the count and change nothing, so I left them.

**Tests:** `MigrationTest`, `EarlierStoresTest`, `UpgradeTest` and `test_upgrade.py`. The second and the last now require a refusal for a repeat of 0.3.0 or earlier, where they required a duplicate. [The runs](../runs/reproductions-before-0.6.md) have real releases.
