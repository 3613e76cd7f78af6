# Erasing rows from a table, its history and the store

**This is a design. Nothing here is built or measured.** What exists is an engine's [delete beside streams](deletes-beside-streams.md), which leaves the rows in earlier versions for five days, or for as long as a tag.
A command that says "the last byte is gone" must be right under every fault, and a part of it would be worse than none.

## What it must do

`firth erase TABLE --where CONDITION` removes the matching rows that were acknowledged before it began. It wins against flushes and compaction, survives any node's death, shows progress, and ends when no object on the store has those rows.
Write IDs stay used. A query that is under way keeps its grace period.

## Where a row's bytes can be

| Place | Leaves when |
|---|---|
| Live data files: flushed, merged, imported, an engine's | Erase rewrites them |
| Files that only earlier versions, tags or branches reach | Those versions go, and then a grace period |
| Bounds in manifests, manifest lists and the index of large manifests; partition values | The manifests are no longer reached. A bound of a rewritten file must come from the rows that stay. |
| An engine's equality delete files and statistics files | Rewritten or dropped like data files |
| Log segments, also of dead nodes, and the tails in buckets' records | The log is trimmed past them. A segment is shared with other tables, so a stuck table can keep it. |
| Letters between nodes | After a minute |
| Uploads that were never committed: lost rescues and compactions | The search for orphans, whose second pass is 25 hours later |
| An open import's files, and workers' own files after it has closed | The import's collector |
| Files of engines' commits that failed | Never, today |
| Old versions in a versioned bucket, and backups | Outside Firth. The command must say so. |

Write IDs and digests are hashes, and stay. An ID such as `robot-17:42` is in the log as text, and goes with it.

## The design

**State.** A record `tables/<uuid>/erasures/<id>`, swapped, holds the condition as Iceberg's JSON expression by field ID, the phase, counts and a cursor. The head lists open IDs, so the table's tender finds them and any later tender goes on.
The condition may itself be personal data, so the closed record keeps only its hash. `PUT /api/tables/{table}/erasures/{id}` opens one and can be repeated, `GET` gives progress, and the command polls.

1. **Cut.** Wait for a version whose `firth.complete-through-ms` is past the opening, and record its sequence number and offsets. Streamed rows at or above those offsets stay: a robot that goes on writing cannot keep an erasure open.
   Open imports are named as in the way.
2. **Rewrite.** Go through the manifests whose files the condition may match, in order of sequence. Hand batches to nodes as compaction does, and commit each as an `overwrite`. That is a change of manifests, so flushes never conflict with it.
   The head's hold keeps compaction off, but safety does not rest on it: the phase ends only when one pass over one version finds no matching row, and a compaction that began earlier fails as its inputs are gone.
   - Firth's own files are sorted by key, so for a condition on the key only one or two row groups of 64 are decoded. The rest are copied as bytes.
   - Other files need Iceberg's generic reader and writer, which are too heavy for a node's heap beside writes unless a row group's size is checked first. Delete files must be applied while a file is copied.
3. **History.** Every version before the last rewrite may reach the rows. Expire them all behind a new root, in one change, whatever their age. Tags and branches among them are named, and the erasure waits; an option drops them.
   Rewriting each old version instead would keep time travel, but costs a copy of every compaction's inputs for five days, and changes what a snapshot's ID means. An incremental reader from before the erasure gets an error, and not a short read.
4. **Wait.** The collector deletes the released files after the grace period, as ever. Do not shorten it.
5. **Prove.** List the table's folder. Every object named before the end of step 3 must be reached by a retained version or be gone. Discard what is left, which covers orphans and engines' failed commits, and wait again.
   Then read every node's record: each log that existed at the cut must have been trimmed past its position then. Only then is the state `erased`, with the time.

A put that a dead node sent can land later than any listing. The search for orphans has the same limit, and the answer should state it.

## How to test it

Rows carry a marker that does not compress. In the simulation, and on real nodes under kills and pauses, search every object for it once the state is `erased`, decoding Parquet and Avro. Check that every other row is there once, that a repeat of an erased write
is a duplicate, and that a version loaded before step 3 reads for its whole grace period. Leave out each step in turn, to show that the search can fail.
