# Python writers that were made very late or very early were not closed

**Found by** the test of the clients. A log handler that connected during `logging.shutdown` lost all its rows, and the status was 0. So did an exit handler that was older than `import firth`, and a writer at the top of a `forkserver` child's main module.

**Cause.** Writers were closed once, by a handler that others could follow. A child that is importing its main module has no parent process yet, so it was not taken for a child.

**Fix.** Python lets go of all exit handlers' arguments after the last has run, and one of those now closes what is left. A child that is still importing registers its finalizer once it has started.
Making late writes wait for their answers was the other option. It would take minutes for a thousand log records.

**Test.** `test_nor_on_when_the_writer_is_made`, run on Python 3.13 only.

**Left.** A writer that was open when the exit began is closed before older handlers run. Their writes to it raise an error.
