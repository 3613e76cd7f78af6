# Renaming or dropping a column failed an open import

**Found by** the test of the import fixes. **How it showed.** Parts that `firth import` had not yet done failed with "no such column", though the manual allows both changes.

**Cause.** A worker matched the inputs' names against the schema of the moment, and a node checked its files against the newest.

**Fix.** The plan pins its schema's ID. If a name of that schema has changed, a worker writes for that schema, and says so in the report's `schema_id`. The node checks the files against it, and the commit judges them as it does parts that came before the change.
A part that does not fit it is tried with the current schema, since a user may rename a column to suit the files. A guard against names that pass to another column proved needless: nodes refuse that while an import is open.

**A fault of that fix.** The test of the clients widened one column and renamed another, and 52.520008 was rounded to the plan's `float`. Worker and node now take only the names from the earlier schema, with the types as they have been widened.

**Plans of 0.2.0** pin no schema. Their parts are tried with each earlier schema whose names still mean the same columns. After a drop they are still refused: nothing stored shows whether it came after the plan,
and if it came before, the values would be lost unasked. The same holds if an engine has removed the pinned schema.

**Tests.** `test_import_table_changes.py`, `CommitChecksTest.aPartForAnEarlierSchemaIsJudgedByIt`. **Cost.** An optional field in plans and reports, and one more request for a worker whose table has changed.
