# A head or a bucket record that went back unseen

**Found** by reading, in the work on [damage](evidence-of-damage.md), and then shown by tests that were expected to fail.

- A head that had lost an engine's commit or an import was served, and built on, by any process that had not seen the later one.
- A bucket whose record was lost before its first commit, or went back just after a move, got a second owner in the same epoch.
- A head that went back to the middle of a doubling was doubled again.

**Cause.** Nothing else on the store showed that the record had been further.

**Fix.** One mechanism for all three: `Marks`. A second small object says what the record's counter has reached. It is raised after the record and before anyone is answered, so it is never ahead of the truth.
A reader that finds the record behind its mark reads the record again, since it may have moved between the two reads, and then fails.
A mark that is lost or corrupt proves nothing and stops nothing.

| Option | Verdict |
|---|---|
| A mark for every swap of a head | One more put for each tick of each table. Flushes leave bucket records and logs as evidence already. |
| A key for each value, found by a list | One trip, but a list on the stand-in fails while any of its processes is down |
| A plain put | A late one lowers the mark |
| The committer raises it | Its next commit would wait, and a sender that finds its change in the head would skip it |

We had turned such evidence down because a backup that is copied over a store that was not emptied then stops its tables. It now does, and names the heads.
The manual has always said to empty the prefix, and no node can tell that copy from a loss.

**Tests.** `MarkStoriesTest`, `DamagedHeadTest.aHeadThatHasLostOnlyAnEnginesCommitIsNotServed`.
Four older tests set a head back to show other evidence, or a restore. They now delete the marks too, as on a store of 0.2.0.

**Costs.** One more read beside each read of a head, with no more trips. One more trip for a create, a drop, a doubling, an engine's commit and an import's open or close.
A read and a put for each adoption, which may add a trip to a handoff, and a read before a bucket is assigned. One new kind of object. None of this was measured on real processes.

**Left.** Streamed rows [got their mark later](../bugs/head-lost-streamed-rows.md).
A mark that is lost together with its record proves nothing.
