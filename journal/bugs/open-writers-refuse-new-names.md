# Open writers refuse a new column or a former name

Found by the tests of the clients and of the core. A `RowsBuilder` never looked the table up, and a Flight stream skipped the lookup after three misfits and then refused for good.
After a rename was undone, the name in between was refused: Iceberg gave the schema its old ID again, and `Targets` went by that.

A builder now asks before it refuses, a stream always does, and `Targets` goes by the revision. See [table-revisions.md](../decisions/table-revisions.md) for the fix and its costs.
Test: `ChangedTableTest.openWritersTakeANewColumnAtOnce` and `aFormerNameWorksAfterItsRenameWasUndone`.
