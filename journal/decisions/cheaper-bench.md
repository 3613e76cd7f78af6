# Making bench's clients cheaper: mostly a miss

## The problem

On `fleet`, bench's clients take about 11 of 32 cores, beside 12 for the nodes and 3.5 for the store. The machine is then nearly full, and a run often does not count.
A trial on a sixth of the load had promised two cores from six JVM flags and a patch to the client. The shards inherit a node's low limits on inlining and on uncommon traps, and the flags restore the JVM's own.

## One shard, on six shared cores

125 MB/s from 10,000 clients, with an import, and a heap as tight for that rate as `fleet`'s. One run each, so differences under a tenth mean little. The figures are cores, from CPU samples over 20 s.

| Flags | I/O and generator threads | Compiler | Collector |
|---|---|---|---|
| A node's | 0.68 | 0.10 | 0.06 |
| The JVM's trap limits | 0.63 | 0.09 | 0.06 |
| Those and the JVM's inlining | 0.52 | 0.21 | 0.06 |
| Both, with generational Shenandoah | 0.62 | 0.21 | 0.06 |

A shard of `fleet` has three times that load and the same code to compile, so we expected the third row to win there. It did not.

The rest of the profile is flat. About half of the I/O threads' time is the kernel's, for one `write` and one `read` on a cold socket for each write. Only fewer connections would remove that, and they are the point of the workload.
Of the client's patch we kept the cached checksum of the schema. The rest removed lambdas from code that was about to be rewritten.

## The whole fleet, on 32 cores of an AMD EPYC

`bin/firth bench workloads/fleet.json`, in turn with 4b9a68b3. Every run is here. The later commits also have other changes to the nodes.

| Commit | Clients' cores | Nodes' cores | Ack p99, s | Least MB in a second of the import | Counted |
|---|---|---|---|---|---|
| 4b9a68b3 | 10.9, 11.1, 10.5 | 11.7, 11.7, 11.1 | 1.6, 1.6, 0.9 | 1,095, 1,008, 909 | 2 of 3 |
| fe361729: all six flags | 10.3, 11.4, 10.7 | 11.9, 12.8, 12.5 | 1.4, 4.8, 2.1 | 886, 710, 627 | 1 of 3 |
| 4b9a68b3, on another machine | 11.5, 11.9, 11.7 | 12.9, 12.6, 12.2 | 3.0, 2.7, 2.0 | 810, 814, 910 | None |
| 0f4c7c68: inlining only | 12.7, 11.6, 12.2 | 12.3, 13.9, 14.1 | 17.8, 4.0, 6.0 | 531, 791, 687 | None |

The first run of 0f4c7c68 shed 155,168 writes and broke a promise, while its machine's host was short of CPU. All the others kept every promise.
At 0f4c7c68 the nodes' flush threads took a core more, and upkeep most of one, in all three runs. That is not bench's doing, and it confounds the last row.

Inlining took 0.6 cores off the I/O threads, and gave about 0.5 to the compiler, which was still busy after a minute. With all six flags the dip at the import was deeper in each pair.
Our guess is that the import sets off traps, and the code then runs slowly until a starved compiler gets to it. **The flags are reverted.** They are in a2ab79d9.

## What tips the machine over

In the second series we sampled every thread each second. Calm seconds take about 26 cores. For the four seconds in which the import's files are written, these come on top:

| Threads | Cores |
|---|---|
| Bench encoding the files | 1.7 to 2.1 |
| Bench's collector, which the files' buffers set off | 1.2 to 3.4, in one or two of those seconds |
| Bench's compiler | 0.6 to 1.7 |
| Bench uploading | 0.8 |
| The store | 1.7 to 2.3 |

The nodes' stream threads have the lowest priority, and lose a core. A backlog builds, which then costs the clients more. So an earlier guess, that the import's dip was not for lack of cores, was wrong: we had looked at averages.

| Option | Verdict |
|---|---|
| Pace the workers | Not built. The nodes would get the reports more slowly, which is an easier load. |
| Hold a backlog as write numbers, and make the rows later | Not built. Clients tell nodes how much they have waiting, so that too is an easier load. |
| Encode the files during the warm-up, and keep them off the heap | Chosen. The files and the calls are the same. It takes 4 GB more on `fleet`. |

On a twelfth of `fleet`, the import's threads then took 0.27 CPU seconds of the timed part in two runs, against 0.49 in one run before. Only the retried worker still encodes there.
**We have not run this at full size,** so whether it keeps `fleet` from tipping over is open. It does nothing for the calm seconds, in which the clients still take 10 to 11 cores.

## Open files

Shards were sized for 10,000 clients each, whatever the limit on open files. After a reconnect, a client whose first dial is slow makes a second, so 10,000 can need 20,000.
A shard now gets two files for each client, or four if a fault hits many clients at once, out of the limit that the process really has.

## A second try: the floor is the kernel's

Profiles of a sixth of `fleet` and of `fleet-gateways`, on eight cores of a shared machine, one run each. Unchanged threads drifted by 6% between runs.

| Change | Samples before, of about 4,500 | Result |
|---|---|---|
| A gateway's write is encoded in one piece, and not joined from one for each bucket | 183 | Removed, with half of the garbage |
| Robots' names come from one array | 124 with gateways | 33 are left on `fleet` |
| A client forgets a table that has no write under way. Its tick had gone through every table that it had ever written to. | 227 in ticks, 218 collecting | 128 and 159 |
| An I/O thread of over 100 clients takes a turn every 3 ms while it has work | 138 waiting, 96 waking it | No clear change in CPU |

The last two were run together: the clients went from 1.46 cores to 1.48 and 1.35, beside nodes that went from 1.75 to 1.85 and 1.82. That is 5 to 10%.

We had guessed that the 8.6 µs which a node pays to send an acknowledgement of 40 bytes went on waking the client. With kernel stacks, that is a tenth.
The rest is spread over the lookup of the socket, its file and both TCP stacks, which all miss the cache. No function has over a tenth.
On loopback the sender also pays for the receiver's half, so about half of that cost would be another machine's.
