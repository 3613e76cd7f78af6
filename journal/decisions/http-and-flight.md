# HTTP and Flight: threads, order and memory

All figures are from `measure/ways_in.py` (10,000 writes/s of 20 rows) on a 32-vCPU machine with a load
average of 30 to 100. Only runs made side by side can be compared.

## Where a write is converted

The protocol loop is one thread, and commits depend on it. A JSON write takes 38 µs to parse, so
26,000 of them a second would fill it, and so would a fleet's TLS handshakes. HTTP and Flight
therefore live on I/O threads, which convert bodies of up to 256 KB and pass larger ones to a pool.
That pool is not the one that encodes Parquet, because clients decide how much work it gets.

The first version handed each write to the loop as it came. In a CPU profile of Flight, 22% of the
I/O threads' time and 36% of the loop's was in waking and sleeping. Now a thread hands over all that
it read in one turn, and naps for 3 ms after a light turn.

| µs of node CPU for each write | One at a time | A turn at a time |
|---|---|---|
| HTTP with JSON | 174 | 147 |
| Flight | 159 | 132 |

Forwarding was expected to be the worst gap. It was not: with half the writes forwarded, HTTP cost
the same within the noise. What is left is one read and one send for each write, the parse, and about
10 µs of garbage collection because an HTTP body is kept until its answer. It is kept so that a write
to a name that was dropped and created again succeeds, instead of getting a 503.

## A new node that called itself overloaded

Several Flight runs ended with about 1,400 writes acknowledged, one refusal on each stream, and
400,000 `out_of_order`. The rate was then only a few hundred a second. The first guess was a start too
sudden for a cold JIT, but a 15 s ramp did not cure it. A node sheds load when a file has waited a
second for its encoder, and a process's first file took 835 ms against 5 ms for the second, all of it
loading classes and zstd. A node now encodes one row while it probes the store. Both runs after that
were clean, which is too few to be sure. A stock client that never retries still loses its stream's
bucket to any single refusal, as the ordering rule requires.

## Order on a Flight stream

Each share names the stream's previous unacknowledged write to its bucket. Two cases needed more.

- A write refused before it is converted has no known buckets, so nothing can be chained behind it.
  Such a refusal, if it is one to retry, ends the stream.
- A write W is acknowledged in bucket 1 and refused in bucket 0. A later write Y to both is blocked
  behind it. When W comes again, its share for bucket 1 looks new and queues behind Y, and each waits
  for the other. This was found by reading the first draft, which tracked shares alone. The stream now
  remembers a write's acknowledged shares until the whole write is settled.

## Memory

gRPC gathers a whole message before it shows any of it, so 32 MB could be held for each stream with
nothing counting it. Bytes are charged as they arrive, to the same budget as HTTP bodies. Charging the
announced length instead would let a few idle senders hold it all.

At first a stream tracer did the charging. It hears only of bytes that gRPC has begun to parse, so a paused stream's window of 1 MB
went uncounted, and every new stream pauses while its table is read.

| Option | Verdict |
|---|---|
| Reserve a window for each paused stream | A thousand robots that reconnect would be refused before they had sent anything. Not built. |
| Never pause, and queue what arrives | Gives up flow control: a fast sender would be cut off, not slowed. Not built. |
| Count HTTP/2 data frames beneath gRPC | Chosen. It is exact, and its price is one interface that gRPC calls internal. |

With 600 pyarrow streams that each sent 1.6 MB at once to a node of 768 MB, its memory peaked at 868 MB before and 598 MB after, in one run each. It then ended 211 of the streams, with a message to try again.

The same review found that nothing counted a stream's dictionaries (up to 64 MB), HTTP headers that had arrived only in part, or converted rows
on their way to the loop. All are charged now. Responses that a client does not read are still bounded only for each connection.

The first version stopped reading from a sender with 1 MB of unread results. That is ordinary flow
control, but the plainest pyarrow program writes everything and then reads, and would have hung for
good. Unread results are now charged to the budget, and past it the stream ends with a message.

## Connections

Clients could open connections until the node had no file left for the store. They now have a budget, of memory and of files. Each is charged what
an idle one was measured to take, over 600 to 5,000 of them, after a full collection:

| Connection | Heap | With TLS |
|---|---|---|
| HTTP | 2.3 kB | 3.6 kB |
| Stream protocol | 1.3 kB | 2.7 kB, and 6 kB outside the heap |
| Flight | 7.8 kB, and 3.5 kB for each stream | 9.1 kB |

Our guess for TLS had been 48 kB. A plain cap at the listener would have been a fault of its own: nodes and health probes use the clients' port, and
a node that others cannot reach is frozen. So up to 256 connections past the limit get five seconds to say who they are. The machine allowed a process 20,000
files, so the most that one node has held is 17,500 connections, where it answered the next with 429 and `/health` with 200.

## Tokens

Tokens are signed with one shared secret, because nodes must also prove themselves to each other and
that needs no second mechanism. The price is that every node can make any token.

A robot's token must not be able to use up another's IDs. "The ID starts with the key and a colon"
fails for keys that hold colons, as MAC addresses do: `aa` would own `aa:bb:7`. So an ID belongs to
what precedes its last colon, cut at the first slash, and such a key may hold no slash.
