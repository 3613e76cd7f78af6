# A child of multiprocessing ended with its writes unsent

**Found by** the test of the clients. A `multiprocessing.Process` made its own client, wrote 100 rows and returned. None arrived, and its status was 0. With `spawn`, or an explicit close, all did.

**Cause.** Writers were closed by a handler in `atexit`. A child of `fork` or `forkserver` drops those handlers, and ends with `os._exit`.

**Fix.** Such a child does wait for its threads. Its first writer starts one that waits for the main thread and all others, closes the writers, and ends the child with status 1 if a write failed.

`multiprocessing.util.Finalize` was rejected, from reading: before Python 3.13 it runs ahead of the child's other threads, and would close writers that they still use.

**Test:** `test_a_child_of_multiprocessing_ends_as_a_program_does`. Its four cases with a fork fail without the fix.

**Left:** a `Pool`'s `with` block kills its workers, and a killed process sends nothing more. The manual says so.
