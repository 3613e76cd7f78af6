# Another robot's equal file was taken for a moved one

**Found by** the test of the fix for [moved files](import-moved-files.md), which caused it. `robot=r2/day.csv` had the bytes and the time of `robot=r1/day.csv`, and `--skip-changed` left it out.

**Cause:** a file's sample ignored its folders, although they give its rows values.

**Fix.** A table records such a file by its bytes, and also by its bytes and folders. If the job still finds a loaded file of the same size and time under other values, it asks only for the second record.
The first version failed its test, since the commit still refused the file for the first record. The commit now checks only the second. So it would not refuse the later of two racing imports, if a file was moved to other folder values between their plans. [Aliases](import-copies.md) closed that gap.
The second version doubled a renamed file in the same test, since it planned files with the shortened samples that it had asked by.

| Option | Verdict |
|---|---|
| Always include the folders | A move from `day=15/` to `archive/` would double the rows |
| Ask nothing if a twin is there | Once both are loaded, archiving either would double its rows |

**Cost:** one more entry in the record, and in a commit's memory, for each local file under such folders.

**Test:** `test_equal_files_under_other_folder_values_are_each_loaded_once`.

**That fix had two bugs,** which the test of the operator's tools found. It sought twins by size and time alone, so a moved file was doubled beside another of its size. And it sought them only among files that were known by name, so a twin was left out once the loaded file had been archived.
A twin must now have the same bytes as a file that the table knows under its present folder values, by any path. `test_a_twin_is_told_by_its_bytes_wherever_the_loaded_file_lies` shows both.

**Cannot be fixed:** if the first file is gone by then, the disk looks just as after a move, and the second counts as changed.
