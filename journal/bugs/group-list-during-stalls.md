# Listing groups fails, or misses one, while nodes stall

**Found by** one failure of `test_members_share_a_table_and_read_each_row_once`, whose traceback was lost. Its two admin calls had since been retried, on a guess.

I made the same calls with single tries, on three nodes with a busy machine. The script is not in this repository.

| Nodes | Lists | With an error | Without the group, and no error | Descriptions that failed |
|---|---|---|---|---|
| Only busy | 256 | 0 | 0 | 0 |
| One paused for 1 to 7 s, every 8 s | 200 | 9 | 2 | 3 |

The errors were timeouts, lost connections and one `NOT_COORDINATOR`. They are right answers during a pause, so the test still tries again after those. Any other error now fails it.

**Cause** of the silent misses: a client asks every broker and adds the answers up. Each broker lists a share of the groups by its own list of well nodes, so a share is lost while brokers or the client differ on that list.

**Fix:** before it answers, a broker asks the others which brokers they have named to clients throughout the last 5 s. Unless each has named all of its own, it answers `COORDINATOR_LOAD_IN_PROGRESS`. Java's client then tries again, and librdkafka reports the error.

| Option, not built | Why not |
|---|---|
| Every broker lists all groups | librdkafka does not remove repeats, so it would always show each group once for each node. |
| Share by rendezvous hashing | It loses fewer groups in a disagreement, but still some. |

librdkafka's clients listed 12 groups for 50 s, while one of three nodes was paused for 1 to 4 s, 6 s apart. That is one run each, and the script is not in this repository.

| Code | Right | With an error | Without a group, and no error | With a group twice |
|---|---|---|---|---|
| Before | 1,204 | 12 | 5 | 3 |
| After | 349 | 790 | 0 | 0 |

**Cost:** lists fail far more often while nodes stall, as the table shows. Each broker also makes one call to each other for a list.

## Clients with an old list of brokers

librdkafka keeps its list for minutes, and a request does not say which brokers it asks. So a client that had not heard of a new node still missed that node's share.

**Fix:** there are no shares any more. The broker that has been in every node's list for longest lists all groups, and the others none. If a client's list has any broker that has stayed well since, it has that one.

**Cost:** one node reads all groups' records, and keeps a summary of each.

**Tests:** `GroupListTest`.
