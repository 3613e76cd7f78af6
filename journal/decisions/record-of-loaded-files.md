# A table remembers its files

**Problem.** `firth import T landing/*.csv` over three files, and later over five, gave 800 rows for 500. A load was claimed as a whole, by one digest, so any overlap short of equality passed.
Plans without a fingerprint were told apart by their counts, bounds and a hash of every value, which both missed repeats and refused honest nights.

**Needed.** A check by file, decided in the commit's swap, for a million files a night.

## Where the check is decided

| Option | Verdict |
|---|---|
| A conditional put for each file | A million puts a night, and a crash leaves claims that someone must judge and release. Not built. |
| Check at the plan only | Two racing imports both pass. Kept only to save work. |
| The head names an immutable record, and the swap requires the one that was checked | Chosen. The committer compares two keys, so streams do not wait for the check. The loser checks again. |

## The record's shape

These were weighed on paper, for a year of a million files a night. Only the last was built.

| Option | Verdict |
|---|---|
| Each import's list of names | Every check reads about 50 GB, and the list of imports grows without bound |
| A B-tree of names | Ideal for dated folders. It was my first plan, until I tried it on `robot/date/file`: each night then touches every leaf, and reads and writes them all. |
| Skip by modification time | Misses a log that has grown under its name, which is the dangerous case |
| Forget after some weeks | A weaker promise |
| Sorted runs of 16-byte hashes, with the range of their names | Chosen. A commit writes its own run, and merges only small ones. Dated folders skip old runs. Other names read them all: 5.8 GB after a year. |

A name's hash has 96 bits, since a false match would skip a file. With 64, that would be about 2 in 100,000 nights after a year.
The price of hashes is that a refusal names the file, but not the import that loaded it.

**Measured** with `measure/loaded_files.py`, once each, on three cores of a shared machine and a store with 50-200 ms. Each commit names 200,000 files.

| Names | First night | Later |
|---|---|---|
| By robot, then date | 2.4 to 2.9 s | 3.7 to 4.4 s in the tenth night |
| By date | 2.3 to 2.8 s | 2.2 to 2.6 s in the tenth night |

The first grows by about 0.15 s for each million, which would be a minute after a year. That was not run.

## How a plan names its files

A list of its own would have doubled the plan, and so halved the 200,000 files that one can hold. Nodes instead pick URIs out of `inputs`, by a documented rule.
[That was once rejected](../bugs/import-repeat-with-other-parts.md) as tying nodes to one planner. It has the gain that the plans of 0.3.0 already have this form, so their files can be recorded after the upgrade.
A million files in one plan needed [inputs in pages](a-million-input-files.md), which came later.

A plan that names no file counts as one, by its inputs and options. So the claims, the outlines and the hashes of values are gone. A nightly job whose inputs are only shard numbers must now say `append`.

## What it forgets

At first `--replace` simply emptied the record. A rollback of a bad night then brings the old rows back, and `--new-files` would have doubled them. Never forgetting is safe, but then a file whose rows were replaced cannot be loaded as new.
So 0.4.0 set replaced runs aside until the next rollback. Now the record is [built again after a rollback](../bugs/import-rolled-back-files.md).

## Wrong guesses

- I applied the new meaning of a silent `append` to every plan. The stores of 0.2.0 and 0.3.0 in `EarlierStoresTest` have an open import that then could not commit. A stored plan now keeps the meaning that it had.
- I took an open run of `--new-files` to be known by its places. A shell's glob that grows changes them, so a run is also known by its files.

**Tests.** `LoadedFilesTest`, `FileRecordsTest`, `test_import_nightly.py`, and `RacingLoadsStoriesTest`, whose 400 runs with 200 seeds passed. Without the comparison in the swap, 9 of its 16 usual runs fail.
With real processes, a table that 0.3.0 had loaded through a link refused its old files after the upgrade, and took the new one.
