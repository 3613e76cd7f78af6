# Listing groups fails, or misses one, while nodes stall

**Found by** one failure of `test_members_share_a_table_and_read_each_row_once`, whose traceback was lost. Its two admin calls had since been retried, on a guess.

I made the same calls with single tries, on three nodes with a busy machine. The script is not in this repository.

| Nodes | Lists | With an error | Without the group, and no error | Descriptions that failed |
|---|---|---|---|---|
| Only busy | 256 | 0 | 0 | 0 |
| One paused for 1 to 7 s, every 8 s | 200 | 9 | 2 | 3 |

The errors were timeouts, lost connections and one `NOT_COORDINATOR`. They are right answers during a pause, so the test keeps its retries.

**Still open:** the two silent misses. By reading, each broker lists a share of the groups by its own list of well nodes, so a share is lost while brokers or the client disagree on that list. Having every broker list all groups was not tried. No test shows this yet.
