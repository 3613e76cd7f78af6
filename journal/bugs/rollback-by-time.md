# A rollback by time took an older version

**Seen** on 0.3.0, with Spark's `rollback_to_timestamp` on a table that took imports: once the wanted version had been thinned out, the table was left with fewer rows than it had at that time, and no error.

**Cause.** The engine walks the ancestors, picks the last one before the time, and commits only its ID. The gap entries in the snapshot log, which make a query by time fail, are not consulted.

| Option | Verdict |
|---|---|
| Never thin a table without streams | A sink that commits every ten seconds leaves 43,000 snapshots in five days, and the smallest node refuses commits at about 8,000. It also does nothing for gaps that earlier releases made, or for those behind an old tag. |
| Past a count, expire everything older behind a root | A root takes an idle sink's last commit off the branch, and the sink then writes its rows again |
| Date a joined snapshot by the first version that it stands for, and refuse rollbacks to it | A stream from a time in the gap would then skip the join and lose rows |
| An empty marker snapshot at the start of each gap | Right, but a fourth kind of synthetic snapshot, and no help for gaps that exist |
| **Keep 2,000 versions, and refuse a rollback to the last snapshot before a gap** | Chosen |

The first part makes rollbacks work on any table that gets under 400 versions a day. The second makes the rest an error, also on tables that were thinned before the upgrade.
The refusal would have hit the hourly versions and the tags, which are the snapshots that people roll back to by ID. So a table without streams also keeps the version directly after each of them, and that one takes the refusal.

A tag overrides the refusal, since otherwise some retained snapshots could never be rolled back to. So a tag that was made before the upgrade, or on the last snapshot before an existing gap, still takes a rollback by time that falls into that gap.

A table that starts to take streams is thinned to 200 from then on, in the usual chunks. One cannot stop taking them.

The other half of the finding stays: a stream from a time in a gap begins at the joined append, and gets the rows from both sides of that time. It is now a term of R4, and its test asserts that no later row is missed or doubled.

With default settings and Spark, a table of 399 imports was then rolled back to just after its tenth, and had 10 rows.

**Tests:** `TimeTravelTest`.
