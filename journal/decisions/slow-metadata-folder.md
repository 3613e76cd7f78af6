# Getting round a slow folder of manifests

**Problem.** After [fillers and new names for data files](slow-keys.md), a few tables still missed the 10 s beside one slow store process. A commit's manifest, list and metadata file name each other, so none can be hedged under a new name by itself.
A new nonce would not help on the stand-in either, which keeps a table's `meta/` folder on one process.

**Choice.** A commit of streamed rows whose files have not landed after 0.65 s is drafted again under `spare/meta/`, at most twice, and the first draft that is stored goes into the head. The others' files have that head's deadline, so the collector takes them like those of a lost swap.
The price is one more list in each sweep. On the stand-in that list asks every process, so no table is swept while one is down.

| Not built | Why |
|---|---|
| Have the stand-in spread `meta/` | A third of every table's commits would meet the slow process, and it changes the store to suit its client |
| Upload the next commit's files while the head is being swapped | It builds on a version that may lose. It saves a trip only when the files are slow, and those now move. |

## Figures

Simulated: three nodes and one table, with a write to each bucket every 0.3 s. Some keys get 1.4 to 2.3 s more for a minute. Each cell is the range over ten seeds of the longest time, in seconds, from an acknowledgement to a head that has the row.

| Slow keys | Buckets | Before | Second drafts | And first drafts stay in the spare folder for five minutes |
|---|---|---|---|---|
| The table's `meta/` folder | 1 | 6.1-6.6 | 4.2-6.5 | 3.3-4.2 |
| The table's `meta/` folder | 16 | 7.7-11.6 | 5.0-8.4 | 3.3-6.8 |
| That folder and the head | 1 | 9.3-10.9 | 7.2-8.8 | 5.9-6.3 |
| That folder and the head | 16 | 16.2-22.8 | 7.3-8.3 | 5.9-7.0 |
| An eighth of all metadata files | 1 | 4.2-6.1 | 3.3-5.2 | 3.8-4.5 |
| An eighth of all metadata files | 16 | 4.5-6.8 | 3.6-6.0 | 3.8-6.0 |
| Both folders | 1 | 6.1-6.6 | 6.1-6.6 | 6.1-6.6 |
| Both folders | 16 | 7.7-11.6 | 6.7-15.6 | 6.7-15.6 |
| The head | 1 | 6.1-8.8 |  |  |
| The head | 16 | 5.7-7.8 |  |  |
| The head's mark | 1 | 2.0-3.6 |  |  |
| The head's mark | 16 | 2.2-4.8 |  |  |

In the first two rows an eighth of the spare folder is slow too. Empty cells were not run, as nothing changed for them.

The first measurement showed no gain, because its fault matched `/meta/` anywhere and so slowed the spare folder too. That is the case "Both folders", which a slow partition of S3 would be.
**A spread table still misses the 10 s there,** in three seeds of ten, where it was two.

## What the store leaves

A commit is one put of the head, with no read before it, so there is no trip left to save. With a head that takes up to 2.5 s, a row can wait 1.8 s for its tick, 0.2 s for its file, 2.7 s for the commit under way and 2.7 s for its own: 7.4 s, or 9.2 s in a table that skips every other tick.
A reader's load reads the same head, or waits for a slow mark, for 2.5 s more. Bench's readers give a load up after 2 s, so about half of their loads of such a table fail.
Manifests that were written before the trouble, and those of compactions, stay in the slow folder, so queries are slow whatever commits do.

## Real processes still miss

Four nodes, eight store processes of which one answers in 1.5 to 2.5 s, and bench, all on three vCPUs of a busy machine. One run each, and the first also replaced a node, so the pair proves no gain.

| | MB/s | Median ack | Longest | Slowest row | Violations |
|---|---|---|---|---|---|
| Before | 35.8 | 5.08 s | 30.1 s | 18.5 s | 13 |
| After | 45.0 | 1.57 s | 12.8 s | 14.3 s | 6 |

Which keys of the late tables were slow was not looked into.
