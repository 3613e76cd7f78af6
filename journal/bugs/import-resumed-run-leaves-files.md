# A resumed run succeeded without the new files

**Found by** the test of retries. [The first fix](import-dead-night-stops-later-ones.md) aborted a dead run, but a killed run counts as running for about 30 s. Within that time `plan --new-files` still gave the old import and exit 0. The test passed only because a note was printed.
Reading showed the same mistake in a run that is resumed by its `--id`, in `plan` and in the whole command, with no note at all.

**Cause:** nothing compared the import that was returned with the files that were found.

**Fix.** `plan` makes that comparison for every resumed import. If files are left, it waits up to 35 s and plans again: by then a dead run can be aborted, or a live one may have committed. If files are still left, it fails.
With an `--id`, `plan` fails at once, and the whole command commits the import and then fails.

| Option | Verdict |
|---|---|
| Fail at once | A scheduler's immediate retry would fail too |
| Stop waiting as soon as the run is not running | That would catch a live run between its last part and its commit, and abort it |
| Plan a second import of only the new files | If the first is dead, its files are left out instead |

**Cost:** up to 35 s. Machines that each run `plan` to learn the ID fail if a file arrives between them.

**Tests:** `test_a_plan_outwaits_a_run_that_has_just_died_and_refuses_a_live_one` and `test_a_run_that_is_resumed_by_its_id_fails_if_it_leaves_new_files`.
