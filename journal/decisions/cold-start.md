# When every node is killed

## The problem

`faults/many-nodes` kills all six nodes and restarts them on one machine. With 8 vCPUs between them, rows took 11.4 s to become visible, not counting the time in which no node was up.
Nothing is lost, but six cold JVMs must each read several dead logs, write Parquet and commit. Their compilers took 3.4 of the 5.8 cores that the nodes used, and the late tables were always the spread ones, which have rows in every log.

## Options

The rig is that test with only this fault, three times in 84 s. Each figure is a run's longest time to be visible. A, B and C are 8-vCPU VMs, and C is the slowest. All runs have the [class archive](class-archive.md).

| Option | A | B | C | Verdict |
|---|---|---|---|---|
| None | 14.4 s | | | |
| No optimising compiler | 8.6 s | | | Only a floor for the others |
| One optimising compiler thread, not two | 10.9 s | | | Not taken. It would slow warming up where cores are free too. |
| Compilers at nice 6 | 12.9 s | | | |
| Compilers at nice 8 | 10.0 s | 9.7 s | 12.0 s | Taken. It costs nothing where cores are free. |
| That, and a takeover rehearsed before joining (ebc214c) | 10.3 s | 9.1 s | 14.2 s | Dropped: no gain that these runs can show |
| Both, and the same heir for a table in every log | | 9.2, 7.6 s | 10.7, 10.0 s | Taken, without the rehearsal |

**Priority.** We had passed this over because the JVM's flag warns unless it runs as root, though lowering a priority needs no privilege. The JVM's plain warnings are now off. Import workers keep the usual priority.

**The same heir.** Heirs used to share out tables by their place in each dead node's list of heirs, so six logs of one table went to up to six nodes. Each loaded the table, and all raced for its head.
Now each heir has a score for each table, the same whoever has died. The order also holds still while nodes join.

## A leak that this uncovered

With the new order, one story had 14 objects of write IDs where it allows 13. The bound looked arbitrary, and we had begun to design a replacement. The trace said that four of the objects were
up to three minutes old, all by one heir. That node had never owned a bucket, so it never made a checkpoint, and only a checkpoint tells the collector that a writer's packs are settled. It now makes one when they are. The story is unchanged.

## A second look

Six cold nodes on 8 vCPUs were at the limit, and could still miss it. In the one full run with these changes the rig failed to restart a node, but its log had a takeover that ended 11.9 s after the first node was ready.

This time we logged every store request and every step of each heir, and sampled each thread's CPU by the second. The rig was the same, held to four vCPUs of a faster VM that had other work. That work moved the
figures by more than most changes did, so the traces decided what was kept.

| The traces showed | Change |
|---|---|
| Of about 13,000 requests in a recovery, 7,000 were polls of bucket records, at about 1 ms each in a cold JVM | [News](trips-in-a-handoff.md) of new owners, and longer pauses the more routes poll. About 4,000 are left. |
| With every committer dead, two to four heirs raced for each spread table's head, and the last rescue ended up to 4 s after the first | A restarted node commits in place of its predecessor. In the next trace none of that table's swaps was lost. |
| The last node to join became first heir for some tables, and began 1.5 s after others had sealed those logs | Heirs say which tables they have begun on. Any other falls to the next heir after 0.4 s. |
| Joining took up to 2 s in a crowd, and a predecessor was frozen only after that | It is frozen meanwhile, and the join does not wait for its marker's deletion |
| A fifth of the protocol thread's time went on loading classes and linking lambdas | The class archive's training run has a takeover |

| Build | Longest to be visible, each run |
|---|---|
| Before | 7.4, 8.7, **10.6** s |
| With the news | 8.5 s; 9.3 and 9.4 s while tracing |
| That, with an AOT cache trained on this very recovery, with method profiles | 9.1 s while tracing. Dropped. |
| That, with the first compiler at the usual priority, and the second at nice 8 or 19 | 8.6, 8.5 s. Dropped. |
| One committer, and a takeover rehearsed at every start | 6.9 s; 8.4 s while tracing |
| The rehearsed takeover only in the archive, and heirs' claims | 8.8, 8.1 s |
| That, and the earlier freeze | 8.5 s |
| Eight vCPUs shared with MinIO, at a busy time: before, and with all changes | 8.9 s, 8.4 s |

Half of the busy threads' samples were in the interpreter, so we expected much of the first compiler's priority, and got nothing. The rehearsal at every start has the best figure, but it does its work before
the node is ready, when the clock is stopped. Writers waited no less, and it logged a takeover that never happened.

The whole of `many-nodes` on eight vCPUs of that VM then took at most 6.5 s to be visible on the stand-in and 6.1 s on MinIO, and refused for 5.3 s on each.

## What is left

A recovery still costs six cold JVMs about 20 CPU seconds, spread thinly over signing, HTTP, JSON and compiling, and four heirs each read every index of a log. Where cores are short that sets the time, and the gain is small.
The 8-vCPU VMs on which the 10 s were missed are slower than this one, and have not been tried again.
