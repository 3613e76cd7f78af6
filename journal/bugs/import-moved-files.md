# `--new-files` loaded a moved file again

**Found by** reading the manual's own limits. A job that moves yesterday's logs into `landing/done/` doubled their rows on the next night, with exit 0.

**Cause:** a table remembered a file only by its path.

**Fix.** For a file on a disk, it also remembers its size, its time and a checksum of its first and last 4 KB. A new path with all three counts as changed: the job stops, and names `--skip-changed` and `--append`.
It stops, and does not skip, since an unchanged file may be copied with its time into each day's folder on purpose.

| Option | Verdict |
|---|---|
| Size and time alone | Logs of a fixed size that are closed at midnight share both |
| The inode | It changes across disks, is reused, and some mounts give many files one |
| An object's ETag | Two days' exports can rightly have the same bytes, and a move on a store keeps no time that would tell |

**Cost:** planning reads up to 8 KB of each new file on a disk. Each takes 16 more bytes in the table's record, and a commit of two million holds about 200 MB where it held 100. These figures are arithmetic.

**Test:** `test_a_moved_file_is_not_taken_for_new_but_its_lookalike_is`.

**Later:** this fix left [copies and streamed files](import-copies.md), and [rollbacks](import-rolled-back-files.md).
