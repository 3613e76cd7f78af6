# A spool that had filled its disk never drained

**Found by** the test of clients under faults, on 0.4.0. A new spool filled a disk of 3 MB while offline. Back online, 1,934 of 10,652 rows arrived in Python and 387 of 11,300 in Java, and every call said "No space left on device".

**Cause:** the file `cursor` was created empty, so removing the first sent write needed a new block. Beside it lay a second fault: a segment was deleted only once it had reached its size, which on a full disk it never does.

## Fix

Draining needs no room. The cursor only spares duplicates, so a failure to save it is ignored, and it is cleared by truncation. A segment whose append fails is sealed, and so is deleted once it has been sent.

Giving the cursor its block when the spool opens was the first idea. It does nothing for a spool that 0.4.0 has already left on a full disk, and it fails on file systems that copy on write.

**Cost:** while the cursor cannot be saved, a restart sends up to 4 MiB again, as duplicates.

**Tests:** in `test_spool_files.py`, `test_a_disk_with_no_room_for_the_cursor_is_emptied` and `test_a_file_that_a_full_disk_has_ended_is_deleted_once_it_is_sent`, which both failed before.
Java has only `SpoolTest.aCursorThatCannotBeSavedStaysBehindAndFailsNothing`, of a class that is new. Its sealing has no test, since the Java tests cannot fill a disk.
