# Longs are cut to ints when a schema is made current in a second commit

Found by the test of the core: 5000000001 read as 705032705. An owner that knew both schemas saw no reason to read the head, and flushed the longs under the older one.

Making a schema current raises the revision, and an owner reads the head before it takes a share of a later one. A share in a schema that the current one cannot hold is refused. See [table-revisions.md](../decisions/table-revisions.md) for the fix and its costs.
An heir had the same fault, found by reading: it wrote a log's last segments under the head that it had read before the seal. It now reads the head again if they have another schema. That part has no test of its own.
Test: `DefinitionRulesTest.theRevisionRisesWithEachChangeOfSchemaOrSpecAndWithNothingElse`, and `ChangedTableTest.aSchemaThatIsNotYetCurrentTakesNoRowsThatTheCurrentOneWouldCut`.
