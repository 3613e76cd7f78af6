# What a commit writes

## The problem

A fleet makes about 100 commits a second and may spend 500 puts a second, of which the log takes about 150. An Iceberg commit is a manifest, a
manifest list, a metadata file and a pointer: five puts with the data file. Iceberg's own commit path had measured 3 to 16 ms of CPU,
and 14 s when it merged manifests. It also uses its own threads, clock and randomness, which a seeded simulation cannot have.

## Options

1. Iceberg's path on a buffering file layer. Ruled out by the CPU and by the simulation.
2. Write all four objects ourselves. Five puts, and a metadata file of about 160 KB each time.
3. Keep the latest snapshots in the head, and write the metadata file only for a checkpoint or for a reader.
4. Keep the new *files* in the head too, and make manifests only for a reader. Two puts for a table that nobody reads. We did not build it:
   every version needs its own manifest list for incremental readers, so a load could owe dozens of puts.

## What we chose

Option 3. A load must name a metadata file that exists, since Spark's executors open it by that name. So the first load of a version writes it.
That alone would add a trip to each such load, and a put for each node that is asked. So a node that serves a load tells the
committer, which then writes the file alongside each commit for the next 30 s.

A commit costs 3.2 puts and 25 KB besides its data file, and 0.2 to 0.4 ms of CPU once the JVM is warm (on a busy machine). **This misses the
budget.** With their data files, 100 commits a second are 420 puts when no table is polled and 520 when all are, and the log leaves only 350.
That allows 83 or 67 commits a second. Only option 4, with few readers, can do better.

Owners encode their files' manifest entries, and the committer only joins the bytes. Merges are prepared off the commit path, eight
manifests to one, and ride along with the next append. They cost no version, and cannot fail an outside writer's commit.

History keeps 200 recent versions and at most about 50 older ones. From commit 500 to commit 50,000, the bytes of a commit grew by 7% and
a load by 16%.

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
