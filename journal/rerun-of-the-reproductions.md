# The reproductions of 0.2.0's bugs, run again

All 152 ran once at 9ebd297e, four at a time, on cores that a full test run shared. 148 held. Their controls were not run.

| Did not hold | Outcome |
|---|---|
| Nodes paused in turn | Rows took 16.0 s. [Open](failures-in-turn.md). |
| A stall of the store | Rows took 11.7 s. [No fix](store-stalls.md). |
| A Python writer behind a balancer | No verdict: not all 48 clients had written within the 8 s before the fault. It held before and after, with longest waits of 5.4 and 7.2 s. |
| A new Spark stream gets deleted rows | No verdict: it requires that an expiry leaves exactly one version, and Firth now [spares that one's parent](expiry-fails-readers-with-one-name.md) for a minute. With that count left out of its precondition, it and its control hold. |
