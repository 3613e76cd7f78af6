# A Kafka consumer of large rows in many partitions got nothing

**Found by** the test of the clients, with no fault. A table had 64 rows of 20 MB in 32 buckets. In 100 s a consumer got none or one, and no error, while a node of 2 GB read 3 to 6 GB.

**Cause.** A first read reserves no memory, and gives at least one row. One from each partition filled the budget that encoding needs too. The pages were kept, expired, and were read again.

**Fix.** A page that is larger than was asked for is dropped if the connection's window is full. Its partition then takes its turn in the window, with that size reserved. The first version still let each finished read start another, as a partition at its last row does not count as behind. Its test showed that.

All 64 rows now came in 26 s, for 1.8 GB read. That is one run, on a busy machine.

**Test:** `CursorsTest.largeRowsOfManyPartitionsTakeTurnsInTheWindow`.
