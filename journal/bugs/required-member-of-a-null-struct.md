# PyIceberg's filters saw values in null structs of an imported file

**Found by** the test of the operator's tools, on 0.4.0. `box.width is null` gave 0 of 2 rows after `firth import`, and both after `firth write` of the same file.

**Cause:** the input declared the member required, and the import kept that although the table's is optional. pyarrow makes up a value for such a member where its struct is null.

**Fix:** such a leaf is converted to an optional one, with one more definition level for its values. An erasure's copies follow the same rule.

**Cost:** those chunks are converted, where they were copied. It was not measured apart from [other conversions](../decisions/statistics-from-pages.md).

**Still open:** a node takes such files from users' own workers. They are valid Parquet, and refusing them would break workers that follow the manual.
The reader's fault also remains where the table's own member is required.

**Tests:** `StandardFileTest.aRequiredMemberOfAnOptionalStructBecomesOptional`. In `test_import_pages.py`, the case of a worker's file is expected to fail.
