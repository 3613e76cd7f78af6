# The known faults of 0.2.0, and what became of each

These 92 were gathered from the journal, the manual and the tests of a6d0fe8. Many had only been read from the code. Each linked file names its test.
"Not reached" means that nothing was tried, and says nothing of whether the fault is still there.

| | Fault | Outcome |
|---|---|---|
| K1 | Other rows under an ID of 0.1.0 are dropped | [Fixed](ids-without-a-digest.md), but for new rows that equal old ones |
| K2 | A dead node's last segment is lost unseen | [Narrowed](last-segment-lost.md). The full fix was built, and missed the time limits. |
| K3 | A head goes back unseen | [Fixed](marks.md), also [for streamed rows](head-lost-streamed-rows.md) |
| K4 | A disk is swapped between heartbeats | [Narrowed](disk-swapped-between-heartbeats.md) to one request |
| K5 | The stand-in serves a stale disk | [Fixed](stand-in-stale-disk.md) |
| K6 | A whole store goes back while all is stopped | No fix: nothing remembers the newer state |
| K7 | The stand-in keeps one copy | Unchanged. It refuses to start on damage, and replication would be a feature. |
| K8, K9 | MinIO destroys an object whose put is broken off | No fix in Firth beyond its padding; see [MinIO](minio.md) |
| K10 | No tested backup, restore or repair | A [restore is tested](backup-of-a-running-cluster.md). Nothing reads Parquet to find damage. |
| K11 | A worker writes a reported file again | [Fixed](import-file-replaced-after-commit.md) |
| K12 | Two IDs with one hash | [Fixed](ids-with-one-hash.md). Rows under a used ID are still compared by 32 bits. |
| K13 | A dropped column's values are taken and lost | [Fixed](table-revisions.md) |
| K14 | One ID adds other rows in other buckets | [Half fixed](one-id-in-other-buckets.md). A trial of a fix for the rest was measured, and not kept. |
| K15 | A write of several keys is not atomic | [Fixed](version-holds-part-of-a-write.md), but for earlier Java clients |
| K16 | A Java write is refused in part | [Fixed](refused-but-written.md), with K15 |
| K17 | Versions stop being cuts | [Fixed](version-is-not-a-cut.md) |
| K18 | Wrong clocks make false cuts | [Fixed](store-machines-disagree.md) |
| K19, K20 | Damaged pages and understated chunks are imported | [Fixed](import-reported-pages.md) |
| K21 | A stated partition is checked only at its bounds | [Fixed](import-stated-partition.md) |
| K22 | Bounds of UUIDs mislead | [Fixed](bounds-of-uuids.md) |
| K23 | Bounds hide NaN | [Fixed](import-reported-pages.md), by refusing such a file |
| K24 | What 0.1.0 imported is misread | Bounds are mended. For the rest the changelog has the step. |
| K25 | Files without a checksum | [Fixed](files-without-a-checksum.md), from a file's commit or first read on |
| K26 | Queries and streams by time get older rows | The query is [fixed](query-by-time.md). That file shows why the stream has no fix. |
| K27 | Totals are imported, and doubles round | [Fixed](import-totals-and-whole-numbers.md), but for fractions in a chosen `double` |
| K28 | An import that is run again doubles its table | [Fixed](import-run-again.md) for pinned inputs. Nothing shows it without them. |
| K29 | A delayed write reaches a new table | [Fixed](late-drop.md) for requests with a UUID. One without is the same bytes as a new write. |
| K30 | A client without tickets is reordered | Not reached. Every released client has tickets. |
| K31, K84 | PyIceberg, Polars and Spark misread valid tables | No fix in Firth. The manual lists them. |
| K32 | Reordering between machines whose clocks differed | Not reached: it needs separate machines |
| K33 to K35 | A slow store machine, 700 tables a node, or a cut from the store, stops a cluster | Not reached |
| K36 | A damaged object stops its table | [Narrowed](stuck-table-holds-up-others.md) to that table. A damaged head or bucket record still blocks a drop. |
| K37, K38 | A Java client stalls on a full host, or under repeated cuts | Not reached |
| K39 | Memory is not bounded in three cases | Not reached |
| K40, K41 | A MinIO machine falls silent; a stand-in waits for its witnesses | Not reached |
| K42 | Clients stay on dead addresses | Not reached |
| K43 | A writer builds a colliding ID | [Fixed](ids-with-one-hash.md) |
| K44, K45 | One secret signs all tokens, and cannot be rotated | Not reached |
| K46 | Workers can replace committed files | [Fixed](import-file-replaced-after-commit.md) for new imports. Readers' grants are unchanged. |
| K47, K48 | Room is not shared by token; the stand-in's ETag can be forged | Not reached |
| K57 | Chains of failures | In part: [lost heirs cost one wait, and a spread table's owners one each](failures-in-turn.md) |
| K58, K59 | Three seeds that broke the 15 s | [Traced](seeds-that-broke-the-15-s.md). One is fixed, one had been, and one was the simulation's client. |
| The rest of K49 to K68 | Misses of the 10 s and the 15 s | Not reached, but for a part of K53 and K68: [a store that loses requests](store-loses-requests.md), and [one that stalls](store-stalls.md) |
| K69 | The code calls itself 0.1.0 | Fixed |
| K70 | A node of 0.1.0 still serves the catalog | It [harms nothing](woken-old-node-makes-tables.md) that has rows. It can still make empty tables. |
| K71, K72 | The upgrade's first load; a Spark stream that stops for minutes | Not reached |
| K73 | True retries are refused | [Fixed](true-retries-refused.md) in part. Two cases have tests that are expected to fail. |
| K74 | Healthy nodes are deposed | Fixed for [a start](live-spares-deposed-at-a-start.md). The rest is not reached. |
| K75 | Quiet tables wait under an overload | Not reached |
| K76 | `written` and drops fail in a cut | [Fixed](written-failed-in-a-cut.md), but for a purge |
| K77, K79, K80 | Long PyIceberg commits; garbage that stays; small files | Not reached |
| K78 | Deleted rows stay, and `max-ref-age-ms` is ignored | Applying that was [tried and undone](tag-gone-at-once.md) |
| K81 | The age of invisible rows misses a dead node's | [Fixed](dead-nodes-rows-had-no-age.md), but for the metric by table |
| K82 | The client does not build on JDK 17 | [Fixed](client-build-failed-on-17.md) |
| K83 | Trino cannot create a table | Not reached |
| K85 | Things that were never checked | Not reached. S3 itself is still untested. |
| K86 | A failing seed can move into the tested range | [Fixed](tests-that-fail-now-and-then.md) in that every machine runs the same seeds. Rare seeds still miss a time limit. |
| K87 | Stories pass by the luck of their seeds | [One story](live-spares-deposed-at-a-start.md) did. [None fails](tests-that-fail-now-and-then.md) for three other seeds. |
| K88, K89, K90 | Two tests failed once, and the check of UTF-8 was suspected | [Not seen again](tests-that-fail-now-and-then.md) in 30, 4 and 5 runs on busy cores |
| K91 | Time limits on a busy machine; three scenarios miss their limits | Not fixed. `overload` still misses two of its limits. The rest was not measured again. |
| K92 | Tests skip themselves | Fixed: `.ci/run` names MinIO, and fails a Python test that skips |
