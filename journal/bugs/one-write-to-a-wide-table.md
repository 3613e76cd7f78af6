# One small write to a very wide table ended its owner

**Found** while [trying the largest inputs](../runs/largest-inputs.md). 2,000 rows of two values, 34 kB of JSON, to a table of 30,000 columns were acknowledged. Their flush then ran a node of 1200m out of memory.

**Causes.** Each column of a file began with room for 1,024 values, 276 MB in all. Each column with any value also kept a dictionary's 6 kB of tables until the file ended, and as many flushes were encoded at once as there were threads.

**Fix.** The columns share their first room however many they are. A dictionary's table goes after the last page, and those kept from page to page have 32 MB in a flush; past that a column goes on plain.
A node encodes 40,000 columns at a time, or one wider flush.

**Test.** `WideFilesTest`. The turns have none. On a node of 1200m, 7,020 rows to each of four such tables at once then held, 20 of them full.

**Cost.** Buffers of tables with over 256 columns grow a few more times. Flushes of very wide tables wait for each other. A flush with millions of distinct values may be a little larger. None of that was measured.
