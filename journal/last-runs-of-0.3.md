# The long runs before release 0.3

All on one machine of 32 cores, which other tests shared.

| Run | Commit | Outcome |
|---|---|---|
| 40,000 new seeds, from 3,000,000 | c044bb0d | All passed. The 100,000 that we had wanted did not fit. |
| 1,500 seeds below 0 | b305f959 | Seed -826 broke the 15 s. Its one node had a buffer of 18 kB and refused writes as overloaded from the start. After a storm and doublings to 64 buckets, it was still working off its backlog, at a steady rate. No round was involved. |
| The audit with `--cuts`, seed 1 | b305f959 | No wrong answer, and rows took at most 6.8 s. It broke the 15 s with waits of up to 48 s, nearly all in the table that is doubled. |
