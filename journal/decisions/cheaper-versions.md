# A cheaper version: counts, and a design that is not built

## The counts

A small table's version is six puts if it is polled, and five if not: data file, manifest, list, metadata file, head and the head's mark. [An earlier entry](puts-of-a-quiet-table.md) says what needs each.
The scenario `peak` has 300 tables on 70 nodes, and makes 1,551 puts a second:

| Puts | Each second |
|---|---|
| Manifests, lists and metadata files | 482 |
| Log segments | 317 |
| Data files | 243 |
| Marks | 160 |
| Heartbeats | 158 |
| Heads | 152 |
| The rest | 39 |

So a commit costs 5.2 puts beside its data files, and commits are 51% of all puts. Iceberg needs four objects for a version that a stock reader opens. Only the mark is Firth's own.

## The options, by arithmetic

The figures are for 3,000 tables that make 830 versions a second.

| Step | All polled | None polled | What it takes |
|---|---|---|---|
| Today | 5,100 | 4,300 | |
| 1. The metadata file is the mark | 4,300 | 4,300 | A new name for that file, and a rule for the collector |
| 2. One mark for all of a committer's tables | 5,100; with step 1, 4,300 | 3,500 | A shared object, and folding it when its node retires |
| 3. [The head lists new files](cheap-commits.md#the-head-that-lists-files), with steps 1 and 2 | 4,300 | 1,850 | A load becomes a commit |
| 4. A table chooses a version every 15 s | 1,300 | 1,100 | Longer logs, and lateness that is measured for each table |

**No step that keeps the 10 s brings polled tables under 3,500 puts.** Five puts for each of 830 versions are 4,150. Step 1 is for polled tables, and steps 2 and 3 for fleets whose tables are mostly unread.

## Step 1 in detail

1. A watched table's metadata file is named by the head's counter alone, and is put *after* the swap, in place of the mark. Only the winner of that swap, or a load of that head, writes it, and both write the same bytes.
2. A reader of head N looks for file N + 1 beside the mark. If it exists, the head is read again, and must then have moved. Loads already wait for the mark, so this adds no trip to them.
3. A head that has gone back by several versions still finds N + 1 only while that file is kept. So the mark is raised with every checkpoint, and the collector deletes no such file above the mark.
4. A fence moves the counter by more than one, and so raises the mark itself.

## Step 2 in detail

1. A committer keeps `at-least/committers/<incarnation>/<shard>`, which maps tables to counters. A table's hash picks one of 16 shards. Only that incarnation writes it, with one put in flight for each shard and at most one in 1.8 s. So a node makes at most nine such puts a second, and with fewer than 16 busy tables it should keep to their own marks.
2. A head says whether its committer marks it there. A reader holds the head to that entry *and* to the table's own mark. A head that has gone back names the committer of its time, whose entry is ahead of it.
3. A swap that names another committer raises the table's own mark, as does every change that a client asked for. So a head from before the change of committer is caught as it is today.
4. A load that finds both behind the head raises the table's own mark, as today. **That is the weak point:** with a put only every 1.8 s, most loads of a polled table would do so, and save nothing. A shorter gap saves less. So it pays only for unpolled tables.
5. Owners keep a version's segments until the entry covers it, which `UnmarkedRows` does already.
6. The shards are never deleted while a head names their incarnation. The table's node for upkeep raises the own mark of an idle table whose committer has retired.

Both steps belong to a new feature level, since an earlier release would look at neither the file nor the shards. The stories of heads that go back (`MarkStoriesTest`, `UnseenDamageStoriesTest`) must pass unchanged, and each step's rules 2 and 3 need a safeguard.

## Why it is not built

A [later look](waiting-for-versions.md#the-aims-for-puts-are-missed) found a hole in step 1.

It changes a guard against losing rows, and there was no time left to run the stories of damage over it. Nothing in this entry but the first table was measured.
