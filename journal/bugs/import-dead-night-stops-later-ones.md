# A night that died held up the later nights

**Found by** the test of retries, on 0.4.0. One case was known from [using imports](../runs/imports-as-a-user.md).

| Case | What happened |
|---|---|
| `plan --new-files` after a night that died | It gave the old import, so the night's own files were left out with exit 0 |
| `--replace` died or had no rows, and its files then changed; or a file of `--new-files` had gone | Every later run asked for an abort |
| The first night died, and the next had a new `--id` | The table's name stayed reserved |
| Job and node died between storing the plan and opening it | Every later run was refused, and so was an abort |

**Cause:** the planner could only resume an earlier run or refuse. It also took the 404 of a plan that was never opened for a free ID.

**Fix.** `OpenRuns` aborts a run of the same job that cannot be resumed and is not running, says so, and the job plans afresh. For `plan`, that includes a run which lacks new files. A recurring job passes over an ID whose plan was never opened.
`--new-files` also succeeds on an empty folder on a disk, as the manual said.

| Option | Verdict |
|---|---|
| Abort a running import too | A job that takes longer than its period would never commit |
| Add the new files to a missing part | There may be none, and it races with workers |
| Store an aborted outcome for the plan that was never opened | A paused node could still open it. Passing over the ID is safe, since commits already refuse a file twice. |

**Cost:** the aborted run's finished parts are done again. A killed run counts as running for about 30 s.

**Tests:** four in `test_import_nightly.py`, and `test_a_plan_that_was_never_opened_does_not_stop_the_next_night`.
