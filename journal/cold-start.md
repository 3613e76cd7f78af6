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

## What is left

Six cold nodes on 8 vCPUs are at the limit, and can still miss it. In the one full run with these changes the rig failed to restart a node, but its log had a takeover that ended 11.9 s after the first node was ready.
