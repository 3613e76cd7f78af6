# Followers, Kafka clients and the faster commands, used as a newcomer would

On 2027-01-08, from ff45d9ae on, with `firth dev` and nodes of 1200m. Nodes, store and clients shared three cores of a busy
machine, so times say little. The scripts were throwaways. Clients: Python's requests, `firth tail`, the Python client, kcat,
confluent-kafka 2.14, kafka-python 2.3 and KafkaJS, and briefly Kafka's and Firth's Java clients.

## What came back right

- Six rows of 24 columns, with every type, extreme values, NaN, -0.0, control characters, years 1 and 9999, maps with odd keys and nested nulls. They went in by
  JSON, Arrow, Kafka, `firth write` and an import, and came out the same by HTTP, `firth tail`, Kafka and `firth scan`.
- 60,000 random rows: four Parquet imports in different encodings, and `firth write` from Parquet, JSON and CSV into partitioned tables of 1,024, 1 and 8
  buckets. All were equal in `firth scan`, and the written ones in `firth tail` and kcat too. So they were for a group after a drop, a rename, a widening and a doubling.
- Keys, repeated and null headers, tombstones and timestamps, in all five codecs.
- Python's dicts added columns of every type. What cannot be a column was refused by name.
- With TLS, six kinds of token tried the three HTTP reads, eight admin calls and seven records each. None got more than it should.
  A consumer, a producer and a follower all stopped at expiry, and at revocation.

## Fixed

| Input | Before | Cause and fix |
|---|---|---|
| One Arrow read of a row with a million nulls in a `list<fixed(1000)>` | The node ran out of heap | Size was checked only between rows. Printing now asks for memory as it grows. |
| 40 JSON reads of 20 MB of control characters | The same. One read alone was cut off. | The limit was 128 MiB on any node. It is now 5% of `--memory`, and the error names the offset. |
| One read of 4 million narrow rows after 2,000 columns were added | Out of heap | The whole page was widened at once. Stopping at twice `max_bytes` kept the node up, but 40 readers waited 21 s for rows that were then not printed. Stopping once the rows have doubled made that 4.5 s. |
| 40 Arrow reads of a 20 MB row | 6 of about 100 answers were cut off | The next page was printed before the last one's connection had counted it. After: 0 of 96. |
| OffsetFetch, FindCoordinator or Fetch of 130 kB to 1 MB on 40 to 300 connections; Produce with a 30 kB name and 8,000 partitions | Out of heap, each | A request counted as its bytes, and takes far more once parsed. Each field now counts 256 bytes, an estimate, and names are bounded. |
| Reads of all buckets that catch up | 309 MB of a heap dump at 4g | Small pages were views of decoded files of 8 MB, which they kept after the cache had dropped them. They are now copied. The copy's cost was not measured. |
| kafka-python's `list_topics`, `describe_topics`, `describe_cluster`, `describe_consumer_groups` | `31 is not a valid ACLOperation` | It always asks for the authorized operations, and fails on "not given". |
| A Kafka value of JSON after a byte-order mark | Refused, though HTTP takes it | Both skip the mark. |

Listings of all topics or groups are also limited to two at a time on a connection. That came from reading the code: 20 connections with 1,024 each did not end a node that had one wide table.

## Everything at once

24 writers, half by Kafka and half by HTTP with many keys and 20 partitions, sent compressible writes of one size. 76 followers read from random offsets, for 20 s.
Heap dumps were added up by the objects that held each array.

| Memory | G1 region | Write | Outcome | Live at the end, of the heap |
|---|---|---|---|---|
| 1200m | 16m | 1 MB; 6 MB | Up; up | |
| 1200m | 16m | 8 MB, twice; 16 MB | Ended each time | 271, 277 and 266 of 480 MB |
| 1200m | 16m | 16 MB, no followers | Ended | 256 of 480 |
| 2g | 16m | 16 MB | Ended | 430 of 819 |
| 4g | 16m | 8 MB; 16 MB | Ended; ended | 902 and 924 of 1,638 |
| 1200m | 2m | 1 MB; 16 MB without followers | Up; up | |
| 1200m | 2m | 8 MB, twice; 16 MB | Up, ended; ended | 404 and 422 of 480 |
| 1200m, pages copied | 2m | 8 MB, three times; 16 MB | Ended, ended, up; ended | 420, 403 and 446 of 480 |
| 4g, pages copied | 16m | 8 MB | Up | |

An array just over 8 MiB takes a region of 16, and one just over 16 takes 32. So nodes ended with nearly half of their heap empty. Those given under 4g now get regions of 2 MiB.
Larger ones keep 16, because what smaller regions cost at full speed has not been measured.

My first guess was that regions were the whole cause. They are not, and this is **not fixed**. The budgets are each a share of the heap, and together well over all of it:
requests 20%, Kafka's answers 20%, writes of several keys 22%, writes that wait 11%, decoded files 25%, and then tables, IDs, connections and merges. The dumps also suggest that two things are not counted:
the decoded files of a partitioned span that wait for their siblings (57 and 77 MB), and a Kafka batch's second copy while it is converted.
A failing test would pass now and then, so there is none.

*Since fixed by [one budget for the heap](../decisions/one-heap-budget.md).*

## Left as it is

- An idempotent librdkafka producer delivered 5,793 of 20,000 small records to 1,024 partitions in 30 s. It sends one partition in a request, and five requests at a time to a node. The manual now says so.
- Of 20 concurrent `send` calls in KafkaJS, one was told to look up its leader, and arrived after five later ones. The manual says to await each.
- `firth tail --json | firth write` stops at `_bucket`, and names `--skip-column`.
- Forty connections that each describe 10,000 groups at a time waited up to 25 s. The node stayed up.
