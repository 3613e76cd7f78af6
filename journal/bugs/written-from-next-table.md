# An old writer's `written` answered from the next table of its name

**Found by** the test of clients and connectors, on 0.4.0. After a drop and a new table, both clients said false for their own acknowledged write, and true for another's.

**Cause:** `/written` names the table only by its name.

**Fix:** after the answers, the clients look the table up, which fails with `stale_table` if it is another. A table that has the name both before and after had it in between. A `tableUuid` on the call would save a request, but needs the nodes to change too.

**Cost:** one more request for each call of `written`.

The case that first showed it asked [by IDs alone](written-by-ids-alone.md), so it was run again with the rows. The cases that share its Java program needed that change too.

**Tests:** `LongLivedClientTest.aWriterIsNotToldWhatTheNextTableOfItsNameHas`, and its twin in `test_python_written.py`.
