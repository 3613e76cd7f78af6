# The reproductions of 0.2.0's bugs, run again

All 152 ran once at f748b4ae, five at a time on 22 cores, which test runs shared for the first eight minutes. 148 held. At 9ebd297e the same four had not, with 16.0 s and 11.7 s for the first two.

| Did not hold | Outcome |
|---|---|
| Nodes paused in turn | Rows took 15.0 s, and three writes waited up to 17.2 s. [Open](../bugs/failures-in-turn.md). |
| A stall of the store | Rows took 11.7 s. [No fix](../bugs/store-stalls.md). |
| A Python writer behind a balancer | No verdict, also in one more run on eight cores. At 9ebd297e that was because not all 48 clients had written within the 8 s before the fault. It held before and after that commit, with longest waits of 5.4 and 7.2 s. |
| A new Spark stream gets deleted rows | No verdict: it requires that an expiry leaves exactly one version, and Firth now [spares that one's parent](../bugs/expiry-fails-readers-with-one-name.md) for a minute. With that count left out of its precondition, it and its control held at 9ebd297e. |

The controls, which leave the triggers out, ran at c044bb0d, three at a time on six cores that other work filled. 149 held. The first three above did not: two missed their time limits by a minute, and one gave no verdict. All three held at f748b4ae, on eight cores each.
