# Losing the hottest node under the whole fleet

## The problem

`fleet-kill` broke the 15 s in six runs of six. The rate fell to a quarter, the longest wait grew by a second each second until the load ended, and the
other nodes' buckets waited as long as the dead one's. One guess had already failed ([overload.md](../decisions/overload.md)).

This time we counted first: each node's refusals by reason, the clients' timeouts, dials and indirect sends, and each thread's time running and time waiting for a core, all by the second.
The first of these stayed, as a log line. The symptom had four causes, each hidden behind the one before.

## What was found

Each row is one run on 32 vCPUs, with other work on up to a third of them, so only the change in kind means much.

| Change | Slowest ack | MB/s of 1,500 | What the counters then showed |
|---|---|---|---|
| None | 30.9 s | 1,034 | For 14 s after the kill the nodes refused almost nothing. The generator was stopped by its collector, for up to 3.6 s at a time. |
| A concurrent collector in the generator | 28.9 s | 983 | Forwarders turned away up to 100,000 writes a second, long after the takeover. |
| Peers' links on a thread of their own; a route times an answer from its sending, not from the share's arrival | 27.7 s | 872 | Clients timed out on healthy owners, shunned them, and sent most of their writes through other nodes. |
| Answers leave between batches; a node says when it is busy; clients close by reset | 26.6 s | 1,134 | Timeouts on owners all but ended. The machine was full, and five nodes were compiling at once. |
| Untaken branches are compiled too | 13.4 s | 1,504 | Every promise held. |

**The generator.** Its 40,000 clients live in four heaps. When writes wait, gigabytes survive each collection, and the heap also grew into memory that the VM had to fault in.
Real robots do not pause together, so this was the test's fault. Shenandoah on a heap that is touched beforehand costs the generator about two more cores, with its extra I/O threads.

**The loop that fed itself.** A stream thread delivered answers only when it had read every ready connection. Under a backlog that takes seconds, so a node that was acknowledging all the time seemed silent.
Its clients left after 1.75 s, and sent everything again through a peer, which doubled the work and lengthened the next silence. One timeout also made a whole group of clients shun the node.
On one machine it was worse still: half of the clients' CPU went on the kernel's search for a free port. The same collapse once began with no fault at all, in a warm-up on a starved machine.

| Option | Verdict |
|---|---|
| More patience in the client | Not built. Every real failover would take that much longer. |
| Trust a node while it answers any client of the group | Used only to stop the shunning. A real robot is a group of one, so it would have fixed the test and not the fleet. |
| Ask another node before leaving | Not built. It costs a new connection for each robot, just when there is no room. |
| The node says "busy" on every connection, once a second | Chosen. It is sent only while the protocol loop takes shares in, so a node that hangs is still left. It is a refusal with an unused tag, which older Java clients already take as a sign of life. |

**The compiler.** The JIT leaves out branches that have never run. A takeover takes many for the first time, so every survivor threw its write path away and ran it interpreted, at the moment of its highest load.
With the JVM's trap limits at zero, on a machine with nothing else to do, alternately:

| Trap limits | Slowest ack | Ack p99 of the other nodes' buckets | Node cores | Of which the optimising compiler |
|---|---|---|---|---|
| The JVM's own | **23.6**, 14.1, 11.0 s | 11.5, 5.1, 4.4 s | 14.2, 14.5, 14.4 | 1.2, 1.4, 1.2 |
| Zero | 13.0, 10.3, 12.9 s | 3.8, 3.8, 4.6 s | 13.7, 13.8, 14.2 | 0.9, 0.9, 1.1 |

The flags were given to the generator and the store as well. We expected to pay for them in steady running, and found no cost: `twenty-tables` took 1.50 and 1.50 cores with them, and 1.49 and 1.68 without. Import workers keep the JVM's limits.

**The last in line.** A history of each slow write showed most of them unsent for ten seconds. One refusal by a forwarder had narrowed their lane to one write at a time, and it widened by one for each answer, on trips of
several seconds. New writes to other lanes went straight past. Now a lane's window and its place in line both end when its bucket has a new owner, the window grows by three for each answer, and each new write that gets through lets an old one go.

## What is left

The other nodes' buckets still wait for seconds, where the aim is one. With the generator, the store and the import, the machine has 28 of its 32 vCPUs busy on average, and in the seconds after the kill
a node's protocol thread waits for a core longer than it runs. Whether nodes with cores of their own would meet the aim has not been measured.
