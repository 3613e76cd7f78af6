# A node kept the schemas of every streaming table that it had met

**Found by** the test of the operator's tools, and [left open](wide-tables-fill-memory.md). Writes to a few tables of 30,000 columns filled a node of 1200m.

**Cause.** `KnownTable`, `Targets` and an owner's compiled forms held each table's schemas for good, in no budget. Each time that a table's metadata was parsed again, some of them took the new copy and some kept the old.

**Fix.** `SchemaRoom` counts the schemas against a tenth of the node's memory. When it is short, idle tables give theirs up, with all that was compiled from them. The `KnownTable` itself stays, so owners and routes still hear of revisions.
An owner without the schemas reads the head before it judges a share, as it does anyway after 10 s. A table that finds no room gets 429, at once if the node knows its size. Descriptions, bucket maps, `written` and takeovers need no room.
A visit of upkeep holds a definition throughout, and now counts by its size.

| Option | Verdict |
|---|---|
| Forget the whole `KnownTable`, as the old test asked | Its holders would miss revisions |
| Limit a table's columns | Only raises the number of tables that it takes, and stored tables must open |
| Soft references | A flush must have the schemas, and a simulation must replay |

**Tests.** `KnownTablesTest`, which now asks that the schemas go and not the table, and `HeavySchemasStoriesTest`. The weight of a visit, and a Flight stream's hold on its table, have none.

**Cost.** A node of 1200m takes writes for four such tables at a time. A table that was made through the catalog has two schemas, and both count. The cache of metadata holds one of them, so each commit parses it again:
with four busy on three crowded cores, rows took up to 19 s. Tables that never fall idle keep a further one out until the nodes have more memory. A takeover holds the dead node's schemas beside the budget until their rows are committed.
