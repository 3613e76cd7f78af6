# An erasure left a partition's value on the store

**Found** by [erasing as a user](../runs/erasing-as-a-user.md), in two places. The other three came from going through every object that can hold a path or a summary.

**Cause.** The erasure looked for rows and bounds. Engines also write `robot=17` into paths and summaries, which Firth's own files never do.

| Where | Fix |
|---|---|
| Position delete files whose data files are gone, and their manifests | The last commit copies the delete manifests without them. A delete file stays if a live data file fits its partition, sequence number and bounds. |
| Summaries, in the files of the metadata log | The log starts again when the history is cut |
| Partition statistics, which can keep a line for an empty partition | All are dropped. Engines can compute them again. |
| Uncommitted position delete files | Named as obstacles, and deleted with force |
| Firth's index of manifests, and the collector's notes, which have paths | The index is a cache, and is deleted. The erasure waits for the notes whose paths have a `=`. |

Reading each delete file would tell exactly which are dead, but an ORC or Avro one would then become an obstacle. One that stays by the rule above shares its partition with a live file, so it gives nothing away.

A rollback between the search and its commit could bring a data file back and still lose its deletes. A rollback therefore now fences the erasure. No test has that race.

**A side effect.** A copied delete manifest has a new sequence number, so compaction leaves alone the small files of that moment, as after any engine's delete.

**Tests.** Two in `ErasureTest` search the keys and decoded bytes of every object. None has a note that outlives its files.
