# 10,000 fresh seeds before 0.7.0

`bin/simulate --seed 9100000 --count 10000`, with stopped and stepped clocks among the faults. No seed lost, doubled or reordered a row. **Two missed a time limit.**

| Seed | Faults | Miss |
|---|---|---|
| 9102376 | One node's puts of files fail | A row took over 10 s. Its owner gave way 9 s after acknowledging it. |
| 9104054 | One node stutters and rejoins, and 7 s later another is paused | A write from just before the rejoin waited over 15 s |

Both seeds pass on 0.6.0, but draw other runs there, so that does not say whether the misses are new. They were traced and fixed later: [the first](../bugs/slow-witness-beside-hanging-puts.md), and [the second](../bugs/doubling-behind-other-waits.md).
