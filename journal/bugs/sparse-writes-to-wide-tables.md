# Sparse writes to a wide table keep other tables waiting

**Open. Found by** the test of floods. For 9 s, 120 connections posted 10,000 rows of one field (90 KB) to a table of 20,000 columns. Another table's writes waited 28 and 31 s, against 9 s with six columns. The cores were 93 to 96% busy. 0.4.0 has the fault too.

**Likely cause:** `Intake.convert` converts any body of up to 256 KB on the I/O thread, but the work grows with rows times columns. In the test below, a body of 60 KB becomes 1 MB of rows on that thread. No profile has shown how much of the wait this explains.

**No fix was tried.** Weighing a body by its table's width would move these writes to the pool. It would also move ordinary writes to wide tables there, where a stream waits out a nap after each, and other tables' large writes would queue behind the flood. That needs measuring.

**Test:** `BackpressureTest.aSmallBodyOfManyWideRowsIsConvertedOffTheIoThread`, which is expected to fail.
