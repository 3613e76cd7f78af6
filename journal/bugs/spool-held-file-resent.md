# A held spool file sent its acknowledged writes again

**Found by** the test of the spool's fixes, before 0.5.0. A spool flushed 100 writes, and one more was refused on a full disk. The table was dropped and made again, and `resend_refused` put all 101 into the new table, in both languages.

**Cause:** [the fix for a refusal on a full disk](spool-refusal-on-full-disk.md) read a held file from its start. We had taken those repeats for harmless duplicates, which they are only in the same table.

## Fix, in part

A held file remembers the stretches between its held writes, and `resend_refused` skips them.

| Option | Verdict |
|---|---|
| Save the stretches | The disk is full just when they are known |
| Copy the held writes to the end of the queue | Needs room, which reading them in place does not |
| Hold no files | One refusal on a full disk would again stop every later write |

**Cost:** two numbers in memory for each run of held writes.

**Still open:** a later run reads the file from its start. If the table was replaced meanwhile, the new one gets the old one's rows.

**Tests:** `SpoolTest.onlyTheHeldEntriesOfAFileAreQueuedAgain` and `test_only_the_held_records_of_a_file_are_queued_again` failed before. `test_a_later_run_reads_only_the_held_records_of_a_file` and its twin in `SpoolTest` are expected to fail.
