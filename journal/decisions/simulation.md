# The simulation, and what it found

## The problem

The bugs that lose rows in systems like this one need three or four rare events in one order. Real processes give a few faults a minute and
cannot replay a failure. So all protocol code runs on a `Loop`, and the simulation runs the production `Node` on a fake one.

## Choices

**What counts as the truth.** Clients' histories alone would show a lost write only when a deadline passes, long after its cause, and would miss
a doubled write that nobody was told of. So the checker follows the store. A write is real from the moment that it enters a log's unbroken prefix, and a version is read
down to its rows when a head first names it. Most failures are then reported at the very put that causes them. The price is a second reader for segments and heads, which must follow the formats.

**Where faults fall.** A takeover's steps are a tiny share of all requests, so faults at random times seldom hit them. Traps wait for a given step, told by its store request, and then
pause, kill or delay. Each seed uses only a few kinds of fault.

**Cost.** A pause of a day would be 200,000 heartbeats a node, so instead all clocks jump while one node stays paused. Manifests are read with a cached Avro schema, and Parquet with its column decoders but without Hadoop.
2,000 seeds took 413 s of CPU, warm-up included, on a busy machine.

**Time bounds.** They cannot hold under arbitrary faults, but a simulation that never checks them would have missed bugs 3, 4, 5 and 8 below. So three seeds in ten keep to faults that the promises cover, and check the bounds throughout.

## Bugs that it found

None lost or doubled an acknowledged row.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Nodes froze each other without end | A watcher's "last confirmed" time began at 0, and a monotonic clock may be negative | It begins far in the past |
| 2 | Every merge of manifests failed | Avro knows Iceberg's maps only once one of Iceberg's classes has been loaded, and nothing in a node loaded it | The reader loads it |
| 3 | Streams stalled for over 15 s after a takeover | A write that queued behind a cold ID lookup began its own only in turn: one write for each trip to the store | Lookups start on arrival |
| 4 | Commits took 5 to 9 s, for 15 s after a fault had ended | Contention slowed the committer, so owners passed over it as too slow, which kept up the contention | A committer whose swaps get answers is waited for |
| 5 | 10 s broken for an owner cut off from its peers | It waited out two silent peers again every 5 s, began from a head that was sure to be stale, and after two losses moved to a slower path, and so lost again | Silent peers are pinged in the background. A lost flush is retried at once, and mail is exchanged alongside |
| 6 | A bucket's owner had no record | A peer's call made a node assign a bucket to itself before it had joined. Had it died then, nobody would have taken over | Only members assign |
| 7 | A takeover threw, and would have on every try | An owner stops keeping a dropped table's write IDs. Its heir demanded them before it looked at the head | The head decides first |
| 8 | Writes waited 12.7 s after a second failure | Buckets that a dead node never wrote to are freed only when it is retired, and each heir sat out all the others' turns first | The first heir follows the others' progress. That seed now takes 8.3 s |

Bugs 4 and 8 broke no check. They showed as the slowest seeds, which every run prints. Bugs 5, 6 and 7 each failed about one seed in 3,000.

## False alarms

Each of these was the simulation's own mistake.

- One swap can commit an import and drop its table, so "committed" was a true answer though no version ever showed the rows.
- Between a drop and the closing of its buckets, nodes that have not heard of it may log anything, even at offset 0 again. Nothing reads that. What matters, and is checked, is that none does so once the name is used again.
- A schema change makes a new metadata file for the same version, so with no grace period the old one may go while its version is current.
- Clients that reconnected at random kept choosing paused nodes, and took 15 s over a handoff of 4. They now avoid a node that would fail a ping.
- Clients that were refused for overload stayed with one forwarder, which had room for five writes, while the owner sat idle. They now look up the owner.

## Removing safeguards

The first run of `bin/remove-safeguards` caught 32 of 33 removals, each within the first 50 seeds. Three of them were stopped by a node's own check, before the simulation's saw any harm.
It missed the rule that write IDs are not collected during a takeover, in 1,500 seeds: another heir always finished before the collector came by. A fault that holds one step for all heirs was added for it.

Four more entries followed. Two of them needed faults of their own: a slow join, and a compactor that sleeps until its files are orphans.

One removal escaped 1,200 seeds: the fence by which a search for orphans stops rewrites that are under way. No other rule covers it. In a directed test
(`UpkeepTest.aRewriteThatSleptWhileItsFileWasDiscardedCannotCommit`), without it a compactor woke and committed a file that had been deleted.
From reading the code, the seeds missed it for two reasons. The sleeping compactor mostly slept *before* it asked whether it was frozen, so that question stopped it. And when it slept later, its manifest
was already on the store, where the collector of a table with a short grace soon fences it for reasons of its own. A fault that pauses it just before that put catches the removal at seed 287.

## 103,050 seeds

They ran on ee36ef5, spread over rented machines, and one failed. In seed 249010 a takeover that had just failed, and so begun a new reading of the log,
went on with a table that the old reading described. It threw, logged an error and succeeded a second later, so no promise broke. Our first guess at the path
was wrong, and the seed said so. Estates now keep the reading that they came from. That seed passes with the fix; the whole range has not been run again.

## 100,000 more

Seeds 200,000 to 299,999 ran on 8c9bf9a (the first 20,000) and c7c546a, and again one failed. In seed 270779 a node with a buffer of 8 kB was still working off
a storm's backlog 15 s after it should have finished, with writes going through all the while. Its rows sat in the buffer until their tick. 504e45f cuts flushes early in that state
([overload.md](overload.md)), which should cure it. A change of protocol changes what
a seed does, so replaying it there proves little, and the range has not been run on that commit.

## A robot that went back in time

One seed in 100,000 had a good write refused as `id_reused`, 10 ms after it was acknowledged. The node was right. Two of the robot's loads of the table had overlapped, and the older ended last, as P5 allows.
So the robot repeated the write without a column that its first try had filled. A simulated stream now ignores a schema older than its own. The check is unchanged.
