# Open files, and the connections that trouble adds

## The problem

40,000 clients reconnected, and one node of four was killed. The others reached their limit of 20,000 open files, and could not reach the store. Reading the code gave two causes.

**Too few files were kept back.** Clients could have seven eighths, which leaves 2,500. The store's pools can take 3,072 and the lobby 256. Links from other nodes were not counted.
And an eviction gave a sixteenth of the seats away at once, before their busy threads had closed them.

**Trouble adds connections.** A node that is short of room tells its clients to connect to each owner, and clients do so by themselves after a grant. That saves CPU, but multiplies connections by the number of nodes,
just when a dead node's clients need a first one.

## Options

| Option | Verdict |
|---|---|
| Keep back what the node can need: 4,096. Count other nodes' links, and bound evictions that are under way. | Built |
| Never connect to owners in trouble | Forwarding costs as much as owning, so this gives up CPU where files are plentiful. |
| The forwarding node stops advising it when it is full itself | It is the owner that gets the connection, and clients also dial unadvised. |
| The client marks a connection that it can do without, and the owner declines it past three quarters | Built. A declined client does not shun the node, and adds none for about a minute. A full node closes such connections first. |

A connection to an owner that gets over about four writes a second is not marked. Their number is bounded by the load, and gateways need them.

## Runs

27,000 clients wrote 23,000 rows a second into 12 tables on three nodes. All reconnected, and 7 s later a node was killed. Everything ran on six cores, which other work was using too, so the waits prove little.

| Code | Load average of the 32 cores | Most open files in a node | Longest ack |
|---|---|---|---|
| Before | 52 | 17,818 | 18 s |
| After | 50 | 16,426 | 7.6 s |
| After | 95 | 16,516 | 42 s |
| Before | 110 | 19,192 | 41 s |

The nodes' own files rose to 1,700 before, and to 600 after. No run ran out, so the original failure was not reproduced. We did not measure the two changes apart.

## What is left

- Under a limit of less than 8,192 files, half is kept back, and the store's pools can need more than that.
- Refused clients could fill the lobby. [Nodes now have their own](../bugs/full-lobby-shut-out-nodes.md).
- The simulation does not model declining.
