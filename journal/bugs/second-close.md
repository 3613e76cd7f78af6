# A second close returned at once

The test of the clients closed a Java client from a shutdown hook while the main thread was closing it. The JVM ended with none of 100 rows written. Python's writer and client did the same, since only the first call flushed.
Two flushes at once had a like fault: the first to wake took the failure, and the other returned as if all were well.

Every close now flushes, and every call that was waiting when a write failed throws. A later call does not throw it again.

A Python program whose writes failed in the flush at exit ended with status 0, because Python ignores what an exit handler raises. Ending the process from the handler would skip the other handlers and lose open files' buffers.
So the handler leaves an object in `sys`, which sets the status when the interpreter tears that down.

Open: a signal handler that closes a Python writer can still deadlock, if the signal comes in the microseconds in which `write` holds its lock. That was read, not seen.

Tests: `OutcomesTest.everyCloseWaitsAndReportsTheFailure`; `test_python_endings.py`: `test_every_close_waits_and_reports`, `test_a_write_that_fails_at_exit_fails_the_program`.
