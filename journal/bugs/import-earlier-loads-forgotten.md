# `--new-files` loaded again what earlier releases had loaded

**Found by** the test of upgrades, on 0.4.0, in two ways. Files that 0.3.0 had loaded through a link were new under their real paths. And the files of a retry were forgotten if the first try was aborted after it.
That the files of 0.2.0 and earlier were not remembered was known.

**Cause:** the table's first record was built from the claims of 0.3.0, which name the first import to try and not the one that committed. The plans of those releases have paths only as they were given.

**Fix.** The record is built from the outcomes of all imports, which every release stores and none deletes. The code for claims is gone.
For a file on a disk, the record also gets its size and time. A file under another name with the same size and time counts as changed, which stops the job until the user decides.
The first version also stopped at a new file that had been written in the same millisecond as a loaded one of its size, which the rerun of the original case showed. So a loaded file that the job still finds under its own name now accounts for its size and time.

| Option | Verdict |
|---|---|
| Follow the old paths' links now | A link such as `latest` has moved since |
| Skip a file with the same size and time | Two robots' logs can have both, and one would be lost in silence |

**Cost:** a table that has had imports, but has no record yet, reads every outcome on the store once. A job that meets such doubtful files needs `--skip-changed`.

**Tests:** three in `LoadedFilesTest`, for a retry, a link, and a store without claims.

**Not covered:** a table into which 0.4.0 has imported files keeps the record that 0.4.0 built.
