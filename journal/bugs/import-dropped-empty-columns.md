# An import dropped an empty column, and others' values with it

**Found by** the test of files, in eleven ways. In three, committed values read as null: two imports raced to fill an empty column, or an engine appended beside one. In the others, numbers became text or a nightly job stopped for good, after a first night of `NA`, `{}`, `[]`, no header, a mended file, or whole numbers in the first 16 files.

**Cause.** [An earlier fix](import-empty-column-fixed-as-text.md) made a field without values a string, and later dropped it and added it with its type. Whoever had read the schema before went on writing to the dropped field's ID. And that second way to choose a type lacked checks that `AddedColumns` had.

| Option | Verdict |
|---|---|
| Refuse commits that bring values under a dropped ID | Keeps the drop, needs every engine's manifests read, and mends three of the eleven |
| Pin the empty names in the plan, for readers to skip | A pipe has no plan, and a token that only writes cannot load the table |
| **No column until there is a value** | One way to add a column, and no drop |

**Fix.** Readers leave out any field that has no column while it has no value, and refuse its first value. The property `firth.empty-fields` only permits `AddedColumns` to add such a field to a table that otherwise adds none. The search for values goes on through all files while it has seen only whole numbers. The files are tried out before the column is committed, since a type is for good. A nightly job whose file was mended plans again if its columns may depend on it. Workers whose plan names a column that was dropped and added by hand before the import opened use the new one.

**A near miss.** Without a header, cells are the table's columns in order. Leaving `fault` out of `id,fault,km` would have put the 17 of `3,17,` into `km`. So the property keeps each field's predecessor, and the column is added in that place. Positions as numbers were my first idea, but a drop makes them wrong in silence. If the predecessor is gone, or the token cannot load the table, a row wider than the table is refused.

**Tables of 0.6.0** keep their strings. Text loads. Other values stop the job, which names the two `firth table alter` commands.

**Left as decided.** A Parquet column of null doubles is a double, so later text for it is refused. The tester's script expected otherwise, and its copy leaves that case out. The script for a new field of only nulls writes a file and then imports its copy, which now [rightly stops](three-commands-knew-a-file-in-three-ways.md). Its write, which the field used to stop, passes.

**Two more scripts were changed in copies.** One had an engine append to the empty column, which no longer exists, so the engine now adds it first. The other sent the same two rows with `firth write` and then imported a copy, which [must now stop](three-commands-knew-a-file-in-three-ways.md), so it imports other rows.

**Cost.** A query that names the field fails until it has a value. `[]`, `{}`, `""` and `NA` in such a field read as null afterwards. Inputs with no value at all make no table. JSON with such a field takes the slower, respelling path.

**Two more in the same code.** `firth write` changed columns only after a refusal with the words "no such column", so it never widened one. And imports did not know former names, which plans now carry.

**Tests:** `test_import_inference.py` from `test_no_column_is_made_or_dropped_for_want_of_values` on, `test_both_commands_take_former_names_and_wider_types`, and the last cases of `InferenceTest.columns`.
