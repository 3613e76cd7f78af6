# What one client can hold of a node

## The problem

200 connections each asked for a large table 64 times and read nothing. That exhausted direct memory, in two runs of four for good, while `/health` said 200.
And four uploads of 30 MiB that dribbled a byte a second blocked every large write. Answers were not charged to any budget, and what was charged was never taken back.

## Answers

Turning reads off was not enough, since one read holds thousands of requests and Netty decodes them all. The decoder itself now pauses. A connection has one request of unknown answer size at a time, and what
the socket does not take at once is charged. Reading for the rest of the kind found three more:

- A malformed stream frame of 9 bytes earns a refusal ten times its size, and a turn could read 8 MB of them. A turn now ends after 2,048 frames.
- Each Flight call could keep 8,192 unread results free of charge, and a connection may have 4,096 calls.
- Idle connections could hold every seat.

## Taking memory back

| Option | Verdict |
|---|---|
| A deadline or a least rate for every upload | Not built. It would cut a robot on a slow link when nobody needs its memory. |
| A share for each client | Not built. Without tokens, or behind a balancer, clients cannot be told apart. |
| Evict the oldest when full | Not built. Among honest slow uploads it always kills the one that is nearly done. |
| Evict, only when short, those that are not keeping up | Chosen, with a ceiling that falls as a claim grows, so that each size leaves room for smaller ones. |

With it, the 200 deaf connections left the node at 362 MiB resident and a quiet table's slowest acknowledgement at 0.8 s. A 4 MB write beside the four stalled uploads was taken at its first try.

A client that opens thousands of connections and keeps up on all of them still gets thousands of turns. To the node that is a fleet.
