# A signal during a Python close lost writes without a word

**Found by** the test of the clients. A program had the usual handler for SIGTERM, `sys.exit(0)`. The signal came while its writer was closing and a node was paused: none of 100 rows arrived, and the status was 0.

**Cause.** An interrupted `close` gave its writes up and took the writer off the list for the exit, though it had reported nothing. The handler at exit caught only `Exception`, so a signal there also skipped the remaining writers.

**Fix.** A writer leaves that list only when a close reports. `SystemExit` gives nothing up, since the exit waits for the writes, as it does if the signal comes a moment sooner. Ctrl-C still gives them up, and the exit then prints that and gives status 1.
At exit, an interrupted close is simply made again.

**Test:** `test_a_close_that_is_interrupted_hides_no_write`. All four cases fail without the fix.
