# Upgrades with the real 0.6.0

The tests roll today's code against itself. These runs used the release, as separate processes on four shared cores, with a store of 50 to 200 ms. Each was made once, and the cores were too busy to judge a time limit.

| Run | Result |
|---|---|
| Three nodes rolled forward, back and forward, and the upgrade was finished, with five kills. Java clients wrote throughout, with repeats and reused IDs. | 8,876 answers, 9,749 rows and 290 loads were checked for losses, doubles, order, whole writes and cuts. All held. |
| Meanwhile six backfills, each with 2,000 partitions of 5 kB on two or three owners. Three met nodes of both releases. | Each became visible, and the table's count was exact |
| Two new nodes and an old one, while the store's clock stepped back by 300 s, forward by 120 s and back again. A kill, a pause and a drain followed the steps. | 1,092 answers and 357 loads held. Times of completeness were not judged, as the checker has only the true clock. |
| A sparse write that the new release stored in three files, and 0.6.0 then had to follow | With 14g it gave all 230,000 rows in order. With 5g it answered 429 for 100 s, and lived. The new release gave them with 5g. |
| Offers of over 64 MiB before the upgrade is finished | [The table stopped](../bugs/large-flush-waited-for-the-level.md). Fixed. |
| The same from four owners, on small nodes | [Every node died](../bugs/offers-fill-their-committers-heap.md). Open. |
