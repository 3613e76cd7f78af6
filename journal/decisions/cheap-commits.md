# What a commit writes

## The problem

A fleet makes about 100 commits a second and may spend 500 puts a second, of which the log takes about 150. An Iceberg commit is a manifest, a
manifest list, a metadata file and a pointer: five puts with the data file. Iceberg's own commit path had measured 3 to 16 ms of CPU,
and 14 s when it merged manifests. It also uses its own threads, clock and randomness, which a seeded simulation cannot have.

## Options

1. Iceberg's path on a buffering file layer. Ruled out by the CPU and by the simulation.
2. Write all four objects ourselves. Five puts, and a metadata file of about 160 KB each time.
3. Keep the latest snapshots in the head, and write the metadata file only for a checkpoint or for a reader.
4. Keep the new *files* in the head too, and make a version of them only for a reader. Built later; see below.

## What we chose

Option 3. A load must name a metadata file that exists, since Spark's executors open it by that name. So the first load of a version writes it.
That alone would add a trip to each such load, and a put for each node that is asked. So a node that is asked for nearly every version tells the
committer, which then writes the file alongside each commit for the next 30 s.

Owners encode their files' manifest entries, and the committer only joins the bytes. Merges are prepared off the commit path, eight
manifests to one, and ride along with the next append. They cost no version, and cannot fail an outside writer's commit.

History keeps 200 recent versions and at most about 50 older ones. From commit 500 to commit 50,000, the bytes of a commit grew by 7% and
a load by 16%.

## From 780 puts a second towards 500

`fleet` made 780, and 480 of them were 288 quiet tables at five puts every 3 s. The log, the heartbeats and the busy tables leave those about 290.

| Idea | Verdict |
|---|---|
| Only flush less often | Five puts need 5.2 s between flushes, which breaks the 5 s aim and leaves a takeover no room |
| Name an older metadata file, or the head itself | An engine that opens the file would see another version than it loaded, and Iceberg's Java client ignores a load whose location has not changed. Not built. |
| One object as both manifest and list | Every record would have to be valid as both. Not built. |
| Let a reader decline the file | Built. A poller that never opens it saves a fifth of a quiet table's puts. It gets a null location, so no load names a file that is not there. |
| Flush every 4.2 s, and busy tables every 2.1 s | The longest that keeps a quiet table's p99 under 5 s. Tried, and then shortened to 3.6 and 1.8 s. |
| Absorb seven small manifests into the eighth, from memory | Chosen. It saves a merge's put and its eight gets, and parsing Avro's schema for each. |
| A head that lists new files | Lost; see below |

On 288 polled tables and two nodes, these took 532 puts a second to 313, and 1.42 cores to 0.99 (one run each, on four cores of a busy machine).
The whole of `fleet` then made 518 with pollers that decline the file, and 596 with stock ones. **Both miss 500**, and declining is a change to the readers, so `fleet` keeps
its stock ones. The busy tables' p99 was 3.4 to 4.0 s, against an aim of 3.5. With the puts out of reach either way, we took the time back: 1.8 and 3.6 s.

The profile had nothing of ours above 6%. A store request costs a node more than building a commit does, mostly in system calls and in waking threads,
so we cut requests and left the JSON alone. A load is still one conditional get, because nothing but the store can prove that a head is current.

A slower pace also spends some of the 10 s. In the simulation at 4.2 s, with 40 quiet tables on each of four nodes, the slowest write was visible after 7.2 s when one node
paused, and after 8.2 s when a second paused during the takeover (24 runs). With tables of 16 buckets it was 9.3 s, as their rows may also wait for a dead committer, so
those keep the busy pace. Real nodes confirmed it: 9.0 s, when such a table's committer was cut off from the store. We first measured with crashes, got 6.5 s, and doubted it: pauses are the worse case.

### The head that lists files

In `ef43003`, a commit of flushes only adds their manifest entries to the head. A load, any other change, or the 16th flush makes one version of them all. `CommitCosts` gives these
puts for each commit, without its data file, and the mean time of a load that names a metadata file:

| Commits for each load | A version every commit | Files in the head |
|---|---|---|
| 1 | 4.04 puts, 129 ms | 4.04 puts, 130 ms |
| 4 | 3.31 puts, 254 ms | 2.00 puts, 524 ms |
| 16 | 3.13 puts, 310 ms | 1.20 puts, 245 ms |
| 256 | 3.08 puts, 441 ms | 1.14 puts, 302 ms |

The last two rows flatter it, because their loads fall just after a 16th flush. It would halve the bill of a table that is seldom read, data files included. But it saves nothing on one that is
polled, as all of `fleet`'s are. It also turns a load into a commit, which a dead committer can delay, and "in a committed version within 10 s" would hold only for a reader
who asks. Older nodes would drop the listed files from a head, so it needs a new format too. We reverted it. For a fleet whose tables are mostly unread, it is the next thing to build.

## What went wrong

- Iceberg lets a manifest entry inherit its snapshot's ID, which suited entries that are encoded before the snapshot exists. Iceberg's Java readers
  agreed. But a PyIceberg 0.11 delete failed on them, and its source showed why: the setter for the inherited ID writes over the
  entry's *status*. By the same code a deleted entry counts as live, so compaction would have doubled rows for every PyIceberg reader. Every
  entry now names its snapshot, and an import chooses that ID with its plan.
- Reading manifests worked in the module's tests and never in a node. Avro learns Iceberg's map type when one of Iceberg's classes
  is loaded, and the tests had happened to load it. The simulation found that every merge failed.
- Iceberg's builder checks the snapshot log against the system clock, so outside commits are applied to metadata without one. With no log
  at all it throws when a snapshot is removed, which Iceberg's catalog suite found. It now gets a log of one entry.
- "Complete through" was first the oldest of the buckets' last flush times, so one idle bucket stopped it for good. Assuming the 10 s
  would have been wrong just when it matters. The committer now asks where idle buckets' streams end.
