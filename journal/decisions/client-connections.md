# Which connections a client keeps, and when it leaves one

## How many

A robot's writes go to as many owners as there are nodes, but nine tenths go to one, because placement keeps same-numbered buckets together.

| Policy | Connections to each of 6 nodes, for 40,000 robots | Forwarded |
|---|---|---|
| To every owner | 40,000, twice what our processes could open | none |
| One, to any node | 6,700 | five sixths |
| One, to the owner of most of the bytes | 6,700 | under a tenth |

These are arithmetic; we built only the last. It is wrong for a gateway, which sends much to everyone, and we wanted no setting that says which kind a client is. So a
client keeps a fading count of its traffic to each owner. Its *home* connection follows the largest, once that is half as large again as the present one. An owner that gets more than about four writes a second has its own connection.
Extra connections are then bounded by the cluster's load divided by that rate, however many clients there are.

A new connection is opened on the side, and used only once it is up. A stale route then costs a dial, and never a write's time.

## When a node has gone quiet

A takeover takes about 4 s, and we wanted the retry to be waiting at the new owner by then. So the client gives a node 1.75 s. But there are four kinds of quiet:

| The node is | The client sees | It |
|---|---|---|
| paused | nothing | moves |
| cut from the store | acks that it relays for others, and none of its own | moves: only a node's own acks vouch for a share that it owns |
| waiting out a handoff elsewhere | perhaps nothing | moves, but does not tell the other clients of its process to shun the node |
| unable to reach the owner | acks for everything else | connects to the owner for 5 s |

A ping would tell the first from the third. We left it out because a node that is cut from the store answers pings too. A needless move costs one connection, and happens only
to a client whose every write in flight is for the failed owner.

Resending to a cluster that is merely slow makes it slower. So patience grows with each timeout in a row, and follows the latency of acks.
Before it gives a node up, the client reads the socket once more, in case it was the one that paused.

## What the fault runs taught us

The first version had only the first three rows. Under `workloads/faults/cuts.json`, writes waited out the whole of a 20 s cut between nodes: a forwarded write was only ever retried through
another forwarder. In `failures.json` a node that was cut from the store sat on shares for 18 s, since the clients already knew the new owner and so took that node for a mere forwarder. The last row was added for both.

Patience also doubled, up to 14 s, and an ack that had waited out one fault left it there for the next. It now grows by steps, and slow acks alone raise it only to 4 s.
With both changes the first 75 s of the cuts workload held every promise, on a very busy machine, and the longest refusal was 7.7 s. That is inside the 15 s promised but not the 5 s that we aimed for.

A gap remains. If a bucket moves to a node that its peers then cannot reach, before the client has heard of the move, the client finds the owner only by trying nodes in turn. Asking for the bucket map would mend it,
but 40,000 robots would then all ask whenever the store was slow.

## Write IDs across restarts

| Default ID | Why not |
|---|---|
| A UUID for each write | The node keeps 16 bytes for each, for ever |
| The robot's name, and a number that starts from the clock | A robot without a battery clock repeats numbers, and a repeat of an old ID is silently taken for a duplicate |
| The name, and a number kept on disk | A restored disk does the same |
| The name, 96 random bits for each run, and a number from 1 | Chosen. A restart costs the node one more writer in one bucket |

Numbers are counted for each table, so that a robot's are unbroken in its bucket and compress to one range.

## The Python client

It uses Flight, because the row encoding would be slow in Python and pyarrow already holds the data. pyarrow cannot cancel a DoPut, and a write to a paused node blocks. So each stream has its own two threads, a third decides, and a stream that has been given up is
left to gRPC's pings. Frames go to the node as they are, so that there is one judge of what fits a column. Dicts are checked in Python first, at a cost, because pyarrow alone drops unknown keys and takes a local time for UTC.
