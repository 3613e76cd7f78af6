# `--new-files` loaded copies, moved objects and files that had been streamed

**Found by** reading the manual's own limits. Each doubled its rows, with exit 0. So did two racing imports, if a file moved to another `name=value` folder between their plans.

**Cause:** a table knew such files only by their paths. [An earlier fix](import-moved-files.md) judged that nothing could be done, since a copy cannot be told from a new export of equal rows. That is true, but it is no reason to guess.

**Fix.** A file that looks like a copy stops the job, which names `--allow-copies`. No option skips it, so a new file is never lost. Two common kinds of equal file pass: those without rows, and those whose folders give other values.
The planner gives each file *aliases*, and nodes no longer know what they mean. It marks those that the table lacked, and the commit checks just these again, which closes the race.
`firth write` notes its files' aliases before it sends any row. Since a note only stops a job, it does no harm if the write then fails.

| Option | Verdict |
|---|---|
| Let `--skip-changed` skip copies | Jobs give it every night, so it would silently drop a new export |
| An object's ETag, which costs no read | Built first, and failed its test: pyarrow uploads in parts, and a move then changes the ETag |
| A digest of the whole file | The planner would read 25 TB on one machine |
| Put `firth write`'s files in the table's record | Every such command would swap the head, and could starve an import's commit |
| Keep the samples' CRC32C | A million files of one size a night would match a year's by chance, some 85,000 times |

**Cost,** by arithmetic: planning makes up to two reads of each new object, which at 50 ms is under three minutes for 100,000. A source that repeats a file, or changes only the middle of one, needs the option. The record has up to five entries for a file, where 0.4.0 had one, and a commit of two million local files under column folders holds about 600 MB. Dated folders no longer spare a job the reading of old runs, unless it allows copies. `firth write` makes one or two more puts for each file, whose objects stay until the table is purged.

**Tests:** in `test_import_nightly.py`, `test_a_file_whose_rows_the_table_has_is_not_loaded_again` and the two after it. The first was expected to fail before, and then asked for a silent skip.

## Copies that arrive for one run

The first fix compared new files only with what the table had. So `a.csv` and `a (1).csv` stopped the job if a night lay between them, and otherwise doubled their rows.

**Fix.** The planner also compares the new files with each other, by the same rule, and names a pair. That takes no further read, unless two look alike. An import without `--new-files` still loads every file that it is given, as it promises.

**Test:** `test_copies_that_arrive_for_one_run_stop_it_too`, which fails without the fix.

## A log that grew, and was then rotated

The second test of the operator's tools suspected this, and it reproduced. A loaded `app.csv` got another line and became `app-1.csv`. It had a new name, size and end, so its old rows were loaded again.

**Fix.** A file on a disk has one more alias: its device, its inode and the time when that was made. A match stops the job, as for a copy. [An earlier fix](import-moved-files.md) rejected the inode since it is used again, which the time settles.

| Option | Verdict |
|---|---|
| Compare only the first 4 KB | A header of that length would stop every night, and a shorter file would not be known |
| Compare the new file's start with the loaded file | The record holds only hashes, so the planner does not know that file's length |

**Cost:** one more `stat`, and 16 more bytes in the record, for each file on a disk.

A log that was copied, and so has another inode, has [an entry of its own](log-rotated-by-a-copy.md).

**Test:** `test_a_log_that_grew_and_was_rotated_is_not_loaded_whole_again`, which fails without the fix.
