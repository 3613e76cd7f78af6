# Three commands knew a file in three ways

**Found by** the tests of files and of upgrades. All exited with 0.

| Case | Cause | Fix |
|---|---|---|
| A plain import doubled files that were written | It asked only by path | It asks `Repeats`, as `--new-files` does |
| `firth write` doubled a moved, touched, imported or shorter file | It had its own test, for growth alone | It asks `Repeats` too, and the node answers from the imports' record as well as from the notes |
| `firth write` doubled a file that got a hard link | The IDs came from the path that sorts first | It goes on under whichever path it was begun by |
| An export of over 128 KB loaded again under a new title | A long text was known only by its first bytes | It also asks for a mark of its first rows, which tables already have |
| A copy under an ignored `run=2/` loaded again | Every `name=value` folder was in each alias | Only folders that give values are. The old aliases are asked for and stored too. |
| A new day's link to a loaded file was left out | Any known path counted as loaded | The job stops. A symbolic link leaves an alias of its own folders. |
| A gzip log of 0.5.0 loaded again | That release sampled the stored bytes, and we asked only with the unpacked ones | Both are asked |
| A file without rows stopped the job | It had the alias of its bytes and time | It has none |

**Which mark.** The last mark within the start was my first choice. But a longer title, CRLF or UTF-16 moves the start's end across a power of two, and can make one form of a file short and the other long. So every text asks for its first mark after 32 KB of rows, and a long one for that after a quarter of its start.

**Equal files now stop `firth write`.** [The earlier fix](write-run-again-doubles-rows.md) let them pass for the sake of jobs that export the same reading twice. Nothing tells those from a touched file, so the job now says which it is, with `--again`. A run notes its first IDs before its aliases, so one that dies in between is not taken for a copy of itself. A plain import stops at copies among its own inputs for the same reason.

## Not fixed

- **Distinct texts that share their first tens of kilobytes still stop a job.** I worked out how to tell that they differ: a file leaves its length as a few digit aliases, and a new one compares its checksum at that length. But an export of all rows so far in which one old row was corrected differs in just that way, and would go from a stop to a doubled table. No rule on bytes separates the two. `RepeatsTest.longTextsThatDifferLateAreNoCopies` stays expected to fail.
- **An edited copy that differs within its first 32 KB, or an excerpt,** loads. To find it the table would need a hash of every row.

Copies of [files that earlier releases knew less well](copies-of-earlier-releases-files.md) and [commands that start at once](../decisions/one-claim-for-a-file.md) were dealt with later.

**Cost.** `firth write` stores up to about 30 notes for a text, where it stored 3, asks more questions first, and each reads the table's record of loaded files. More jobs need `--allow-copies` or `--again`.

**Tests:** `test_import_identity.py`, `test_a_file_is_written_once_unless_it_is_new_or_asked_for_again`, and in `RepeatsTest`: `anExportIsFoundUnderAnotherTitleAndInAnotherForm`, `onlyFoldersThatGiveValuesTellCopiesApart`, `aFileWithoutRowsLeavesNothing` and `aGzipLogOfTheLastReleaseIsFoundAfterItHasGrown`.
