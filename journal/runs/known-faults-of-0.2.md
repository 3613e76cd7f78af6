# The known faults of 0.2.0, and what became of each

These 92 were gathered from the journal, the manual and the tests of a6d0fe8. Many had only been read from the code. Each linked file names its test.
"Not reached" means that nothing was tried, and says nothing of whether the fault is still there.

| | Fault | Outcome |
|---|---|---|
| K1 | Other rows under an ID of 0.1.0 are dropped | [Fixed](../bugs/ids-without-a-digest.md), but for new rows that equal old ones |
| K2 | A dead node's last segment is lost unseen | [Narrowed](../bugs/last-segment-lost.md). The full fix was built, and missed the time limits. |
| K3 | A head goes back unseen | [Fixed](../decisions/marks.md), also [for streamed rows](../bugs/head-lost-streamed-rows.md) |
| K4 | A disk is swapped between heartbeats | [Narrowed](../bugs/disk-swapped-between-heartbeats.md) to one request |
| K5 | The stand-in serves a stale disk | [Fixed](../bugs/stand-in-stale-disk.md) |
| K6 | A whole store goes back while all is stopped | No fix: nothing remembers the newer state |
| K7 | The stand-in keeps one copy | Unchanged. It refuses to start on damage, and replication would be a feature. |
| K8, K9 | MinIO destroys an object whose put is broken off | No fix in Firth beyond its padding; see [MinIO](minio.md) |
| K10 | No tested backup, restore or repair | A [restore is tested](../bugs/backup-of-a-running-cluster.md). Nothing reads Parquet to find damage. |
| K11 | A worker writes a reported file again | [Fixed](../bugs/import-file-replaced-after-commit.md) |
| K12 | Two IDs with one hash | [Fixed](../bugs/ids-with-one-hash.md). Rows under a used ID are still compared by 32 bits. |
| K13 | A dropped column's values are taken and lost | [Fixed](../decisions/table-revisions.md) |
| K14 | One ID adds other rows in other buckets | [Half fixed](../bugs/one-id-in-other-buckets.md). A trial of a fix for the rest was measured, and not kept. |
| K15 | A write of several keys is not atomic | [Fixed](../bugs/version-holds-part-of-a-write.md), but for earlier Java clients |
| K16 | A Java write is refused in part | [Fixed](../bugs/refused-but-written.md), with K15 |
| K17 | Versions stop being cuts | [Fixed](../bugs/version-is-not-a-cut.md) |
| K18 | Wrong clocks make false cuts | [Fixed](../bugs/store-machines-disagree.md) |
| K19, K20 | Damaged pages and understated chunks are imported | [Fixed](../bugs/import-reported-pages.md) |
| K21 | A stated partition is checked only at its bounds | [Fixed](../bugs/import-stated-partition.md) |
| K22 | Bounds of UUIDs mislead | [Fixed](../bugs/bounds-of-uuids.md) |
| K23 | Bounds hide NaN | [Fixed](../bugs/import-reported-pages.md), by refusing such a file |
| K24 | What 0.1.0 imported is misread | Bounds are mended. For the rest the changelog has the step. |
| K25 | Files without a checksum | [Fixed](../bugs/files-without-a-checksum.md), from a file's commit or first read on |
| K26 | Queries and streams by time get older rows | The query is [fixed](../bugs/query-by-time.md). That file shows why the stream has no fix. |
| K27 | Totals are imported, and doubles round | [Fixed](../bugs/import-totals-and-whole-numbers.md), but for fractions in a chosen `double` |
| K28 | An import that is run again doubles its table | [Fixed](../bugs/import-run-again.md) for pinned inputs. Nothing shows it without them. |
| K29 | A delayed write reaches a new table | [Fixed](../bugs/late-drop.md) for requests with a UUID. One without is the same bytes as a new write. |
| K30 | A client without tickets is reordered | Not reached. Every released client has tickets, and [the protocol](../../docs/stream-protocol.md) says what a sender without them must do. |
| K31, K84 | PyIceberg, Polars and Spark misread valid tables | No fix in Firth. The manual lists them. |
| K32 | Reordering between machines whose clocks differed | Not reached: it needs separate machines |
| K33 | A slow store machine stops a cluster for good | [Not seen](known-faults-tried.md) on 32 real nodes, which came back by themselves in two runs. Writes stop while it is slow. 1,000 nodes were not tried. |
| K34 | 700 tables a node stop a cluster | [Still there](known-faults-tried.md) in the simulation. `OverloadTest` is expected to fail. |
| K35 | A cut from the store multiplies connections | [Not seen](known-faults-tried.md) on 32 real nodes with one client |
| K36 | A damaged object stops its table | [Narrowed](../bugs/stuck-table-holds-up-others.md) to that table. A damaged head or bucket record still blocks a drop. |
| K37 | A Java client stalls on a full host | Not reached |
| K38 | A Java client stalls under repeated cuts | [Not seen](known-faults-tried.md) in 24 cuts of real connections |
| K39 | Memory is not bounded in three cases | A node of 768m [kept to its size](known-faults-tried.md) for a minute of load, which proves little. The heap's growth and the directories were not reached. |
| K40 | A MinIO machine falls silent | Not reached |
| K41 | A stand-in waits for its witnesses | [It does](known-faults-tried.md), by design. Either may be the only one that knows the disk to be stale. |
| K42 | Clients stay on dead addresses | [Still there](known-faults-tried.md) for Java's HTTP calls (`test_dead_addresses.py`) and, among mock nodes, Python's writer (`test_python_silence.py`). Both are expected to fail. The report behind a balancer was not reached. |
| K43 | A writer builds a colliding ID | [Fixed](../bugs/ids-with-one-hash.md) |
| K44, K45 | One secret signs all tokens, and cannot be rotated | Stated limits, whose fix would be a feature. After a real node's secret was changed, an old token got a final 401. |
| K46 | Workers can replace committed files | [Fixed](../bugs/import-file-replaced-after-commit.md) for new imports. Readers' grants are unchanged. |
| K47 | Room is not shared by token | A stated limit, whose fix would be a feature. Not tried. |
| K48 | The stand-in's ETag can be forged, and it ignores some checksums | The checksums are [fixed](../bugs/stand-in-took-wrong-checksums.md). The ETag is a stated limit. |
| K57 | Chains of failures | In part: [lost heirs cost one wait, and a spread table's owners one each](../bugs/failures-in-turn.md). A node that cannot put is [still kept](known-faults-tried.md) after many losses, and a test of that is expected to fail. |
| K58, K59 | Three seeds that broke the 15 s | [Traced](../bugs/seeds-that-broke-the-15-s.md). One is fixed, one had been, and one was the simulation's client. |
| K51, K62, K63, K65, K66 | Three of four fail; all start cold; half are cut; 200 small nodes; short stops | [Not seen](known-faults-tried.md) in the simulation, which has no stock writers. It did not explain K51 before either. Real processes were not tried. |
| K54 | A third of 18 full nodes are cut from the store | Not reached: its run did not end in time. Nothing was done for it, so expect it to be there. |
| K60 | Faults after a clock's jump | [Not seen](known-faults-tried.md) in 600 simulated stories. The two seeds were never traced. |
| K53, K68 | A part of the store stalls or fails | In part: [a store that loses requests](../bugs/store-loses-requests.md), and [one that stalls](../bugs/store-stalls.md). One slow store process [still stops every table](known-faults-tried.md), as each log spans all of them. That is the design. |
| K49, K50, K52, K55, K56, K61, K64, K67 | Other misses of the 10 s and the 15 s | Not reached |
| K69 | The code calls itself 0.1.0 | Fixed |
| K70 | A node of 0.1.0 still serves the catalog | It [harms nothing](../bugs/woken-old-node-makes-tables.md) that has rows. It can still make empty tables. |
| K71 | The upgrade's first load | Not reached |
| K72 | A Spark stream that stops for minutes | A stated limit: its version is [thinned out](known-faults-tried.md) unless it is tagged or `firth.recent-snapshots` is raised |
| K73 | True retries are refused | [Fixed](../bugs/true-retries-refused.md), but for the Java client of 0.1.0 after a doubling |
| K74 | Healthy nodes are deposed | Fixed for [a start](../bugs/live-spares-deposed-at-a-start.md). On full cores they [still give way](known-faults-tried.md) as stuttering. `SlowMachinesStoriesTest` is expected to fail. A firewall's reset was not reached. |
| K75 | Quiet tables wait under an overload | [Still there](known-faults-tried.md) in the simulation. `OverloadTest` is expected to fail. |
| K76 | `written` and drops fail in a cut | [Fixed](../bugs/written-failed-in-a-cut.md), but for a purge |
| K77 | Long PyIceberg commits | [Still so](known-faults-tried.md), and stated. A longer pause would break the 10 s, and rebasing an engine's commit would be a feature. |
| K79 | Garbage that stays | A silent worker's file [was deleted](known-faults-tried.md). An engine's failed commit still leaves files, and a search for those would be a feature. The other two cases were not reached. |
| K80 | Small files pile up | Stated limits of compaction, whose fix would be a feature. Not tried. |
| K78 | Deleted rows stay, and `max-ref-age-ms` is ignored | Applying that was [tried and undone](../bugs/tag-gone-at-once.md) |
| K81 | The age of invisible rows misses a dead node's | [Fixed](../bugs/dead-nodes-rows-had-no-age.md), but for the metric by table |
| K82 | The client does not build on JDK 17 | [Fixed](../bugs/client-build-failed-on-17.md) |
| K83 | Trino cannot create a table | [Still there](known-faults-tried.md) on Trino 476, unless the schema has a `location`. A test of its steps in `test_outside_engines.py` is expected to fail. |
| K85 | Things that were never checked | Not reached. S3 itself is still untested. |
| K86 | A failing seed can move into the tested range | [Fixed](../bugs/tests-that-fail-now-and-then.md) in that every machine runs the same seeds. Rare seeds still miss a time limit. |
| K87 | Stories pass by the luck of their seeds | [One story](../bugs/live-spares-deposed-at-a-start.md) did. [None fails](../bugs/tests-that-fail-now-and-then.md) for three other seeds. |
| K88, K89, K90 | Two tests failed once, and the check of UTF-8 was suspected | [Not seen again](../bugs/tests-that-fail-now-and-then.md) in 30, 4 and 5 runs on busy cores |
| K91 | Time limits on a busy machine; three scenarios miss their limits | Not fixed. `overload` still misses two of its limits. The rest was not measured again. |
| K92 | Tests skip themselves | Fixed: `.ci/run` names MinIO, and fails a Python test that skips |
