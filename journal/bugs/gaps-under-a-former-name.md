# NaN in a pandas cell was refused under a column's former name

**Found by** the second test of the clients' fixes, before 0.5.0. An offline spool took a frame with `[1, NaN]` for a `list<long>`. The column was then renamed, and the write was set aside, though former names work.

**Cause:** whether NaN is a value or a gap depends on the column's type, which the client looked up by its present path alone. It took the unknown path for a column of doubles. A plain writer looks types up in the same way.

**Fix:** `types_by_path` also lists former names, at any depth.

**Cost:** one more path for each former name.

**Test:** `test_nan_in_a_cell_means_the_same_under_a_former_name`, through a spool and a plain writer.
