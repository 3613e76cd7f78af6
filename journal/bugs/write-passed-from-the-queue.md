# A write that was already submitted passed one that was given up

**Found by** the check of an [earlier fix](write-passed-one-that-was-given-up.md), by reading. Tests with a busy I/O thread then showed it in Java, and one with a slow callback in Python: a write was sent although it had been made before its caller could know that the one before it had failed.

**Cause.** Giving up reached only the writes in lanes. Java's submitted writes wait in the thread's queue first, and one that is refused at once enters no lane. Python fails its writes on one thread and reports them on another.

**Fix.** Each giving up takes effect at one moment, just before its first failure is reported. Java then looks through its `Inbox`, and gives up whatever follows in a bucket, also across a doubling. Python fails new writes until the reporting thread says that it has come that far.

We considered failing every write that is made before the *last* report. Then a callback that sends its write again would fail for ever, and so could a steady load.

**Tests.** The last four of `SessionGivingUpTest`, and `test_no_write_passes_one_that_is_given_up_before_its_caller_can_know`.

**Cost.** One more queue operation for each Java write. **Left:** a write that another thread makes while the failures are being reported goes on.
