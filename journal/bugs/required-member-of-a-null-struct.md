# PyIceberg's filters saw values in null structs of an imported file

**Found by** the test of the operator's tools, on 0.4.0. `box.width is null` gave 0 of 2 rows after `firth import`, and both after `firth write` of the same file.

**Cause:** the input declared the member required, and the import kept that although the table's is optional. pyarrow makes up a value for such a member where its struct is null.

**Fix:** such a leaf is converted to an optional one, with one more definition level for its values. An erasure's copies follow the same rule.

**Cost:** those chunks are converted, where they were copied. It was not measured apart from [other conversions](../decisions/statistics-from-pages.md).

**Workers' files** had the same fault. They are valid Parquet, but a node cannot change them, so it refuses one that requires such a member where the table does not. That breaks workers which did so, until they write the schema of the import's status.

**No fix** is possible where the table's own member is required. PyIceberg then decides `is null` from the schema, before it reads any file.

**Tests:** `StandardFileTest.aRequiredMemberOfAnOptionalStructBecomesOptional` and `test_a_required_member_of_a_null_struct_is_null_in_a_workers_file`.
