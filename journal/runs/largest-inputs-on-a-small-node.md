# The largest inputs on a small node

`python -m measure.heap` floods one node of 1200m, whose heap is 480 MiB. It then checks that the tables hold every acknowledged row, and no more than was sent.
The runs compare a7b715db with [one budget for the heap](../decisions/one-heap-budget.md).

- **Writes** take just under 32 MiB, in five shapes: many keys in 20 partitions, random text, one value, a million tiny rows, and one list of millions. They go by HTTP in seven formats and three encodings, by Flight, the stream protocol, the Python client, and Kafka with each codec.
- **Followers** read from random offsets, by HTTP and Kafka.
- **Calls** are wide tables, large properties, commits, namespaces, plans, pages of inputs, reports, `written`, erasures, groups, long tokens, bad rows, and bodies that expand to 1 GiB. Not all are at their limits: a plan has 12 MB, and a table 20,000 columns.

Node, store and clients had four cores of a machine at a load of 100 to 400, so rates mean little. The node's pools were sized for 16 cores. Each row is one run.

| Code | Load | Outcome | Full collections | The most that one left, MiB |
|---|---|---|---|---|
| Before | `all`, 40 s | **Out of heap** | | 454 |
| Before | `followers --mb 16`, 40 s | Up; 915,000 rows | 80 | 369 |
| Budget | `all`, 40 s | Up | 1 | 208 |
| Budget | `followers --mb 16`, 40 s | Up; 1,755,000 rows | 37 | 296 |
| Budget | `all`, 90 s, from here on with reports, bad rows and the Python client | Up | 15 | 367 |
| Budget | `all --mb 8`, 60 s | Up | 8 | 264 |
| Budget | `call`, 40 s | Up | 1 | 161 |
| Budget | `all`, 110 s, with a dump after each full collection | Up. A dump showed the copies of a JSON string. | 9 | 322 |
| Budget | `write --alone` | Of 170 kinds, 162 were taken. Six exceed protobuf's limit, and were told so. **Two were told to retry.** | 3 | 337 |
| Both fixed | Those two, alone | Taken | 0 | |
| Both fixed | `all`, 90 s | Up | 14 | 341 |
| Both fixed | `followers --mb 8`, 40 s | Up | 47 | 343 |
| Both fixed | `all --nodes 3`, 40 s | All up | 3 | 261 |

Every node that stayed up had all its acknowledged rows. In the floods most large requests were told to retry, and so were most HTTP followers and nearly every read of a whole table.
`tests/test_heap.py` sends one burst of each kind. It passed five times of five, and was not run on the old code.

My first five runs ended no node of the old code, though full collections left up to 439 MiB. Their followers mostly asked for offsets that did not exist, their clients starved the node of CPU, and its pools were sized for four cores.
So this load never repeated the earlier crash with writers and followers alone. It took all kinds together.
