# An hour with retention and faults

Do memory, files and requests stay flat while rows come and go? `firth bench` cannot show that alone, since it reads every version after the load and so lets nothing be deleted. So two clusters of a7b715db ran side by side, on a store of 50-200 ms. They shared four cores of a machine that other work kept at a load of 50 to 190.

## With retention

`python -m measure.retention_soak DIR 3600` wrote 600 rows a second, of about 220 bytes, to four tables on three nodes. Rows were kept for five minutes and versions for two, with a grace period of one. Every two minutes a node was paused, cut from the store, killed, given lost replies or restarted: 30 faults. One node was spared, and the memory is its own.

| Means of minutes | Live heap, MB | Resident, MB | Live data files | Tables' objects | Other objects | Cores | Puts/s | Gets/s |
|---|---|---|---|---|---|---|---|---|
| 10-20 | 28 | 363 | 209 | 2,350 | 262 | 0.23 | 37.1 | 55.6 |
| 20-30 | 28 | 361 | 250 | 2,446 | 270 | 0.31 | 37.5 | 56.1 |
| 30-40 | 29 | 359 | 260 | 2,384 | 282 | 0.31 | 37.4 | 56.7 |
| 40-50 | 29 | 360 | 242 | 2,396 | 295 | 0.32 | 37.4 | 56.2 |
| 50-60 | 29 | 359 | 264 | 2,384 | 312 | 0.29 | 37.9 | 56.7 |

Cores and requests are those of all nodes, with upkeep and restarts. Lists and deletions were each 2.2 requests a second. The other objects grow with faults: node records and verdicts are never deleted, and there were 42 by minute 55. The busiest table stayed at about 170 files from minute 17 on.

Of 2.2 million rows, a scan of each table every minute found none doubled, out of order or missing before its time. The longest wait for an acknowledgement was 6.7 s, and for visibility 3.9 s, polled about once a second. The oldest row seen was 403 s old.

## With every version checked

This was `workloads/soak.json`, with its streams cut to 2, 2 and 36 tables at 0.4, 0.15 and 0.015 MB/s. Every promise held through 19 faults and six imports, over 3,174,913 rows and 22,340 versions. The longest waits were 4.2 s for an acknowledgement and 5.1 s for visibility. The nodes took 0.64 cores, 107 puts and 330 gets a second. Bench does not count those figures, as the nodes waited for cores longer than they ran.

Requests and live files were flat. **The heap was not:** by means of ten minutes, from minute 10, it was 36, 38, 41, 43 and 44 MB in the node that was never stopped. Histories and write IDs grow in this run, within budgets, as in [the first soak](soak.md#where-the-memory-went). That they account for all of the rise was not checked.
