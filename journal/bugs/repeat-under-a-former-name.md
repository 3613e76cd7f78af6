# A true repeat was refused from a writer that knew a name as a former one

**Found by** the second test of the clients. Column `a` was renamed, a writer was opened, and a new `a` was added. That writer's repeat of another's `{"a": 1}` got `id_reused`, which tells its caller to use a new ID.

**Cause:** the client put the value in the renamed column, and the first try had it in the new one. It converted dicts again after `conflict`, but not after `id_reused`.

**Fix:** the Python client does so after both, if the table has a later revision. Having the node say `conflict` was the other option, but a node that is behind the owner does not know that the batch is outdated.

The Java client does not have the fault: it sends the old schema, and `Retries` tries each column that a name may have meant. A fix for it was written, and dropped when its test passed without it.

**Cost:** a look at the table after `id_reused`. One look serves all refusals that had arrived before it, or a run of them would hold up good writes.

**Tests:** `test_a_repeat_goes_by_the_names_of_its_first_try`, `ChangedTableTest.aRepeatIsADuplicateThoughItsWriterKnewItsNameAsAFormerOne`.
