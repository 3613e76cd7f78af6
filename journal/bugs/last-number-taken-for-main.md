# Deleted rows came back when a branch was published

**Found by** the test of tables, on 0.6.0, with no fault.

- PyIceberg loaded a table, a branch with position deletes was published, and PyIceberg's stale delete of another row in the same file was made on the latest version. The published delete was undone.
- The same happened to an erasure's copy of a file, and the erasure then expired the versions that were right.

**Cause.** Both looked for changes numbered above the table's last number at their start. A branch's version has its number before it is published, so it passed as seen.

**Fix.** What someone has seen is the number of `main`'s tip.

| Who | Now goes by |
|---|---|
| A rebase | The commit's parent. If that was thinned out, the last synthetic snapshot up to its load. |
| An erasure's copy | `Version.mainSequence` |
| A load's token | `main`'s tip |
| A scan or a stated snapshot, which may be a branch's | The last version of `main` among its ancestors |
| "What the table had a grace period ago", and Trino's time | The snapshot log, which has the time of publication |

The last three were found by reading. Each let an overwrite remove rows that were staged before its load and published after it.

**A plan that was wrong.** We meant to change `Version.sequence` itself. But an erasure's cut uses it to say which files are older than the erasure, and there a staged file must count as older. So there are two numbers.

**Cost.** A PyIceberg commit whose parent has been thinned out is also refused if another engine committed shortly before its load. Its retry passes.

**Tests.** All six cases of `PublishedBranchTest` fail without the fix.
