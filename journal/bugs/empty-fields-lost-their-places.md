# A column that was added by hand swapped the cells of files without a header

**Found by** the check of the [importer's fixes](import-dropped-empty-columns.md), before any release had them.

**How it showed.** The first night's `1,,50` makes two columns, and a note says that the table may be altered to get the third. After `firth table alter --add`, the next night's `3,17,70` stored 17 in the last cell's column and 70 in the new one, and exited with 0.

**Cause.** Only a job put such a column in its field's place. Everyone else adds columns last, and a field with a column was forgotten.

| Option | Verdict |
|---|---|
| Read cells in the remembered order | A guess. The manual says that cells are in the table's order, so a file made after the change may be. |
| Refuse | Right, but `firth table alter` cannot move a column, so the note would lead to a dead end |
| **`firth table alter` adds the column in its place, and any other order is refused** | Taken |

While a column is out of place, the property keeps all its entries. Otherwise a field that followed it would be forgotten, and moving the one column would leave the other astray.

**Two more in the same record.** It named fields as they were first spelled, so a rename of the column before an empty field stopped files without a header. Names now go through the table's former names. And of `"pose": {"x": null, "y": null}` it kept only `pose`, so `y` was refused if `x` got values first. It now lists the members too.

**A token that only writes** cannot load the property. So it was refused a row that ends in a delimiter, and its cells swapped columns once an engine had added one out of place. The description that every writer gets now has the property, so `firth write` reads the columns and the empty fields at one moment. The first version went by that alone, and a review showed that a node of 0.6.0 would then have brought the swap back for every token. With such a node it still asks the catalog.

## Not fixed

**A token without `admin`** stops at an empty field's first text, which used to go into a string column. Nothing but a change of the schema can store it, and to allow that to the scope `import` is a decision about security. The error names the command that adds the column.

**Tests:** in `test_import_inference.py`, `test_an_empty_field_keeps_its_place_when_the_table_is_altered` and the two after it. In `test_secured_cluster.py`, the two for a token for writes, which failed before, and the one before them, which is expected to fail.
