# One table's refused records made every node rejoin

**Found by** the test of whole writes. The store refused one table's `rounds/` keys for 45 s, and all three nodes dropped their state.

**Cause.** An owner that could not learn a round's outcome ended its incarnation, though its heir needs the same record. Four more things took it that a vote ends soon:

| What | Now |
|---|---|
| The sequencer's stuck put, and the held flush, counted against their nodes' health | The trial put and the witness, which excuse a table's data files, do so for its records and their marks. A round that is 4 s old makes its table stuck. |
| Later shares were held in the node's buffer without limit | Such a table takes no writes |
| No checkpoint passed the vote's slot, so the log grew until it stopped all tables | The holdings keep that one slot, as they do a late table's |
| A move of several tables waited for all their votes | Each vote holds up only its own table |

The slot is chosen when the checkpoint takes the IDs, and not when it is written. A vote that ends in between has IDs that are only in that slot.

A node that alone cannot write the record still gives way, since its witness can.

**Tests.** `RoundRecordStoriesTest` refuses all requests, only puts, or only the marks. It also kills and drains an owner meanwhile, and requires that the logs are trimmed.

**Cost.** The table's writes of one key are refused too, and its last acknowledged rows are not visible until the store relents. A drain does not end before that. A node that dies during a trial can leave 16 KiB under `rounds/`.

`Rounds` also kept a reporter and a sequencer for every table that had been dropped. They now go when the table is closed (`RoundsTest`). `Ingest` still keeps a small entry for each.
