# Python's spool forgot damage in a held file

**Found by** the test of the spool's fixes, before 0.5.0. A file's last write was damaged while the disk was full. Room came back, and the robot wrote once more and was killed. The next run deleted the damaged bytes, and its `flush` passed.

**Cause:** a new file took the index slot of the [held file](spool-refusal-on-full-disk.md), since only the queue's slots counted as used. Without its confirmed length, the damage passed for an unfinished write. Java did not have the fault.

**Fix:** held files' slots count as used. It costs nothing.

**Test:** `test_a_held_file_stays_in_the_index_when_another_is_made`, which failed before.
