# The status page and the age of invisible writes said untrue things

**Found by** the tests of the status page, in a browser, and of the operator's tools, on 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| The age of invisible writes fell to 0 after 30 s without the store | It belonged to an incarnation | The process keeps it until the roster lacks that incarnation |
| A lag of 30 s, for rows that were visible in 7 | A node that had been taken over still counted its buckets | They are left out once another node has seen it go. A node that is not ready adds nothing to the charts. |
| "2 of 4" nodes, of three | A node was missing from its own roster, so it also counted as failed | No listed node counts as failed |
| An alarm about the store after a pause | The pause counted as a wait | The wait counts from the node's waking |
| A table's refusals were hidden by those of 25 others | The list was cut before the filter | The filter comes first, and the tables on show keep theirs |
| Cut lists of refusals, lagging tables and imports looked whole | Nothing said so | Each says so |
| Counts fell when a node died | Each node keeps its own, in memory | The page says what they cover |
| "0 missing" | It was the part's number | "Part 0 is missing" |
| An import's bad rows were not shown | The list had no count | It has `bad_rows` |

The first fix of the age read it when the node rejoined, and got 0, since the tables had closed by then. It is now the first thing that an incarnation's end does.

**Cost:** a chart has a gap while an owner drains or lacks the store. Listing a committed import takes two more reads, and its parts' records if it was allowed bad rows. A node that hears from nobody keeps counting its rows, though another may have committed them.

**Not changed:** a drop during a move is listed as a handoff, and a new import is "running" for 30 s without a worker. A node that is restarted does not know how old the rows are that it inherits.

**Tests:** `InvisibleWritesStoriesTest`, and five in `test_status_page.py`. None covers the alarm after a pause, or the gap in the chart.
