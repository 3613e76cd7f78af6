# A sound copy of a damaged spool file was not read again

**Found by** the test of clients under faults, on 0.4.0. A run passed a damaged write and ended before the end of its file. A copy was put back, as the error advises. The next `flush` succeeded with 8,999 of 9,000 rows.

**Cause:** the cursor held for any file of that name, and stood past the damage.

## Fix

Before the cursor passes damage, the checksum of the whole segment is saved in the file `damaged`. If the segment has another when the spool opens, it is read from its start.

| Option | Verdict |
|---|---|
| Leave the cursor before the damage | A robot whose runs are too short for one segment would never get past it |
| Look at the `.damaged` files in `refused/` | Whoever puts a copy back is likely to delete them |
| Compare the files' times | A robot cannot trust its clock |

**Cost:** one read of up to 4 MiB for each damaged stretch. Writes of that segment that had been refused are tried again. A cursor that 0.4.0 moved past damage still holds.

## The report outlived the damage

The case that first showed it expected the next `flush` to succeed. That [reported the damage](spool-restart-hid-losses.md) which the killed run had left unreported, and at first we gave the case a second `flush`. But the report was wrong: nothing was lost any more, and it advised a step that had been taken.

Unreported damage is now saved apart for each segment, with the segment's length. It is dropped when the spool opens and finds that many bytes of intact records there. Other failures, and damage that a shorter copy leaves, are still reported.

**Tests:** `SpoolTest.aFileIsReadAgainOnlyIfDamageThatWasPassedIsMended` and `anEarlierRunsFailuresAreDroppedOnlyIfACopyHasMendedThemAll`, and their twins in `test_spool_files.py`.
