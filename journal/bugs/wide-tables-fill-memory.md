# Many very wide tables run a node out of memory

**Found** by the test of the operator's tools, on a node of 1200m: one list of 100 imports of 15,000 columns each, or one tiny write to each of six tables of 30,000 columns.

**Causes.** We first suspected the Parquet encoder's dictionaries, but an empty column has none. A histogram of the heap showed ten JSON trees and 26 parsed copies of the six schemas.

- A list of imports loaded the definitions of 64 tables at once, though it shows nothing of them.
- A definition did not count against the cache's budget until its head next changed, and a cached metadata file's schemas never did.
- `KnownTables` keeps the schemas of every streaming table that the node has met, and nothing limits how many wide tables are flushed and committed at once.

**Fix.** The list reads only the heads' marks, and both caches weigh the schemas. Each of the two cases then held, in one run.

**Left,** and [fixed later](room-for-schemas.md): the third cause. Owned buckets and routes hold a `KnownTable`, and one that was forgotten under them would no longer hear of revisions, which is worse than the crash.
It needs a count of those users, and a budget that turns new tables away. A limit on one table's columns would only raise the number of tables that it takes.

**Tests.** `WideTablesCacheTest`. The weight of metadata files has none.

**Cost.** A node with more wide tables than its cache holds reads and parses their metadata more often.
