# When the store failed one table's files, all tables stalled and every node left

**Found by** the test of the guards, on 0.2.0. A relay answered 500 to the puts of one table's Parquet files. Another table's writes waited for over 20 s, and after 30 s all three nodes dropped their state. With 403 they did so at once.

## Cause

A node took every failing put for its own fault. A flush frees its rows once they are encoded, so a failed upload could only end the incarnation. Until then it stayed in the queue of flushes, whose delay closes the window of all tables.
Overdue puts also made the node an unfit witness, and made an heir give way in its turn.

## Fix

`UnwritableTables` finds out whose fault it is, by an empty trial put from this node and then from a witness. If both fail the table is stuck: it gets 503, its flushes leave the windows, its puts are excused, and rescues of it fail at once.
A failed flush is written again from the log (`Rewrite`), by the code with which a helper writes a hot table's. The incarnation ends only if the witness can write where this node cannot.

| Option | Verdict |
|---|---|
| Set a flush aside once its table is late | Others wait 6.5 s, and a node on a slow link would take on more |
| Do so only if another table's flush has overtaken it | Says nothing on a node with one table, or on an heir |
| Keep the rows in memory and put again | A few stuck tables would fill the buffer |
| Register it as damage | A drop gives up the rows of a damaged table, and these are sound |

The review first had a timer of its own. That shifted the seed of `IdleClusterTest`, which has no tables, and a starting node was frozen after the throttled store had refused nine of its heartbeats in a row.
The review now runs with the backlog's, and the test passes again. That a throttled store can get a live node frozen is not fixed by this.

**Cost:** a put and a delete for a table whose put is 0.4 s overdue, at most eight at a time. If the store is so slow that both trials take over 0.6 s, the table gets 503 until one lands.

A flush of many files also gives its upload slots back, and is written again as a whole.

**Tests:** `StuckTableStoriesTest.noNodeLeavesWhenTheStoreTakesItsFilesFromNone` and `UploadSlotsTest` fail without the fix. Two more stories guard against overdoing it.
