# Bad rows and mended inputs amend an open import

**Problem.** One log that ended in half a line stopped a folder of 20. Once it was mended, the import was refused because the file had changed, and the finished parts were lost.
Nobody knows beforehand that a night will have a bad row, so either remedy must work after the plan.

| Option | Verdict |
|---|---|
| The limit on bad rows as a field of the plan | A plan never changes, so the job would have to start again. |
| A worker reads whichever version of a file it finds | Two workers could read two versions of one split file. |
| A new import adopts the old one's parts | Files, manifests and their clean-up all belong to one plan's nonce. |
| **One record beside the plan, changed by compare-and-swap** | Chosen. It costs one shared read for each attempt and commit. |

Only the last was built. An amendment and a report may race, so the check that counts is the commit's: each part's record has the checksum of the input that it read,
and its number of bad rows. A slow worker that wins a part from the former file makes the commit fail; it cannot mix versions. The table remembers the mended version.

Only the planner pins again, after it has seen that no file of a finished part has changed. The result is then that of a fresh import of the folder as it is now.
A file that is gone stays an error, since that is also what a lost file looks like.

**Bad rows** go through a node into the import's kept folder, named by attempt, so that only the winner's count, and they go with the table.
The CSV parser keeps no text. Instead of copying every record, a range that had bad rows is read again for their lines.
With a limit above 0, JSON gets a parser for each row, so that a torn line cannot swallow the next. That takes 116 MB of JSON Lines from 3.4 to 3.9 s of CPU to 6.2 to 6.5 s (three runs each). The second read has not been measured.

**Wrong turns.**
- The first mapping of ranges gave a file's growth to every range that ended at its old end. After a file had shrunk, several did, and a second mend would have doubled rows. Found by reading; `PinnedFilesTest` shrinks first.
- `readsOfLargeInputsAreRefusedOnceTheyFillTheirRoom` needed four reads to overlap by chance, and the amendment's read spread them out. Its store's reads are now slow. What it asserts is unchanged.

Tests: `BadRowsTest`, `AmendingTest`, `tests/test_import_bad_rows.py`.
