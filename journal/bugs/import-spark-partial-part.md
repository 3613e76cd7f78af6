# The Spark example committed part of its rows

**Found by** the test of bulk imports, in 0.2.0. The test of the clients then found a second trigger.

**How it showed.** The job was killed from Spark's page, or lost a Python worker, and was run again: "Committed 5171036 rows" of 6,000,000, and exit 0.
On two executors, the loss of one gave the same within a single run.

**Cause.** When Spark stops a task, or the task's shuffle fetch fails, the Python worker's batches end exactly as if they were complete. The worker reported what it had, and a part's first report is final.

**Options.**

| Option | Verdict |
|---|---|
| `expected_rows` in the plan alone | The short part still wins, so the import could never commit |
| A last marker row in each part | Needs a sort of every part, and says nothing about a source that has changed between two runs |
| Tasks hand their attempts to the driver, which reports those that Spark calls successful | Trusts Spark to fail every such task, and again misses a changed source |
| A first pass pins each part's count and checksum in the plan | Chosen. It needs no knowledge of how an input ended. |

**Fix.** A task reports only if its rows match the plan's count and checksum. A second run over another source has another plan, and gets 409. The checksum is a sum of 32-bit hashes of the rows' JSON, which has times to the millisecond.
The driver reports parts without rows, since Spark may start no task for them.

The clients had no way to be safe either. A report now takes `expected_rows`, and a node refuses other files while leaving the part missing. Python's `write` requires it for an iterator in a Spark task.
Nothing can make a node see that a program's own input was short, so a program that copied the old example must copy the new one.

**Tests.** `test_import_spark_faults.py` ends a task's batches early, which a real kill does only in a race. Also `CommitChecksTest.aPartThatIsCutShortIsLeftToALaterAttempt` and `test_a_spark_task_must_show_that_its_input_was_whole`.
The example was also struck 16 times at random points of 32 parts, locally and on two executors: the job was killed 6 times, a Python worker 5 times and an executor 5 times.
Each run left no table or all 8,000,000 rows once, and each of the three imports finished.

**A failure.** The first campaign had parts so small that most were done before the kill arrived, and struck only seven times.

**Cost.** The source is read and hashed twice. The first pass shuffles only one row for each part and task.
