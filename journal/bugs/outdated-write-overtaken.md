# A Python write overtook an outdated one

Found by the test of the fixes for changing tables, and by the audit. After a column was added, a writer's second write got the lower offset, in 12 of 12 writers.

The first write's dicts had been converted for the old [revision](../decisions/table-revisions.md), and got `conflict`, which lets a stream go on. The second was converted for the new one, or was Arrow data, and was taken. Then the client sent the first again.

Now a stream that has met an outdated batch ends when a schema message names any other revision. The node settles an outdated batch before it reads on, so nothing passes it. This also covers a misfit that stays at its old revision and fits again later.
The other option was for the client to wait for its answers whenever the revision differs. That would cost a writer that mixes dicts and frames a round trip at each switch, with no change of the table at all.

Only the Python client names a revision on such a stream. By reading, stock Flight and Java are turned back with `stale_revision`, which blocks their followers.

Cost: at most one more reconnection for each change of revision behind a misfit. Test: `test_nothing_overtakes_outdated_dicts`.

That missed one way: [the rest of a begun write](begun-write-overtook.md).
