# The rest of a begun write overtook an outdated one

**Found by** the second test of the core, with no fault: 16 of 38,000 rows lay behind a later write of their Python writer, over 24 added columns.

**Cause:** write 1 was converted for the old [revision](../decisions/table-revisions.md) and got `conflict`, so its client was to convert it and send it again. Write 2 was as outdated, but one of its shares was in the table. So the node logged the rest of it, ahead of write 1.

**Fix:** once a stream has refused an outdated write, it finishes no begun one. It ends, and the client sends both again in order.
Committing a write's shares together makes a begun write rare, but an earlier release or its Java client can still leave one, so the stream keeps its own rule.

**Not chosen:** ending the stream at each `conflict`. Every dict that no longer fits would then cost a reconnection and a pause.

**Cost:** one reconnection, where a begun write follows an outdated one.

**Test:** `test_the_rest_of_a_begun_write_overtakes_no_outdated_one`.
