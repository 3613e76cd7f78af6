# What the fixes of 0.7.0 cost `fleet`

**Question.** Do the fixes for large flushes, dates, memory and uploads slow the main load?

**Method.** `bin/firth bench workloads/fleet.json` at 29306342 (0.6.0) and at ffdc4637, in turn, three times each, on a VM of 32 cores that ran nothing else. Its host had other tenants, and "withheld" is how long the VM's CPUs waited for the host's.

| Run | Commit | Withheld, s | MB/s | MB/s per node core | Longest wait, s | Longest to be visible, s | Puts a second | Promises |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 11 | 1,430 | 99 | 5.1 | 5.2 | 910 | Held |
| 2 | New | 281 | 977 | 93 | **42.7** | 7.2 | 824 | **The 15 s missed** |
| 3 | 0.6.0 | 105 | 1,401 | 109 | **25.4** | 5.2 | 895 | **The 15 s missed** |
| 4 | New | 219 | 1,253 | 109 | **21.6** | 5.2 | 864 | **The 15 s missed** |
| 5 | 0.6.0 | 80 | 1,410 | 102 | 14.7 | 5.6 | 896 | Held |
| 6 | New | 33 | 1,409 | 99 | 14.9 | 5.1 | 893 | Held |

**Result.** CPU and puts show no cost beyond the scatter: the medians are 102 and 99 MB/s per core. No row was lost or doubled.

**The waits are not settled.** The new code missed the 15 s twice and the old once, and its two misses had by far the most time withheld. But run 6 had less withheld than run 5, and waited as long. Only run 1 counts by the bench's own rule, since in the others the nodes waited longer for a core than they ran. So these runs neither show nor rule out a cost in waits, and should be repeated on a quieter host.
