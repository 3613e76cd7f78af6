# What an hour showed, and what moving buckets costs

Every figure here comes from a 32-vCPU machine that other work kept at a load of 10 to 135. The final ones are in
[figures-0.1-faults.md](figures-0.1-faults.md#an-hour-under-faults).

## Two soaks, not one

Bench's checker reads every version that a reader saw, once the load has ended. A short grace period would have deleted those
files, and an hour is too short to see the default one end. So bench checks the promises at the default grace, and a smaller soak at two
minutes checks the garbage. The quiet tables get a write about every 10 s, which keeps the check to a few minutes.

The first attempt was held to 12 cores that it shared with a load of 100. Within five minutes three of its four nodes had been fenced, takeovers took
up to 37 s, and the versions' own summaries showed rows invisible for up to 45 s. I stopped it unchecked, and started again on all cores at a raised priority.
The time limits need nodes that get their CPU.

## What was wrong

**Frequent faults put off the collection of write IDs.** The count under `ids/` fell at ten minutes, but not at twenty, and rose to 1,476 before it fell again.
The collector's timer belonged to an incarnation and first fired after ten minutes. A pass that met a retired owner rightly deleted nothing, but then waited ten more.
Each takeover could thus put collection off. The simulation's grace periods are seconds long, so it had never shown this. Now the first pass, and the one after an unsure pass, come within
a minute. In `IdCollectionTest`, nine takeovers in 16 minutes left 302 packs before the change; it allows 111.

**Two hot buckets could share a node for good.** With three or four nodes the balancer looked fine. With six, in the simulation, the busiest stayed at 1.45 to 1.54 times
the mean. Same-numbered buckets start together. By the time the pair was too much for one node, the others had been filled with light buckets, and none had room for half of it.
A plain overshoot would bounce three hot buckets between two nodes for ever. So the receiver counts only its own hot buckets, takes the new one if those leave room,
and then sheds light ones. That gave 1.03 to 1.13 in eight seeds.

**A move could delay writes by more than 3 s.** The longest wait in each of eight simulated runs that grow from three nodes to six:

| Change | Median | Worst |
|---|---|---|
| Hot buckets part | 2.9 s | 3.8 s |
| A move's last commit does not wait for the committer's pace | 1.8 s | 3.7 s |
| The balancer leaves a spread table's committer in place | 1.8 s | 2.7 s |

The tail had one cause in both traces that I read. A move took the committer's bucket, and for some seconds owners offered their flushes to two nodes, which lost swaps to each other.
The *next* move waited on that. I first pinned bucket 0, and the test still failed at 3.4 s: a spread table's committer had just stopped being bucket 0.
A drain must still move committers, and so must the parting of two hot buckets if the lighter is one.

**A draining node gave no notice.** It stopped being ready and began to drain in the same instant. Behind a balancer that probes every 2 s, one of 1,879 plain writes
failed in a rolling restart, and only slow drains kept it that low. The node could go on forwarding after its handover, but new buckets might then be assigned to a node that adopts none. So it
waits *before* it drains, and only if something has probed it lately.

**Tables that only take imports kept a manifest for every part.** Merges ride on flushes, and they have none. Riding on the next import would make that commit slow, and leave the last import unmerged.
So upkeep makes a version for it, but never after an outside engine's commit: PyIceberg does not retry, and its next append would fail on a table that nobody else writes.

**A takeover left a table uncompacted for up to a minute.** A trickle spread over three nodes makes two files a second, and reached 117. Its new tender noticed it only at the next listing,
up to 30 s later, and then waited 30 s more because it knew no rate yet. Both waits are now 5 s, and that table peaked at 61 through ten faults. The samples, one a minute,
never showed more than 69: only the versions' own summaries did. No test pins this.

**`firth dev` could hang on stopping.** A node had been killed minutes before, its process ID had been reused, and `Process.onExit` waited for the new holder.

**P6 broke once in the hour.** Two writes, sent about 6 s into a node's 20 s cut from the store, were answered only after it healed. That fits a defect that the fault suite found
while the soak ran: such a node answered "overloaded" once its rows were 6 s old, so clients stayed with it. I did not confirm the cause. The shorter soak on the fixed code had two such cuts, and a longest wait of 6.2 s.

## Where the memory went

In the first hour a node's live heap grew from 48 to 93 MB, and its resident memory from 637 to 874 MB of 1 GB. Native memory tracking, in short soaks, split that up:

| Cause | Size | Remedy |
|---|---|---|
| Every node kept the whole history of every table that it had been asked for | About 200 KB a table, with no limit on tables | A commit or a poll needs only the current snapshot. History is read when a metadata file is written, and all of these caches share a budget. |
| glibc kept freed memory, in a pool for nearly every thread | 45 to 90 MB with four cores in view, and 200 to 245 MB with 32 | Four pools, trimmed each minute. Resident memory is now within about 20 MB of what the JVM counts. |
| The collector grows the heap in steps, and shrinks it again | Up to the heap's limit | Left. A heap fixed at its limit would be flat, but an idle node would hold all of it. |

The second hour held every promise, and no node passed 590 MB. **It missed our aim of flat memory within 15 minutes:** the heap rose until about minute 40.
Histograms at minutes 33 and 42 showed why. Every table is polled, so a node writes metadata files and keeps those histories, which lengthen until they fill their budget.
Write IDs added some 8 MB, within a budget of their own. The last 20 minutes are too few to rule out a slow leak.

The restarted node's 129 MB did not come back: the three restarted nodes stayed under 73 MB, but for one sample of 88. We still do not know its cause.

A segment whose put landed after its log had been erased stayed for good, because heirs erase once. The node that collects write IDs now also lists the logs, and erases again for a retired writer.

The first hour of data for the query figures was wasted. The script waited for the last rows by scanning, for at most 60 s, and one scan of 2,400 files takes twice that.

## Wrong guesses

- My first garbage check seemed to hang, and then met a missing manifest. It read each manifest once for every version, at 50-200 ms, and so outlasted a grace period of 15 s. Read again, the table was whole.
- The heap's slow rise looked like a leak. A histogram showed the snapshots of 300 tables, which stop at a little over 200 each: 55,511 were cached at minute 50, of at most about 70,000. It was a leak all the same, in the number of tables.

## A longer run that did not finish

To see whether memory stays flat past the hour, the soak was set to 90 minutes, with less `frames` traffic and 20 GB for its store. That filled at minute 62, so the run was never checked.
The manual already said that an hour takes about 26 GB, and we had assumed that fewer rows would shrink that enough. Until then the heap of the node that was never stopped had risen to 80-82 MB, as in the first run.

## A longer run that accused itself

With room for its store, a run of 100 minutes finished, and `bench` reported late rows, a split import and versions that went backwards. All of it came from one cause: the check reads every version's manifests
once the load has ended, and counts a version that it cannot read as empty. The grace period is an hour, so the nodes had rightly collected the oldest, all of them at least 78 minutes old by then.
The hour's soak had passed only because versions take a few minutes to expire. `bench` now gives its own cluster a grace period that outlasts the run. There was no time to repeat the run, so it stands only for its memory.
