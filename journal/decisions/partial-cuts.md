# Cuts that leave everyone alive

## The problem

Heartbeats decide who owns what, and they show only that a node reaches one key of the store. Our fault suite cut a node from all of its peers, or from all of the store.
The audit, on separate machines, tried cuts in between, and two of them broke promises. It now makes such cuts on one machine too (`--cuts`), where commit 745505d gave:

| Cut, for 30 s | Broke | Why |
|---|---|---|
| Two nodes from the other two | P6: writes waited 31.0 s | A write with buckets on both sides fails through every node. Nobody is frozen, since each suspect has a witness that reaches it. |
| A node from one of the store's two processes | P1 and P6: 15.3 s each | Its heartbeats landed, so it kept its buckets until the 8 s rule ended it. Then it rejoined, and could be given buckets again. |

## A split

| Option | For | Against |
|---|---|---|
| Break the tie, and freeze the losing side | Writes are fast again afterwards | Half the capacity goes. The losers rejoin within a second, so placement must remember them, and agree on that through the store. They still cannot take a write. A chain of cuts has no two sides. |
| Pass the share through a third node | Fast | A clean split has no such node |
| Pass the share through the store | Any shape of cut, with no agreement and no move. It needs only what ownership needs. | About a second more for each write, and someone must poll |

The first two were reasoned about and not built. We chose the third. Tickets already made a lost, repeated or late share harmless, so a letter needs no protocol of its own, and anyone may delete one.

How does an owner know to look? A list each second is billed as a put, and on the stand-in asks every process. Ringing through the roster would make every node download it. Changing the owner's own
record would count as a heartbeat, and keep a dead node alive. So each node reads a bell of its own, which adds two reads a second to its 23.5 for membership.

There is no handshake. A route whose owner is silent already probes with a single share, and that share is the first letter, so a dead owner costs little. When the direct way answers again,
shares that are still on the detour are called back and sent again in order. Left alone, they would be overtaken, and stock Flight clients would see `out_of_order` just as the network healed.

A node that nobody reaches is still frozen. The detour could serve it, but for as long as the cut lasted all its writes would be slow and pass through the store twice.

## Part of the store

Lowering the 8 s to 3 was the obvious fix, and is wrong twice. A node on a full link also commits nothing for 3 s, and deposing it adds a takeover to an overload. And when one key or one
store machine is stuck for everyone (MinIO once locked a key for ten minutes), every node would give way together.

What tells these apart is a comparison. Reads of the slow key go on the heartbeats' own thread and connections, and time is counted in heartbeats, so a slow link or a busy node slows both sides alike.
And another node must read the same key. Asking it only at the end has a race: when a store machine comes back, the witness's read can succeed a moment before ours, on every node at once.
Asking only at the start has the opposite race. So it is asked before and after.
One read was too little proof. With 70% of all requests for data files failing at random on every node, nodes gave way 57 times in 120 simulated minutes.
The other node must now read the key four times without a failure, and one gave way. Eight more then ended by the 8 s rule, where two had.

The node stays out until the key answers. Without that it would rejoin in a second, under an ID whose record may well land, and be given buckets.

## Result

The same three cuts and seed gave 4.7 s for the longest wait in the split, and 4.8 s to be visible with part of the store gone. The simulation now draws both kinds among the faults through which the time limits must hold.

## Two near misses

Runs that kept every promise still showed two figures close to their limits, and both were faults.

**A Java write waited 12.5 s**, long after the takeovers, while two of four nodes were out. Those refuse every write at once, and the client took that for silence: it stayed 1.75 s, then
went to the other one for 3.5 s, and back for 5.25, since it remembers only the last node that failed it. A test with two such nodes took 12.5 s too. A node that takes writes holds one for seconds before it says
`unavailable`, so the client now leaves a node whose first answers say so at once. It is as patient as before with a node that has served it, or a hiccup would send thousands of clients elsewhere together.
At first it did so without end, and while every node refused, a client dialled 43 times in 45 s where it had dialled 7 times. After six failures in a row it is now patient again, and dials 12 times.

**Rows were visible after 9.6 s.** They had been held back for an engine's retry, which was allowed until they were 6 s old, and then their owner lost part of the store. A story that cuts the owner off just as a hold ends took
9.1 to 9.3 s in the simulation, where real takeovers are a second or more slower. Holds now end at 5 s, and the story takes 7.7 to 8.3. An engine on a node with many tables has up to a second less for its retry.

## When the witnesses are cut off too

The last check added a shape that we had excused too narrowly: two nodes lose a store process and the other two nodes, as when a zone is cut off. Each could ask only the other, which could not read the key either.
So both fell back on the 8 s rule, and rows were invisible for 10.8 s. A witness now always answers within 0.7 s, even if only to say no, so its silence means a cut between nodes. A node that has lost both a key and a live peer gives way.
That can be wrong, if a key sticks for everyone just as a node dies, so it then stays out for a minute at most.

The next run of that shape kept the 10 s, and a Java writer waited 27 s. A write that does not fit makes the client look its table up, on a random node, with a timeout of 4 s that doubled each time. A node that is cut from
the table's head never answers, and its 4 s of shunning were over before the next try ended: 4 + 8 + 16. That was read from the code and the figures, since the record does not hold the client's tries. Waits of 12.3 and 12.4 s had
stayed in these cuts after the fix above, and are 4 + 8, so the first 12.5 s may well have been this too: our test had matched its figure, and we stopped looking. A call now tries every node, or four, before it waits longer.
The same seed then held, narrowly: Java waited 12.8 s and Python 14.7. Each node has two addresses in the audit, so there can be four silent ones. A node that is out of service still lets such a lookup hang, where it could refuse it at once.

The first version also let one successful read count as confirmation. With 70% of requests for data files failing for everyone, 57 nodes gave way in 120 simulated minutes. A witness now needs four reads of four, and one did.

## A side effect

The new reads changed the order of every simulated run, and `BalanceTest` failed on one of its three seeds: two buckets moved over a minute after the last node had joined. Of 60 seeds, 2 did that.
A node that ends at 1.13 or 1.14 times the mean crosses the threshold of 1.15 by chance, sooner or later. After 25 s without a change the threshold is now 1.25, and none of the 60 moves late.
