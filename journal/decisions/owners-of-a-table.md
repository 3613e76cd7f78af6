# How many owners a table has

## The problem

A table of 16 or more buckets lay on every node, whatever its load. Each owner adds its own files, and a write of many keys waits for all of them.
Nothing could force a spread either: the benchmark set `firth.min-owners`, and the nodes ignored it.

## Forcing a spread

| Option | Verdict |
|---|---|
| Cap each node at buckets / N | Not built. With 4 buckets and N = 3 the cap of 2 allows two owners, and it would stop a hot bucket from having a node to itself. |
| Count the owners from the bucket records | Not built. It costs a read for each bucket and owner at every look. |
| N required owners. One that has no bucket is sent those that it would have in a new table. | Built first, and failed a story. After a drain the order shifted by one, so each owner gave away all that it had and was refilled in turn. The table was still an owner short after 10 s. |
| **The same, but only from owners with several buckets, which keep one** | Chosen. No move empties a node, so there is no chain. |

An idle owner reads no head, so a change of the property is announced as a revision is.
The first version also started its timer at 0, and on some simulated nodes never looked: a monotonic clock has no fixed origin.

## Few owners for a light table

| Option | Verdict |
|---|---|
| Start every table on one node, and spread it under load | Tried later, and not kept. In one seed of `small-peak` with no warm-up or fault, 250 MB/s were offered at once. It took under 80 for 16 s, and writes waited 34 s. Started spread, it took all from the first second, with waits of 1.1 s. It is still the only way to help a table in its first five minutes. |
| **Start spread, and gather after five light minutes** | Chosen. One owner sums all owners' peak loads, since each part of a hot table can look light. |

The balancer of a small cluster evens out any load over about 100 writes a second. Without a rule against that, a story saw the gathered table on all three nodes again within 30 s.
So the table is left alone until its load is twice the limit, or its node is short of room.

Two runs of `gateways/steady` without `min_owners`, on three nodes that shared three cores of a busy machine. Every promise held, and bench did not count either run.

| Load, in writes of 200 keys | Result |
|---|---|
| 0.4 MB/s | Gathered after 310 s, in 1.3 s, with one wait of 2.2 s. The median of each second's longest ack fell from 0.92 s to 0.20 s. |
| 1 MB/s | Not gathered in 380 s. The likely cause is that each bucket's share of a write counts as 8 kB, which puts 29 writes a second at the limit. |

## Not done

- A table with `firth.min-owners` above 1 is not gathered down to that number.
- A table is on one node, or wherever the balancer puts it: nothing seeks the least number in between.
- When a gathered table's owner dies or is drained, its buckets may be dealt to several nodes, and are gathered five minutes later.
- The committer's shortcuts for tables of under 16 buckets assume one owner, also where the property asks for several.
