# A robot that trusted `written(key, ids)` lost rows

**Found by** the reproductions before 0.4.0. A robot whose counter had gone back skipped the writes whose IDs were used, and lost 10 of 20 rows. 0.4.0 had a form that compares rows, and kept this one beside it with a warning.

**Cause:** an ID alone cannot say whose rows it was used for, so no answer to that call is safe.

**Fix:** the call is gone from both clients. Java programs that use it no longer compile, and Python raises a `TypeError` that says to give the rows. Renaming it would have kept the trap.
The HTTP call `/written` stays, since the clients use it to choose which rows to compare, and its description says to compare them.

**Cost:** callers must keep the rows, and those under used IDs are sent. Tests that ask which bucket knows an ID use the clients' inner call.

**Tests:** `test_ids_alone_get_no_answer`, `test_written_compares_rows_and_writes_nothing`.
