# A protocol of our own, beside Flight

## The problem

The design had every client write over Arrow Flight. The fleet is 40,000 robots that each write about four times a second to any of 300 tables, and
Flight fits that badly in three ways:

- A DoPut stream has one table and one schema. A robot needs a stream for each table, and each costs the node a gRPC call, a bound schema and an order chain.
- A batch of one to thirty rows carries 470 to 810 bytes of Arrow metadata, and must be taken apart into rows before it can be logged by bucket.
- The node must hash every key and split the batch, which the sender could have done in order to find the owner.

The prototypes had measured only receiving: 54 µs a write for raw grpc-java against 45 for length-prefixed TCP. That gap alone would not have been worth a protocol.
We expected the conversion and the per-table state to widen it, and built both before we had numbers for that.

## What each costs

One node, 4,000 connections, 10,000 writes/s of 20 rows of 190 bytes, one table of 64 buckets, a 50-200 ms store. The figures are µs of the node's CPU for each write, from two runs of each.
The machine was very busy (load 60 to 95 on 32 cores). The two generators make rows of one shape, but not the same values.

| Way in | The threads that read, check and answer | The whole node |
|---|---|---|
| Stream protocol (`firth bench`) | 31, 30 | 76, 80 |
| Stock pyarrow Flight (`measure/ways_in.py`) | 80, 102 | 169, 188 |

The first Flight run was short, and 25 µs of it were the JIT compiler's. In the second the node refused some writes, and reading those is charged to the ones that it took. Three
other Flight runs gave no figure: the node answered `overloaded` while it warmed up, and that tool does not retry. So the ratio is "about two", not 2.3.
Twice the CPU is the difference between meeting the target and missing it. Flight stays, as the way in that needs no Firth code, and the Python client uses it.

## Choices

| Question | Chosen | Instead of |
|---|---|---|
| A port | HTTP Upgrade on the node's port | Another port, which would need its own TLS, tokens, discovery and firewall rule |
| Naming the table | UUID and name in every frame, about 40 bytes | A handle for each connection and table: up to 12 million of them in a fleet |
| Telling the client the owner | In each ack, left out when it is the same as in the last | A greeting with the node's own URL. The client may have dialled a load balancer, and this needs no extra frame |
| A frame that comes in pieces | A buffer only until it is whole, charged to a budget as bytes arrive | A buffer for each connection |
| A table that the node has not seen | Only that table's shares wait, in order | Pausing the connection. A forwarding link would have loaded 300 tables one after another |
| A node that is silent | The client moves; see [client-connections.md](client-connections.md) | Pings |

## Order by `after`

Kafka numbers a producer's batches for each partition, and the broker keeps that state and rebuilds it on failover. Our owners already keep every write ID, and move
them with the bucket. So a share just names the one before it, and the owner looks that up. There is no session to open, expire or hand over, and a client can change its route in the middle of a
pipeline. A share that overtakes is refused, and sent again.

On a refusal the client takes back that share and all behind it, and ignores their answers. Sending only the refused ones again would save bytes, but under a steady stream the late
refusals of old attempts interleave with new ones, and each restarts the pause.

The scheme has a hole, which we saw on paper before any test did. Send A, B, C, where B repeats a write that was accepted long ago, and let A be refused. C names B,
the owner has B, and C lands before A. We weighed naming every unanswered write (exact, but quadratic for a gateway) and a floor on B's offset (a round trip for every duplicate).
We took two cheap measures. The owner remembers a repeat that it saw out of order, and refuses what follows it. That fails only if B never reaches the owner either. For that case the client has
`resend`, which holds C back until A is answered. What remains is an unmarked repeat that is lost on the way together with A, while C is not.
That estimate was wrong, and [order-by-tickets.md](order-by-tickets.md) tells what replaced the owner's measure.

A write of several buckets completes only when it is first in each of them. Otherwise a later write to one bucket would complete before an earlier one that waits for another.

## What went wrong

- We first read the connections on the protocol loop, to save a change of thread. Near saturation every step of a commit then queued behind thousands of reads, and the 10 s were missed. They now have threads of their own.
- Those threads nap for 3 ms after a small batch, and read a connection once a turn. Together that capped any one connection at 256 KB a nap. Many small connections hid it. We found it because the Java
  client measured 71 MB/s whatever the size of its writes, half of what the Python client did. With 32 reads a turn it carries 337 MB/s.
