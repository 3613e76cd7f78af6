# Reading connections in step with the log

## The problem

A write of 400 bytes cost a node about 50 µs, against an aim of 25. Half was on the threads that read and answer, and seven tenths of that in the kernel.
No function stood out. The clue was what simple things cost: 0.85 µs for the CRC of those 400 bytes, and 0.7 µs for a look-up in a map of 20 tables. We took those for
misses in the processor's caches. A thread that wakes 150 times a second, for a few dozen sockets each time, finds little as it left it.

## Method

One node took an eighth of `small-events` (15,600 writes/s over 1,250 connections, 10 tables). The machine was busy, and the same build varied by a third from run to run.
So each pair below ran **at the same time on the same six cores**, once. Only the two halves of a row can be compared. Figures are per cent of a core over 12 s.

| First | Second | Stream threads | Whole node | Ack p50 | Verdict |
|---|---|---|---|---|---|
| A buffer for each read | Reads end to end in one buffer | 38.0, 36.8 | 79, 76 | 0.19, 0.19 | Kept |
| Acks by a bare `send`, around Netty's queue | io_uring, with multishot reads into a ring of buffers | 36.8, 33.8 | 78, 76 | 0.18, 0.19 | Neither kept |
| Naps of 6 ms | Naps of 24 ms | 34.2, 28.6 | 73, 69 | 0.19, 0.21 | Too slow to acknowledge |
| Naps of 6 ms | Naps that end shortly before a segment closes | 34.6, 28.6 | 73, 66 | 0.183, 0.187 | Kept |
| An answer ends the nap | An answer is sent, and the nap goes on | 28.6, 29.4 | 61, 62 | 0.186, 0.180 | Kept |
| Answers in the log's order | Sorted by the connection's age | 26.4, 26.4 | 54, 52 | 0.179, 0.182 | Not kept |

## What was chosen

The long nap showed the gain and its price. But the price is needless: a write that is read 40 ms before its segment closes only waits in our memory
instead of the kernel's. So the loop tells each stream thread when the segment will close, and the thread sleeps for three quarters of the time that is left. That makes
about two turns for each segment, where there were nine. Writes of one connection share a read more often, and the protocol loop wakes less too (11.6% of a core, then 9.8).

Three things must not wait for a nap:

- **Answers.** They wake the thread, which sends them and sleeps on. On one node that saved no CPU over ending the nap. It is kept for clusters, where every peer's log sends answers at its own times.
- **A connection that fills its socket.** One that delivers 256 kB in a turn, or 32 kB that end inside a frame, makes the next nap 6 ms. One Java client carried 242 and 294 MB/s before
  (4 kB and 1 MB writes), and 240 and 302 after.
- **The first write after a lull**, whose segment closes in 4 ms. With no recent segment, naps are 6 ms.

A forwarded write does wait: its owner's log keeps other times, so it loses half a nap on average.

## What was not

- **io_uring** saved 3 points of 37, measured before the long naps. The time is in TCP and its cold sockets, not in entering the kernel. Containers often forbid it, so it would have been a third transport beside epoll and NIO.
- **A bare `send`** showed no gain that we could tell from the 36.8 of the row above it, and would have needed its own handling of full sockets and of TLS. A [closer look](hot-path.md#waiting-for-memory-a-third-pass) later found 3%, and it was built.
- **Sorting answers** was meant to walk the kernel's socket structures in the order of their addresses. It did nothing.
- **Holding acknowledgements to merge them** was not tried. They already leave in clumps, one write for each connection, and the median has 10 ms to spare. Tried later, it saved 7% and added 70 ms.

## At the fleet's load

With one stream thread carrying what each of `fleet`'s does (125 MB/s, 3,333 connections), naps of 6 ms against the long ones took 123 and 113% of a core. Ack p50 was 0.214 and 0.215 s, and p99 0.308 and 0.325.
So the naps are not why the median passes 0.2 s there, when it is 0.185 on a node with less to do. We suspect the time to send a clump of a thousand acknowledgements, and to put 10 MB behind a file.
Two stream threads and two store threads in place of one each gave 0.213 s against 0.235, at about the same CPU. That is one pair on cores that were short, and no default was changed for it.

## What is left

At a quarter of `small-events`, two runs half an hour apart on the busy machine took 54 µs a write before these changes and those in [hot-path.md](hot-path.md), and 39 after. Half is now the kernel's. Sending acknowledgements is 30% of the node.
On loopback about half of that is the receiver's side of TCP, which on a network another machine pays for.
