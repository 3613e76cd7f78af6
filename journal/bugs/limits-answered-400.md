# Some limits were answered with 400, where the reference says 413

The test of the guards found it with a write ID of 257 bytes. The same held for the IDs of a `written` question, a write's partitions, a partition value and a write's cells.

Each check had chosen its own code. All now give `too_large`, on nodes and in both clients.
The limits on partitions and cells depend on the table's definition, and only `invalid` had made a node look the table up again, or ask whether the write is a repeat. `ErrorCode.isMisfit` now covers both codes.

Cost: a program that looked for `invalid` in those cases sees another final code. Rows that are too large once encoded wait for one read of the head before they are refused.

Tests: `PastALimitTest`, `WriteLimitsTest`, `test_partitions.py`. `ChangedTableTest` holds the repeats.
