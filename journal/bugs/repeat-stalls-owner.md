# A wide repeat after a change stalls its owners

Found by the test of the core. A repeat of 3,000 rows by 1,000 columns, after a column was added, got each owner fenced in turn. `Retries` searched each row from its start for each column, on the main loop, and each repeat compiled two schemas there.

It now walks each row once, by a plan that the table keeps for 32 pairs of schemas. The work is still on the loop, where it is of the order of logging the rows. Test: `RetriesByNameTest.wideRowsAreComparedInLinearTime`.
