# Which endpoints have had their largest input

All on one node of 1200m, as a process of its own. A row that says "held" means that the node lived, and answered each call or refused it as the reference says.

| Endpoint | Input | Outcome |
|---|---|---|
| Stream frames, 40 connections on eight tables | 32 MiB of two-byte rows; one value of 32 MiB; 67 million null elements; 5.5 million rows in 10,000 interleaved partitions | Held |
| | A map of 4 million entries in reverse order | Held, with 386 MB of the 480 MB of heap live |
| Reports of parts | 48 at once, each of 10,000 long names of missing files | Held |
| | 16 at once, of files with footers of about 10 MB, half with their pages checked | Held |
| | 16 at once, of 13 kB files with 27 MB pages | Held |
| | Eight at once, each of 150 files of 2,000 columns | Held |
| Engines' commits | Many and large manifests | [Ended the node](../bugs/large-files-take-turns.md); fixed |
| Loads | 64 tables of 7 MB; 48 of 30,000 columns | [Ended the node](../bugs/large-files-take-turns.md); fixed |
| HTTP writes | To 48 tables of 30,000 columns at once | [Fixed](../bugs/room-for-schemas.md) |
| | Thousands of sparse rows to one of them | [Ended the node](../bugs/one-write-to-a-wide-table.md); fixed |

Earlier: [JSON bodies](../bugs/json-bodies.md), [catalog calls](../bugs/catalog-body-within-limit-kills-node.md), [Arrow writes](../bugs/small-writes-that-swell.md), [maps over HTTP](../bugs/large-maps-fill-memory.md), [lists of namespaces](../bugs/lists-of-large-namespaces.md) and [plans' inputs](../bugs/import-inputs-out-of-memory.md).

**Not tried.** Manifests with millions of entries, whose paths the collector and the check of double partitions hold all at once. Manifest lists of that length. Merges of engines' large manifests.
Compaction, or a partitioned flush, of a very wide table. Flight. Several of these inputs together, for the budgets add up to more than the heap.
