# The reproductions of earlier releases' bugs, before 0.5.0

Each script ran once, unchanged, on real processes and on cores that other work shared. The controls were not run. The last fixes to the importer and to Kafka came later.

| Scripts | Commit | Held | Showed a fault | Could not tell |
|---|---|---|---|---|
| Losses, wrong answers, refusals and crashes | 8874f4ce | 267 | 5 | 6 |
| Time limits, order and whole versions | 8f7e5351 | 22 | 13 | 5 |

**The five faults.**

- A stream from a time in thinned history gets earlier rows. That is a known issue.
- A Kafka record that equals a recent one is not stored after a failure. That is a known issue.
- One script expects a table that is made again to start at offset 0.
- Two get refusals that name a setting which they do not give: `--nanos`, and the rescue of bad rows.

**The thirteen** are one case of acknowledgements out of order in a cut, and twelve of time. The longest waits were 77 s with 3,000 tables and a kill, 43 s for a Kafka client that is cut from one node, 37 s with pauses in a split, and 35 s with failures amid store errors.

Of those that could not tell, three missed a time limit on CPUs that were over 75% busy. The other eight stopped before their verdict, three of them plainly at a call that this release refuses as unsafe.
