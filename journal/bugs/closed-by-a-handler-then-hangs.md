# A Python writer that a signal handler had closed hung, or gave up a write

**Found by** the test of the fixes for answers, with real signals at random moments. [The first fix](signal-handler-hangs-in-close.md) had missed three.

| The signal comes | What happened | Cause |
|---|---|---|
| Just before the write is handed over | The next `close` or `flush` hung, in 6 of 8 programs | A write that would never end was noted as the last |
| Just after | The write failed on a healthy cluster, and `close` did not raise | It was not yet noted as the last, so `close` did not wait for it |
| In a method of a future | The handler hung, in 2 of 8 | The pipeline needed that future's lock |

**Fix.** No note of the writer's can be exact, as a signal fits between any two steps. So `close` tells the pipeline to finish all that it was handed, and waits for that.
Futures are completed by a second thread, so the pipeline needs none of their locks. A handler's `close` does not wait for that thread if it holds the lock itself: the writes have then ended, and their futures complete once the handler returns.

We thought of giving the futures the writer's lock, which a wait frees. A future could then complete in the middle of `add_done_callback`, and the callback would never run.

**Cost.** One more thread for each writer, and one more handover for each write. Not measured. It relies on a private attribute of `Future`.

**Left.** A handler that itself waits for a future, or calls `flush`, within a method of that future still hangs. The manual allows it only `close`.

**Test.** `test_python_signals.py`. Its case "after" had asked only that the write be done, which a failed one is too.
