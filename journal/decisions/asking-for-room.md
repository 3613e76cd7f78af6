# Senders ask for room, and leave only silent nodes

## The problem

At 1.5 GB/s on two-core nodes, one slow owner made its clients time out and send the same bytes through other nodes, which then fell behind too. Three timers disagreed: an owner held a write for 2 s,
a forwarding node gave up on it after 1.2 s, and both clients after 1.75 s. "Busy" reached only the Java clients that were connected to the owner itself. A write that is received and refused
costs about half as much as one that is taken, so every refusal took from the goodput.

The same timers failed real robots. One 2 MB frame at 1 Mbit/s takes 16 s. Behind a proxy the Java client gave up after 120 s, and the Python client sent it five times.

## How a sender learns what it may send

| Option | Verdict |
|---|---|
| Refuse, and let clients pace themselves | What we had: a window, a line for each node and a span of ages, with seven constants. The bytes still arrive before the decision. |
| A standing credit for each connection | Not built. With 7,000 connections, the credits are either smaller than one write or together larger than the node. |
| Broadcast "only writes made before T" | Not built. It needs a write to every connection for each change, and agreement about T through forwarding nodes. |
| The sender asks, and the owner grants | Chosen. It costs nothing in calm, and an ask travels exactly as a share does, so forwarding, letters and handoffs needed no new mechanism. |

An ask carries the age of its oldest write, so the owner needs no memory of whom it has turned away.

In the simulation with costs, with the real Java client and three times the load that the nodes can take, goodput was 265 MB/s on the whole, and 257 to 282 in any 10 s. Clients sent 0.4% of their bytes twice.

HTTP and stock Flight senders cannot ask, so the node asks for them. It does not know the bucket before it has read the rows, and assumes that a writer's rows go where its last went.
We measured one real node whose link to the store allowed at most 8 MB/s of rows, offered 24 MB/s in writes of 50 kB. Each is one run, on a machine with more work than cores.

| Writers | MB/s acknowledged | Refusals that the writers saw |
|---|---|---|
| 100 Python clients | 7.3 | none |
| 300 HTTP connections | 7.0 | 701 |
| 100 stock Flight streams, first version | 7.7 | 605 |
| The same, with new streams starting from what the node knows | 7.1 | 157, and 79 streams ended |

The first Flight version fed itself: a refused stream was replaced by one that knew nothing, sent its first megabyte unasked, and was refused in turn.
The second has fewer refusals and no more goodput. Its streams were ended because each that waits holds HTTP/2's window of 1 MiB, and waiting senders may hold only half of the 160 MB for bodies.
In those runs a quiet table's acknowledgements had a p99 of 2 to 3.6 s, where the aim is 1 s. Asking alone does not protect it.

## Telling silent from slow

We had left pings out because a node that is cut from the store answers them too. Now a ping goes through the protocol loop, and such a node refuses it.

A ping alone fails on a slow uplink. The whole frame disappears into the kernel's and the proxy's buffers, the client sees no progress, and its ping is stuck behind the frame.
Only the node knows that bytes are arriving, so it sends pongs unasked while they do. We had meant to delete the broadcast of a node that is behind in reading, and kept it for the same reason: it has not read the pings either.

A wrong turn: when the forwarder's own timer was deleted, each share on a cut link failed by itself, and each failure restarted the probe, whose earlier answer was then ignored.
The longest wait in one story grew from under 5 s to 5.5 s. The first failure now takes all of them back, and later ones are ignored.

## The Python client left gRPC

Flight has a port of its own, so a client that can reach one URL cannot use it.

| Option | Verdict |
|---|---|
| Fall back to HTTP writes | Not built. Order allows only one at a time, about four a second. |
| Flight, with a second transport as a fallback | Not built. Two transports to keep alike. |
| Flight's messages over an HTTP upgrade, always | Chosen. The node serves it with the same code as `DoPut`. The client can close a connection, which pyarrow could not, and needs one thread for it and not two. |

We did not measure its CPU against gRPC's.

## Going direct

On separate machines forwarding a write costs a node about as much as owning it, and a robot writes too seldom to earn a second connection. So a robot's home node stayed full however many buckets it gave away.
A connection to every owner would be millions. A node that is short of room now marks the acks that it forwards, and the client connects to those owners that it writes to regularly.

That alone does not carry the simulation's `peak`. In one run with it, after seven nodes were killed at once, writes waited up to 87 s on a few full nodes, with 10% of the bytes forwarded.
We traced such a wait in `starved`: the asks reached their owner and were answered, but it had room for one grant to the bucket in about 12 s.

## Several silent nodes

The audit killed one of four nodes and paused two more within 4 s. The table's new owner acknowledged Java writes after 7.7 s, and Python writes after 15.5 s.
The Python client drew one node for each lookup and each stream, waited out its timeout, and doubled that for the next node. After 8 s it forgot who had been silent, and a lookup that timed out on the live node made that one look no better.
The record has no trace of the client's dials, but one wait fits exactly: a bad row, which the client refuses itself after one lookup, took 6.7 s, or 2 s and 4 s and the pauses between. With silent listeners in a test, its lookups went to one after another. The whole 15.5 s was not reconstructed.

| Option | Verdict |
|---|---|
| Stop doubling, and remember for longer | Not built. Each silent node still costs 2 s, and a slow link never gets through. |
| Send the request itself to several nodes | Not built. Two copies of "create" or "new attempt" would race each other. |
| Race `GET /health`, and send the request on the connection that wins | Chosen. It costs each call one more round trip. |

Dials start after 0, 0.5, 1, 2 and 4 s, and then every 2 s, and none is given up before 15 s. A node that still owes an answer goes last, until it gives one. Patience now doubles only for a node that was left as silent and then answered.
A long call, such as an import's report, checks each second that its node is alive, as in Java.

The Java client's streams already raced their dials, but its lookups and import calls went through the nodes in turn. In another run one Java write took 18.7 s that way, as far as the record shows.
They now search in the same way once one has timed out, or when they draw a node that has been lost.

In five runs of that fault afterwards, twenty faults in all, the longest Python wait in a fault was 2.0 to 13.3 s, and Java's 3.7 to 13.0 s. In the two faults with those 13 s, HTTP and stock Flight waited as long.
One run still broke the limit, with a stock Flight write that waited 15.6 s.
