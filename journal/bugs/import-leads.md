# Leads on imports that needed no change, or allow none

**Found by** the tests of bulk imports, upgrades and reports, and in the project's own records. These verdicts are from reading the code, unless they name a test.

| Lead | Verdict |
|---|---|
| A CSV line is cut within its last cell | No fix. `7,12` is a whole row, and also the start of `7,125`. Many writers end a file without a line end, so that proves nothing either. |
| Damage in a Parquet page without a checksum | No fix if it decodes, since the result is a valid file of other values. Its footer's bounds cannot decide, as [sound files have false ones](../decisions/statistics-from-pages.md). |
| A commit that was given up is made later | [No fix](late-commit.md) |
| Spark misses UUIDs in files from before 0.3.0 | The cause is [in those files](bounds-of-uuids.md), so only their rewrite mends it. Nodes take no more such files. |
| A `--replace` without rows stops later nights | [Fixed](import-dead-night-stops-later-ones.md) |
| `firth write` ignores `firth.time.nanos` | Not so: `FileWrites` reads it |
| The age of invisible writes lacks a dead node's rows | Not reproduced once its log has been read, in `InvisibleWritesStoriesTest`. No node can know them sooner. |
| An open `--append` import of 0.3.0 adds a file that `--new-files` has loaded since | That is what `--append` asks for |
| An empty cell under `region=NA/` is null | The file's own value is kept, and both are spellings of null |
| `""` under a Hive null folder, and microseconds or a time of day under `--nanos long`, are refused | They stop the import, and lose nothing. Left. |
| The collector warned of each healthy import of 0.4.0 | It no longer does, where no digest was ever stored. No test shows it. |
| Small Parquet inputs are never merged | No promise is broken: the manual lists imported files among those that compaction leaves. [Merging them](import-file-for-each-input.md) would be a feature. |
| `--partition-by 'day(ts)'` on text prints a stack trace | Not reproduced in a run: it prints one line, and exits with 2 |
| Python's `datetime.min` at +01:00 lies in the year 0 | In a run, PyIceberg and `firth scan` read back the exact instant |
| A plan of 0.4.0 that mixes files and relative paths is refused if it is sent again | Left. Nothing is written, and its open import can still be worked on and committed. |
| Pages of inputs are never deleted | They are needed, to [follow a rollback](import-rolled-back-files.md) |
| An open import is never cleaned up | Nothing tells it from one that will be resumed |
| A late copy of a winning attempt stays until its table is purged | Left. It takes a node that is paused for over a grace period in the middle of a copy, and costs only room. |

## The changes that break users of 0.4.0

Each was weighed twice, and all were kept, since each stands between a user and a doubled, dropped or changed row.
The closest case was `--nanos long`, which a `--schema` with a long now needs too. Letting the schema suffice would bring the bug back for nightly jobs, which give it every night: files that change from a count of milliseconds to timestamps would mix two units.
