# A signal handler that closed a Python writer hung

The work on the clients found it by reading. Python runs a handler on the thread that it interrupts, so `close` could run inside `write`.

It hung in two ways. It waited for a write that had been noted as the last but not yet handed over. And the pipeline could end no earlier write, as the interrupted call held the lock that this takes.

A write is now noted after it is handed over, and `flush` and `close` wait only on the writer's condition, which frees its lock however often the thread holds it.
If the handler returns, a write that came too late raises "The writer is closed".

Cost: the pipeline takes the lock once more for each write, and `close` takes up to 5 ms longer.

That [missed three moments](closed-by-a-handler-then-hangs.md).

Test: `test_python_signals.py`.
