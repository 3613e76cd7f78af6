# Owners push flushes; nobody polls

## The problem

The starting design has each owner list its flushes in its node record, and each table's committer poll the record of every node
that the table's bucket records name. Three costs showed on paper before any code was written:

- **Latency.** A report waits for the next heartbeat (up to 0.5 s, plus a trip) and then for the next poll (0.25 s, plus a
  trip). That is about a second of a 3.5 s target.
- **Requests that grow.** To know whom to poll, a committer must follow 64 bucket records per table, and then up to 64 node records.
- **Large heartbeats.** A node with 50 tables would rewrite 50 files' column statistics twice a second, in the one request that must never be slow.

## Options

1. Reports in the node record, polled. A flush that was uploaded survives its writer.
2. A call from the owner to the committer, answered with the head's offsets. If nobody answers, the owner swaps the head itself.

## Why we chose 2

Safety never came from the committer being alone. It comes from the rule that a flush is taken only if it continues the head's
offsets exactly, checked against the very head that is replaced. So the call may be lost or doubled, and the fallback needs no election.

It also makes garbage simple. The model check of the starting design needed "whoever commits a file checks that its writer is not
frozen". For stream flushes the offsets already do that: once the head has passed a flush's range, nobody can ever commit it.

The price is that an heir encodes again whatever was uploaded and not yet committed, about 0.7 s of the dead node's traffic. And an owner
whose heir has committed part of its rows can no longer continue, so it takes that as proof that it is fenced.

Owners cut their flushes on the same wall-clock ticks, so that the committer gets them together and makes one version. Skewed clocks cost extra commits and nothing else.
