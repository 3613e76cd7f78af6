# A child of multiprocessing ended with its writes unsent

**Found by** the test of the clients. A `multiprocessing.Process` made its own client, wrote 100 rows and returned. None arrived, and its status was 0. With `spawn`, or an explicit close, all did.

**Cause.** Writers were closed by a handler in `atexit`. A child of `fork` or `forkserver` drops those handlers, and ends with `os._exit`.

**Fix.** Such a child does run `multiprocessing`'s finalizers. The last of them closes the writers, and ends the child with status 1 if a write failed. Before Python 3.12.4 they run ahead of the child's other threads, so there it starts a thread that waits for those.

**A first fix was wrong.** It started that thread with the first writer, on every Python. The check of the fix found that a child which joins all its threads then hung, and that its own exit handlers found the writer closed.

**The second had two faults too,** found by the next check. In a child that imported the client itself, the ordinary exit handler reported the failure first, and the finalizer then saw none: the status was 0. It now looks at both.
And importing `multiprocessing.util` in every program moved its exit handler behind ours. Both cases of `test_the_exit_does_not_depend_on_when_the_package_is_imported` fail without these.

**Beside it,** that check found an older fault. A program's main thread returned, and another thread's first write failed with "can't register atexit after shutdown": pyarrow imports pandas then, and pandas a thread pool. The client now imports that module itself.

**Test:** `test_a_child_of_multiprocessing_ends_as_a_program_does`. Its four cases with a fork fail without the fix.

**Left:** a `Pool`'s `with` block kills its workers, and a killed process sends nothing more. The manual says so.
