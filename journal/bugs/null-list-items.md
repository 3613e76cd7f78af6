# Null items of lists escaped flow control

**Found by** the test of the guards, on 0.2.0. Writes of 130 kB held 50 million null values each. About a hundred were acknowledged within 5 s, and took 37 s or more to be visible.

**Cause:** a share cost its bytes, or its rows times the table's columns. A null item is one bit, but a level in every column under it.

**Fix:** the owner counts the values in lists and maps whose items have more than two columns (`NestedValues`), and adds them to the cells. A bound from the bytes alone would overprice ordinary rows a hundredfold. A count sent with the share would have to be checked anyway.

**Cost:** one more pass over the rows of such tables, on the main loop.

**Test:** `ShareCostTest` and `NestedColumnsTest`.
