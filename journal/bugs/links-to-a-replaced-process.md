# Writes kept going to a process that had been replaced at its address

**Found by** `python -m audit --changes --upkeep --seed 61`, in its fault `twin`: a node is paused, another process takes its name and address, and the old one wakes. A doubling then gave the new process four buckets. Their writes waited 43 s, which is until the audit killed it.

**Cause.** Each node forwards over one connection to each address. It leaves a connection that is silent while requests wait, or idle for a minute. Nothing was forwarded to the old process during its pause, so its peers kept their connections. Once awake it stayed out of the cluster, as it should, and refused every share at once with "is joining". Such a connection is neither silent nor idle, and so was never dialled again.

The audit's twin usually meets a node that owns busy buckets, whose connections go silent in the pause. This time it owned none. `--seed 62 --faults twin` also gave a wait of 43 s, in its second twin, on cores that were 42% busy. There only some writes waited, and only one node had not dialled again, so it was probably a connection for calls.

**By hand,** on three nodes: write to a table of 16 buckets, stop writing, pause a node, start its twin, wake it, and write 12 keys to a new table. That took 72 s, and some writes failed. With the fix it takes 5 s, as before the pause.

| Option | Why not |
|---|---|
| The old process closes the connections that peers have opened, once it finds another at its address | Some networks do not let a process reach its own address, and the server keeps no list of those connections |
| Leave a connection that has long given only `unavailable` | One more timeout, and calls have three connections of their own with the same fault |
| Hang up when a ping is answered by another incarnation | The pings' connection may lead to the new process while the shares' leads to the old |
| Hang up on every new member's address, which was tried first | A node that hears late of a new node would cut off the writes that it is already forwarding there |
| Hang up when a member is removed | A drained node still has answers to give |

**Fix.** A node hangs up on an address whenever its roster gains a member there and has had another, and a hang-up now includes the connection for shares. After an ordinary restart there is no such connection, so it costs nothing. After a rejoin it costs one dial from each node that talks to it.

It does not cover an address that still leads to the old process after the new one has joined, or a peer that rejoins just then and never has the old member in its roster.

**Tests:** `MembershipTest.aNodeHangsUpOnlyOnAnAddressThatHasPassedToANewMember` and `ForwarderTest.afterAHangUpSharesGoWhereTheAddressLeadsThen`. The simulation has no connections, and cannot show this.
