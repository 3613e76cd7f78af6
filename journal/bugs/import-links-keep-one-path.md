# A link hid a folder's column, or made a loaded file new

**Found by** the tests of bulk imports and of retries, on 0.4.0. With a link `current` to `date=2024-01-16`, that day's rows got a null date. A new hard link whose name sorted first made `--new-files` load its file again.

**Cause:** the search kept only the first path of each file.

**Fix.** It keeps them all. A file is read by the path that gives the most columns a value, and is refused if another path gives one a different value. It counts as loaded if the table has had any of its paths.
The other paths are not stored in the plan, so its format is unchanged.

Taking columns from the path that links resolve to was rejected: a link to a mount such as `/mnt/volume=3` would add a column to every import.

**Cost:** one more name to look up for each link.

**Tests:** `FolderValuesTest`, `test_a_new_link_to_a_loaded_file_adds_nothing`.
