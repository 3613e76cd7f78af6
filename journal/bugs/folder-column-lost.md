# A column in a folder's name was lost, unless the first file lacked it

Found by the test of bulk imports. With an older whole file beside `depot=north/`, the import exited 0 with null depots. Only the first file was checked, and against the first input's path.

`FolderColumns` checks every file below such a folder, against the input that holds it, for `firth write` too. One file for each folder would be cheaper, but a folder can hold both kinds.
Test: `test_a_column_in_the_name_of_any_folder`. Cost: the planner reads the footer or first megabyte of each such file, 32 at a time. Other layouts pay nothing.
