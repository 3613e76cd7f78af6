# Two ways to double a write whose ID has no digest

**Found by** the upgrade audit, on stores that real nodes of 0.1.0 and 0.2.0 had filled and drained. CI's samples have no run of `firth write`.

**A rerun of `firth write --writer NAME` added every row again:** 200,000 rows for a file of 100,000, with exit 0. Those releases used the IDs `NAME:N`, and later ones use `NAME/files:N`. 0.5.0 [stopped looking for the old ones](write-rerun-beside-own-ids.md), since a program may use the same name for its own writes, and left a warning in the changelog.

**Fix.** An ID from that time has no digest, and a program's own does. So a first run whose `NAME:0` is used has its first write compared under that ID, and stops if the answer is that it cannot be compared.

**`written` answered false for such an ID.** I saw this while reading the client for that fix. It took every `conflict` for other rows, so a robot would have sent the write again under a new ID. That had been so for some of 0.1.0's IDs, and [my removal of the old comparisons](../decisions/one-migration.md) had widened it to all up to 0.3.0. Both clients now fail. Clients of 0.5.0 and earlier still answer false.

**Test:** `test_ids_without_digests.py`.
