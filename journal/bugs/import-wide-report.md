# One report of many wide files ended a node

**Found by** the test of the operator's tools: 3,000 files of 500 columns, on a heap of 1.2 GB.

**Cause.** Waiting files were counted, but not their entries, which hold about 500 bytes for each column.

**Fix.** Each of the two queues of reports has a sixth of the heap for entries. A report that needs more alone gets 413, and one that finds the room taken is told to come again.
Keeping entries encoded would have taken a tenth of the room or so, but is a change to how manifests are built, and would need a limit too.

**Test.** `ReportRoomTest`. **Cost.** A part's files may have about 350,000 columns between them for each GB of heap, where 10,000 files of any width were promised. That was [raised later](import-good-reports-refused.md).

The same test ended such a node with a dictionary and a page of 119 MB each, within the fixed limit of 128 MB. The limit now follows the heap, as does one on all that a decoder holds. `ReportRoomTest` has that too.
