# Python's import refused a column's planned name after a rename

**Found by** a check of the import fixes. `write` failed with "no such column", though the manual lets columns be renamed while an import is open.

**Cause.** It matched names against the schema of the moment. The [fix for `firth import`](import-renamed-column.md) pins a schema in the command's own options, which a Python plan does not have.

**Fix.** On an unknown name, `write` loads the table's schemas and takes it for the one column that has ever had it, at any depth, as nodes do for writes. The files have the present names.

**Tests.** The last two of `test_import_table_changes.py`.

**Left.** A dropped column, and a name that two columns have had, are still refused: nothing stored shows what the table was at the plan. Pinning a schema in Python's plan would make a repeated `plan` differ from the first.
