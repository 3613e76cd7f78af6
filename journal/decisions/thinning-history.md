# Thinning history without misleading engines

## The problem

A streaming table makes a version a second, and metadata that kept them all would make each commit dearer than the last. We kept the latest 200 and a few older ones for
time travel, and simply dropped those between. Each older one was readable, and we had tested no more than that. But engines walk from child to parent:

- Iceberg 1.9.2's `expireSnapshots()` took the cut-off versions for rollbacks, and deleted what they had added. On real nodes, 1 row of 40 was then in a missing file.
- An incremental scan with no start gave 7 of 40 rows, and no error. A new Spark stream did likewise.
- A tag was no ancestor, and so no start. A sink would not have found its last commit.

## Options

We read how Iceberg's scans, Spark's stream source, commit validation and both clean-ups use snapshots. Only the last was built.

| Option | Verdict |
|---|---|
| Keep only an unbroken run | No time travel. A tag holds the whole run since, so commits grow dearer. A read from the start is still short. |
| Point each kept version at the one before | Incremental reads are short, now from tags too |
| Bridge each gap with an `overwrite` | Spark's streams stop there, but `IncrementalAppendScan` skips it without a word |
| Bridge with an append of a file that does not exist | Loud, but it breaks metadata tables, and a tag is still no start |
| Let the kept version's own ID stand for all that came since the last | A Spark stream that stopped in that version would read files twice |
| Bridge with the difference between the two versions | A compacted file mixes rows from both sides of the start |
| **New snapshots that append the original files, and then remove what the gap removed** | Chosen |

A gap becomes up to three: an append, one snapshot for all the rest, and an append for what followed the last of those. Two would do, but then both would have the same
sequence number, or one would have a number that it does not match. The middle one must be honest about removed files: a merge-on-read `DELETE` checks there that its files
were not compacted, and would otherwise be lost. Once the oldest version expires, a root appends all that the table had.

The price is that small files stay for five days after their compaction, and that the root lists every file again. So the age limit moves in fifths, which is once a day.

## The guard branch

Iceberg's Java library cleans up after every snapshot that went between its load and its commit, so also after those that we joined meanwhile. With only a main branch it deletes
what they removed, which a joined append still has. Holding joins back around an engine's commit would have made safety depend on clocks, and refusing expiry would have broken users' jobs.
Every release that we read checks reachability instead if there is a second branch with a snapshot of its own. So a table gets an empty one when it first needs it.
It also protects history that an earlier release cut, from the very commit of the engine's expiry: 1.9.2 then lost no row.

## Cost

`CommitCosts`, with a compaction every 48 commits; one run each, on a busy machine, so the CPU figures are rough. "Before" also lacks other changes to commits of the same days, and "after" the one put and get for each join that copy a list.

| For each commit | Before, at 500 | at 50,000 | After, at 500 | at 10,000 | at 50,000 |
|---|---|---|---|---|---|
| Puts | 3.20 | 3.20 | 3.28 | 3.34 | 3.31 |
| Gets | 1.09 | 1.16 | 1.47 | 1.61 | 1.56 |
| KB put | 24.8 | 26.4 | 28.2 | 31.6 | 31.9 |
| CPU, ms | 0.45 | 0.30 | 1.34 | 0.77 | 0.80 |
| A whole load, KB | 138 | 183 | 158 | 224 | 244 |

Reading each version's own manifest would have cost two gets a commit. Firth's appends keep all entries, so a join reads only the last of each series of them.

## No history without its beginning

A root was at first always written after the fact. So for a while after an engine's expiry, and after an upgrade, a read with no start was short and gave no error.

| Option | Verdict |
|---|---|
| A root at once, that shares the oldest version's manifests | Scans take only entries that the snapshot itself added, so every entry must be written again |
| Accept the expiry, and keep the snapshots until the root is there | The engine is told that they went, and it needs a mark that lasts |
| Hold loads until the root is there | Chosen for an upgrade, which happens once. After each night's expiry it would stop a large table's readers for minutes. |
| **Write the root first, and put it in the expiry's own swap** | Chosen. Only the engine that expires waits. The node tries three times, as a join may change the oldest snapshot meanwhile. |

The check on loads also catches any other way to a missing parent, such as a tag on a staged snapshot whose parent has gone.

## What it does not do

A Spark stream names its place by a snapshot's ID, and a statement its start. We cannot know which IDs those are, so a long absence needs a tag. Without one it is an error.

## What went wrong

- The collector skips the manifests of a snapshot whose child keeps them all. After a splice that is untrue of the child, and of a joined append that leaves out empty manifests.
  We foresaw the first. The second we found while chasing a test's leftover files, which also showed that an engine's manifest list was never collected if such a child followed it.
- We changed a snapshot's parent, and the guard's time, in place. Iceberg's check of reachability compares whole snapshots, takes a changed one for expired, and deletes its manifest list.
  The test of that race had passed, but it also passed without the guard: it never joined the compaction. Once it could fail, it did. A snapshot that changes now gets a copy of its list.
- The first version mended old history only at a checkpoint or on an idle table's second sweep. A trial of the upgrade with real engines showed an idle table still short.
- Spark's stream counts a manifest's old entries when it places the next one's new files. So a commit of several manifests no longer absorbs earlier ones. That comes from reading its code.
