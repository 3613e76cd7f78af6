# An import can replace rows

**Problem.** To load tonight's table under yesterday's name, one had to drop it. Readers got 404 for the whole import.

| Option | Verdict |
|---|---|
| Build a new table and swap the name | The UUID changes, history is lost, and it does nothing for partitions |
| Leave the old manifests out of the next list | Costs nothing for the whole table. But engines validate their commits, and read changelogs, by entries that are marked deleted. |
| An `overwrite` whose manifests mark the old files deleted, written off the commit path | Chosen |

The swap requires that the old manifests are still there, and that no import and no engine has committed since they were chosen. Presence alone is not enough: two replaces of an empty table would both commit.
Without the count of imports, four cases of `ReplacingTest` fail. The 16 usual runs of `RacingLoadsStoriesTest` do not notice, since their plans all name files and the record's own check serialises them.

Streamed rows that arrive meanwhile stay, as if they had followed the import. Their commits merge small manifests every few seconds, so a second try keeps what the first has read and written.
On two nodes and a store with 50-200 ms, ten replaces in a row of the very partition that a stream was filling committed in 1.4 to 2.0 s each, and the rows left were a gapless tail of the stream.
Replacing 20,000 files of ten columns, in 100 parts, took 1.2 s to commit on a store with 5-20 ms. Each figure is of one run, and larger tables were not tried.

## Streamed rows

| Option | Verdict |
|---|---|
| Refuse all streaming tables | Rules out a backfill of old partitions |
| Replace only the imported rows | Compaction mixes both kinds in one file, which would have to be written again |
| Refuse if a file to be removed has a value in `_offset`, unless the commit says to discard | Chosen. The manifest's null count tells, and a file without one counts as streamed. |

Without that check, 4 of the 16 simulated runs lose rows. The consent is given at the commit, so a refusal wastes no work.

## Other refusals

- A token with only `import` could so far only add, so replacing also needs `admin`.
- An export that failed and left only headers would empty the table. That needs `expected_rows` 0.
- Iceberg's own replacing of partitions goes by one spec. Files under another would keep rows of the same day beside the new ones, so they stop the commit.
