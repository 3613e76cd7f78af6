# A late commit turned a group's offset back

**Found** by [a review](../runs/review-of-followers-and-kafka.md), and shown by `LateCommitsTest`: a client that is no member commits 9 over a new connection, and its 7 then arrives over the old one. The offset was 7, through either of two nodes.

**Cause.** [Connections were ordered](../decisions/consumer-groups.md#commits-have-no-sequence-numbers) only for members, only in the coordinator's memory, and between nodes by the time of day.

| Option | Verdict |
|---|---|
| Never lower an offset | It forbids rewinds. Not built. |
| Store each client's newest connection in the group | Clients that are no members have no identity, and the order still rests on the time of day. Not built. |
| Answer a rewind with "retry", and take it the second time | Two late commits look like a retry. Not built. |
| Close a connection for any commit that is not known to be the latest | Each takeover would cost every client a connection. Not built. |
| Do so only for a commit that lowers an offset, or follows a rewind | Chosen |

A commit was sent after its connection was opened. So one whose connection is newer than the client's other commits is not late. Any other rewind closes its connection, and a client that means it sends it again.
Clients that are no members count as one in each partition.

The coordinator compares times on its own monotonic clock. A node that forwards a commit first claims the oldest possible connection. If that is refused, it reads the coordinator's clock, and then subtracts the connection's age, so that any delay errs towards refusing.

A new coordinator could take all offsets as committed just now. But a tool's connection is always older than the load that it causes, and by its source librdkafka's admin client does not retry.
So the record has the time of its writing, and counts as a minute younger than that says. A clock that is set back makes it younger still.

## What is left

Both need a change of coordinator while the late commit is held up:

- The cluster's clock jumps ahead by over a minute.
- The late commit is higher than a rewind that followed it. Rewinds are remembered only in memory.
