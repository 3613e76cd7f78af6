# Renaming or dropping a column failed an open import

**Found by** the test of the import fixes. **How it showed.** Parts that `firth import` had not yet done failed with "no such column", though the manual allows both changes.

**Cause.** A worker matched the inputs' names against the schema of the moment, and a node checked its files against the newest.

**Fix.** The plan pins its schema's ID. If a name of that schema has changed, a worker writes for that schema, and says so in the report's `schema_id`. The node checks the files against it, and the commit judges them as it does parts that came before the change.
A part that does not fit it is tried with the current schema, since a user may rename a column to suit the files. A guard against names that pass to another column proved needless: nodes refuse that while an import is open.

**What stays open.** Plans of 0.2.0 pin no schema, and an engine may remove the pinned one. Then the current names count, and such a part is refused as before (`test_a_plan_that_pins_no_schema_outlasts_a_rename`, expected to fail).

**Tests.** `test_import_table_changes.py`, `CommitChecksTest.aPartForAnEarlierSchemaIsJudgedByIt`. **Cost.** An optional field in plans and reports, and one more request for a worker whose table has changed.
