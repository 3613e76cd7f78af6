# `BulkImport.write` refused a null struct with a required member

**Found by** the second test of the clients, in [the Spark example](imports-of-nested-nulls.md).

**Cause.** Arrow lets a null struct hide a null in a required member. pyarrow's cast and its Parquet writer both refuse that.

**Fix.** Rows are cast to the type with everything optional. The client then checks required members itself, and drops their validity bitmaps, whose nulls all lie under null structs.

**Test.** `test_python_takes_a_null_in_a_required_member_only_under_a_null_struct`, for five types of member, also within a list.
