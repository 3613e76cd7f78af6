# The Python client kept every writer that it had made

**Found by** the test of the clients. A program that opened a writer for each job grew by 21 kB a job.

**Cause.** The client's list of writers to close only grew.

**Fix.** It holds them weakly. An open writer is kept by the handler that closes it at exit, so one that its user has dropped is still closed with the client.

**Test:** `test_a_client_frees_closed_writers_and_closes_those_that_were_dropped_open`.
