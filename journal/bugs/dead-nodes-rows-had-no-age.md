# The age of the oldest invisible write missed a dead node's rows

Found by reading. A node counted only the writes that it had acknowledged itself, so `firth_oldest_invisible_write_seconds` was 0 everywhere just when a takeover was late.

An heir now counts the oldest row that it has read in the dead node's log and that the head lacks, until some heir has committed it.

Rows are not counted before the node is taken for dead, or while its log's index or the table's head cannot be read. The metric by table still has only a node's own writes.

Test: `InvisibleWritesStoriesTest`.
