# An import that committed during a search for orphans lost its files

**Found by** reading, after [the search deleted other objects](orphan-search-by-list.md). Spark's search, given a list of files, picks those that are old and in no version. If an import with such files committed before the deletes, the table named files that were gone, and could not be read.

**Cause.** The search assumes that a writer commits its files within the age limit. An import may stay open for any time. Its commit checked that the files were there, but nothing tells a node that a search has picked them.

**Fix.** A commit first has the store copy every file of over twelve hours to a new name, and commits new manifests (`Renewals`). Spark's procedure takes no limit under a day, so the commit has twelve hours to finish.
A record, named by the digest in the import's mark, tells the collector which copies were committed. Without it, the collector keeps them all.

| Option | Verdict |
|---|---|
| Keep imported files outside the table's folder, where no search looks | It needs no clock and no further copy. But ClickHouse reads no file outside that folder, by its issue 84609, and a reader's grant on one table would miss them. Every import would pay for a rare case. |
| Name an open import's files in a staged snapshot | An engine's expiry deletes those. Under a tag, readers could see half an import. |
| Copy each file onto itself, to make it young | A list that was made earlier still has the old time |
| Refuse to commit old files | The manual says that an import can be resumed at any time |

**A wrong guess.** The first entry judged that copying at the commit would double every import's writes. Only old files need it, so a night's import makes no further request.

**Cost.** Old files are on the store three times until the grace period ends. Their commit takes as long as the copies, and may outlast its client's two minutes. It goes on, and a repeat on any node takes over the copies that are made. Nodes that work on one commit at once can copy a file twice. None of this was measured at a large size.

**What remains.** A search that ends before the commit deletes the import's files. The commit is then refused, so only work is lost. `anOpenImportOutlastsTheSearch` is expected to fail.
A search with a limit of minutes, which Iceberg's Java action allows, can delete the files of any writer's next commit. No writer can prevent that, since its files must exist before a version names them.

**On real processes,** with all clocks moved on by two days, Spark's procedure picked an open import's file and manifest in a dry run. We committed, deleted all that it had picked, and read every row.

**Tests.** Six of the ten cases in `OrphanSearchTest` that concern files failed before the fix. `EarlierStoresTest` commits an old import of each release, and fails for all four without it.
`ImportsTest.onlyWhatAClosedImportDoesNotNeedIsCollected` commits after three days, so it now requires that just the new copies stay.

**A later try at what remains.** The catalog could serve `gc.enabled=false` while an old import is open. With that property set by hand, Spark 4.1.2 refused a search that had otherwise picked an import's file. But it refused `expire_snapshots` too, so one forgotten import would stop a table's upkeep, with an error that names no import. It would not help the latest rows, which are always there. It was not built.
