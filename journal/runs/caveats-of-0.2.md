# The caveats and contradictions of 0.2.0's manual, and what became of each

A reading of the manual of a6d0fe8 found 30 places where it promised less than Firth is meant to do (N), and 21 where it contradicted itself (X).
Each was compared with today's manual, with the fix's journal and the names of its tests, and in a few cases with the code. Only N9 was run again.

**Gone** means that the bug is fixed and the caveat deleted. **Open** means that the promise stands, and the README's known issues have the bug. **Stays** means that it is a limit by design, or has no fix.

| | In 0.2.0 | Today |
|---|---|---|
| N1, X1 | A version can hold part of a write | [Gone](../bugs/version-holds-part-of-a-write.md). Open for Java clients up to 0.2.0. |
| N2, X2 | Versions go on without a stuck bucket | [Gone](../bugs/version-is-not-a-cut.md) |
| N3 | Cuts are by the nodes' clocks | [Gone](../decisions/nodes-run-on-the-stores-clock.md). A node that has reached no other has only the store's time. |
| N4 | An unacknowledged write may be there in part | Gone with N1. That its outcome is unknown stays. |
| N5, X5 | Other rows under a used ID are written in other buckets | Gone for a write that is refused. [Open](../bugs/one-id-in-other-buckets.md) if no bucket notices. |
| N6, X3 | A drop loses acknowledged rows | [Gone](../bugs/drop-loses-last-rows.md). A purge, or the drop of a damaged table, still discards them. |
| N7, X4 | Acknowledgements follow a drop; writes reach the next table of the name | [Gone](../bugs/acknowledged-after-drop.md), but for an answer that has left, which stays. [Open](../bugs/late-drop.md) for a write without `tableUuid`. |
| N8 | The time limits need the store and a node | Stays |
| X8 | A store that fails in part "counts as down", and also as a miss | That excuse is deleted. [Open](../bugs/store-stalls.md). |
| N9 | The 10 s leaves out long chains, and a node that the cluster cannot spare | Both were exclusions, and are now listed as misses. [Open](../bugs/failures-in-turn.md). The second had no test or known issue: rows take 21 s in `anOwnerThatCannotPutIsReplacedInTimeAfterThreeLosses`, which is expected to fail, and under 6 s after two losses. No fix was tried. |
| X9 | The 15 s holds for three failures, and is missed there | The promise stands. Open: [not seen again](known-faults-tried.md) in the simulation, which has no stock writers. |
| N10 | The 15 s needs room | Stays |
| N11 | The 15 s needs a client that leaves a silent node | Stays |
| N12, N13, X6 | Misses of both limits, most of which the README left out | Open, and the README names or links them. [Two seeds](../bugs/seeds-that-broke-the-15-s.md) are gone. The stall at 1,000 nodes had dropped out of the list with no fix, and is back. `store-cut` was listed as seen on today's code, where it has not finished a run. |
| X7 | The 10 s holds on full CPUs, and is missed there | The promise stands. Open. The guarantees now list the miss with too many tables too. |
| X11 | The counts of failed seeds, and `store-cut`'s wait, disagree | Settled: two seeds, and 55 s. Those seeds had also dropped out of the list, though [never traced](known-faults-of-0.2.md), and are back. |
| N14 | A slow store machine stops a cluster for good | Open while it is slow. 32 nodes [recovered](known-faults-tried.md), and 1,000 were not tried again. |
| N15 | MinIO stalls, and S3 is untested | Stays |
| N16 | Damage stops a table, and Parquet is not checked | Stays. It [stops no other table](../bugs/stuck-table-holds-up-others.md). |
| N17, X12 | Overlapping HTTP requests have no order | Stays: their answers can overtake each other on different connections. P3 now says that, and that the offsets give the order. |
| N18, X15 | IDs can be made to collide, and those of 0.1.0 take any rows | Gone, for [collisions](../bugs/ids-with-one-hash.md) and for [old IDs](../bugs/ids-without-a-digest.md). Open for new rows that equal old ones. The comparison by 32 bits stays. |
| N19 | An import's pages, partitions and rewritten files are not checked | Gone, for [pages](../bugs/import-reported-pages.md), [partitions](../bugs/import-stated-partition.md) and [files](../bugs/import-file-replaced-after-commit.md). A last warning in the page on imports is deleted. Open for files of earlier releases. |
| N20 | An import's unanswered commit may take effect later | Stays, [until an abort succeeds](../bugs/import-late-commit.md) |
| N21 | Overlapping loads, rollbacks, and a new table of the name | Stays |
| N22 | A version is readable only for the grace period | Stays |
| X17 | A long statement needs a tag; which versions are kept at any age | Settled. That statement is one that changes the table, and it fails at its commit. The catalog's page says that `main` is thinned. |
| N23 | Deleted rows keep their IDs | Stays |
| N24, X13 | `written` and drops fail while nodes are cut from each other | [Gone](../bugs/written-failed-in-a-cut.md), but for a purge. That is open, and was not among the known issues. `DropStoriesTest` shows it. |
| N25 | An upgrade stops every node | Stays |
| N26, X14 | Good writes are given up, or refused for good | The two minutes stay. Three kinds of repeat must still be [sent in another form](../bugs/true-retries-refused.md). Open, and newly among the known issues: the Java client of 0.1.0 at a doubling, and a true repeat under its IDs whose rows are not found. |
| N27, X10 | Runs that do not count are given as results | The README no longer gives them, and the page on performance marks them. That no such run counts stays, and 25 TB is still extrapolated. |
| N28 | Small nodes exceed `--memory`; a dead node's rows are in no metric | The first stays. The second is [gone](../bugs/dead-nodes-rows-had-no-age.md) once an heir has read the log, which the manual now says. |
| N29 | Many partitions slow a table's writers | Stays |
| N30 | Stock readers misread some types | Stays |
| X16 | A doubling ends a Flight stream; whether `stale_table` is final | Settled in the reference |
| X18 | `_offset` starts at 0, but not after a doubling | Settled in the page on reading |
| X19 | A stalled node is replaced, and a full one is not | Both are meant. Open: on full CPUs, healthy nodes [give way](known-faults-tried.md). |
| X20 | OpenAPI lacks fields, and the version is 0.1.0 | Settled |
| X21 | An ID has 256 characters, or bytes | Settled: bytes, as in `Limits`. `KEY:N` is only for a token with a key. |

The page on operating also said that nodes make no multipart uploads. The test of the operator's tools found that they do, to copy an imported file of over 1 GiB, and it says so now.
