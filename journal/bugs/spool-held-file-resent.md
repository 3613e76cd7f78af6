# A held spool file sent its acknowledged writes again

**Found by** the test of the spool's fixes, before 0.5.0. A spool flushed 100 writes, and one more was refused on a full disk. The table was dropped and made again, and `resend_refused` put all 101 into the new table, in both languages.

**Cause:** [the fix for a refusal on a full disk](spool-refusal-on-full-disk.md) read a held file from its start. We had taken those repeats for harmless duplicates, which they are only in the same table.

## Fix

The first fix kept the stretches between a file's held writes in memory. A later run still read the file from its start. We thought that the stretches could not be saved, as the disk is full just when they are known.

But overwriting takes no room. The header of a stretch's first record is now replaced by that of a *gap*, which every run skips. The map in memory is gone.

| Option | Verdict |
|---|---|
| Save the stretches in a file | Needs room |
| Copy the held writes to the end of the queue | Needs room, which reading them in place does not |
| Hold no files | One refusal on a full disk would again stop every later write |

**Cost:** each read of a record looks at the 16 bytes behind it. A gap is not synced until its file leaves the queue, so a power cut can bring acknowledged writes back, as it can for the cursor. A client of 0.4.0 takes a gap for damage.

**Tests:** `SpoolTest.onlyTheHeldEntriesOfAFileAreQueuedAgain` and `test_only_the_held_records_of_a_file_are_queued_again` failed before the first fix. `test_a_later_run_reads_only_the_held_records_of_a_file` and its twin in `SpoolTest` failed before the second.
