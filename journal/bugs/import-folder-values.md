# A folder's value was overruled, garbled or refused

**Found by** the tests of bulk imports and of reports, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| A file under `depot=north/` had its own `depot`, null or different, which won in silence | The folder was skipped if the file had the column | Each row is compared with the folder, and a difference stops the import and names `--ignore-folder-columns` |
| A nightly job inferred a long from `day=31`, and refused `day=01` with no way to keep the column | A padded number is taken for a code | A month, week, day, hour or minute may be padded. Other refusals name `firth.inferred-columns`. |
| `n=M%FCller` was stored with a replacement character | Escapes were decoded leniently | They must be UTF-8 |

Letting the folder win, as Hive does, would change the file's values in silence instead. Refusing every file that has the column would refuse writers that keep it in both places.

**Cost:** Parquet that repeats a folder's column is converted row by row, and no longer copied.

**Tests:** `FolderValuesTest`, `test_a_parquet_file_must_agree_with_its_folder`.
