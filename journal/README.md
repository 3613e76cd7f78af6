# Journal

The journal records why Firth is as it is: each problem, the options tried, their numbers and the wrong guesses. This page lists the design decisions. [Bugs](bugs/README.md), with their causes and fixes, and [runs](runs/README.md), which are measurements and reviews, have indexes of their own.

An entry describes the code at the time of writing, including what it calls open. For today's product, see the [architecture](../docs/architecture.md), the [figures](../docs/performance.md) and the [known issues](../README.md#known-issues). Notes in *italics* below mark what has been superseded.

Entries use the architecture's terms, and three shorthands. "The 10 s" is the limit from an acknowledgement until the rows are visible. "The 15 s" is the limit on a write's wait during a handoff. A "cut" is a network partition or, of a version, a consistent point in time.

## Read these first

1. [A log for each node](decisions/log-per-node.md): why requests grow with nodes, and not with tables.
2. [What a commit writes](decisions/cheap-commits.md): a hundred Iceberg commits a second within a budget of puts.
3. [Three fixed committers](decisions/three-committers.md): one writer for each table, with no election.
4. [Cuts in time](decisions/cuts-in-time.md): consistent versions from many owners.
5. [Write IDs for ever](decisions/write-ids.md): exactly once, in bounded memory.
6. [Order by tickets](decisions/order-by-tickets.md): order across retries and failovers.
7. [Bundles](decisions/bundles.md): atomic writes of many keys, in one trip to the store.
8. [Failover without waiting](decisions/failover-without-waiting.md): how failures in a row stopped adding up.
9. [One flow controller](decisions/one-flow-controller.md): one window in place of eleven thresholds.
10. [Damage](decisions/damage.md): what to do when the store itself is wrong.
11. [An import's life](decisions/import-protocol.md): a commit whose cost does not grow with its files.
12. [The simulation](decisions/simulation.md): how all this is tested.

## The log and the write path

- [A log for each node, or for each bucket](decisions/log-per-node.md): one for each node, with both built and measured
- [Where a node's CPU goes, and what moved it](decisions/hot-path.md): profiles of the write path, pass by pass
- [The compiler's limits](decisions/compiler-limits.md): no setting wins on both large and cold nodes
- [What cells had cost in CPU](decisions/cpu-after-cells.md): robots dialled when nodes were full, and the rest is flat
- [Reading connections in step with the log](decisions/reading-in-step-with-the-log.md): socket reads are batched to the log's rhythm
- [The cost of the calm path](decisions/calm-path.md): winning back what flow control, cuts and digests cost
- [Threads' priorities on a large machine](decisions/priorities-on-a-large-machine.md)
- [Other shapes of write, and the formats' fine print](decisions/shapes.md): a search for performance cliffs
- [A Parquet writer of our own](decisions/parquet-writer.md)
- [A file for each node and table, or for each bucket](decisions/file-per-node.md): one for each node, with both measured
- [Writes to many partitions](decisions/many-partitions.md)
- [Segments have a largest size, and hedges go out sooner](decisions/bounded-segments.md)
- [Segments and bundles gather while the one before is on its way](decisions/group-commit.md)
- [Why a slow store cost two cores, and even flushes](decisions/even-flushes.md)

## Writes of many keys

- [Bundles in the place of rounds](decisions/bundles.md): a pipelined two-phase commit, decided by the logs
- [Clients send a write whole](decisions/clients-send-writes-whole.md): and a coordinator splits it
- [Cheaper bundles](decisions/cheaper-bundles.md)
- [One budget of calls for a node's bundles, and other tries at `fleet-gateways`](decisions/pace-of-bundles.md). *The budget is superseded by [gathering](decisions/group-commit.md).*
- [Keeping the 15 s for bundles](decisions/bundles-in-trouble.md)
- [A bundle needs no room at all its owners at once](decisions/bundles-past-full-owners.md): and three misses that remain
- [Bundles begin on a common beat, and close their owners' segments](decisions/bundles-on-a-common-beat.md)
- [Gateways' rows stay off the heap, and their sockets off the loop](decisions/gateways-rows-off-the-heap.md)

## Write IDs and retries

- [Write IDs for ever, in bounded memory](decisions/write-ids.md): sorted runs on the store, with filters in memory
- [One home for each write ID](decisions/homes-of-write-ids.md)
- [A digest for every write, for the life of the table](decisions/digests-for-life.md). *The CRC32C is superseded by [64-bit digests](decisions/digests-of-64-bits.md).*
- [A write's digest is an XXH64](decisions/digests-of-64-bits.md)
- [Repeats that a doubling has parted](decisions/parted-repeats.md). *Superseded by [digests of whole writes](decisions/clients-send-writes-whole.md).*
- [Repeats under UUIDs stopped a small node](decisions/repeats-of-free-form-ids.md)

## Failure detection and takeover

- [Writes that wait for no rescue, and versions that wait for no takeover](decisions/failover-without-waiting.md): tails, and reading a silent owner's log. *[Three committers](decisions/three-committers.md) replaced that reading.*
- [Failures in a row, and full CPUs](decisions/failures-in-a-row.md)
- [One judge of health](decisions/one-judge-of-health.md): when a node is replaced
- [Finding a paused node](decisions/finding-a-paused-node.md)
- [One roster, and watching that widens](decisions/membership.md). *Its watching is partly superseded by [one judge of health](decisions/one-judge-of-health.md).*
- [A bucket changes hands only when it is finished](decisions/handoff-without-earlier-owners.md). *Superseded by [tails](decisions/failover-without-waiting.md). Its account of fencing still holds.*
- [Leaving a long rescue to one heir](decisions/long-rescues.md). *Heirs' claims and turns are superseded by [one report](decisions/failures-in-a-row.md).*
- [The trips in a handoff](decisions/trips-in-a-handoff.md). *Partly superseded by [tails](decisions/failover-without-waiting.md).*
- [A planned move hands over a tail](decisions/moves-with-tails.md): and waits for no commit
- [Chains of faults](decisions/chains-of-faults.md): why a write of many keys needs a window between takeovers, and how those were widened
- [Where a takeover's time goes](decisions/steps-of-a-takeover.md): its floor in trips, and the work that nobody needed
- [A long tail is dealt out among other nodes](decisions/dealing-out-a-tail.md)
- [A node that inherits 1,500 tables](decisions/takeover-of-many-tables.md)
- [Cuts that leave everyone alive](decisions/partial-cuts.md): network partitions, and messages through the store
- [When every node is killed](decisions/cold-start.md)
- [A slow peer is not a failed one](decisions/silent-links.md)
- [The slowest write after one failure, at a cell's peak](decisions/slowest-write-after-a-failure.md)

## Flow control and memory

- [One flow controller](decisions/one-flow-controller.md): a window on unflushed rows. *Its asks were reworked in [cheaper when full](decisions/cheaper-when-full.md).*
- [A window that never shuts](decisions/a-window-that-never-shuts.md): four ways in which an idle node refused writes
- [One budget for the heap](decisions/one-heap-budget.md): limits that overlap, and a sum that must fit
- [Senders ask for room, and leave only silent nodes](decisions/asking-for-room.md)
- [A full node must get cheaper for each write](decisions/cheaper-when-full.md)
- [Keeping the 10 s on a node that cannot keep up](decisions/overload.md). *Its thresholds are superseded by [one flow controller](decisions/one-flow-controller.md).*
- [Many tables on full nodes](decisions/many-tables.md)
- [Loads of tables under overload](decisions/reads-under-overload.md)
- [What one client can hold of a node](decisions/greedy-clients.md)
- [Open files, and the connections that trouble adds](decisions/connections-in-trouble.md)

## Placement and scale

- [Placement by offered load, with reserved room](decisions/placement-by-offered-load.md). *Superseded by [cells and one planner](decisions/cells-and-one-planner.md).*
- [Placement by room, and the hot bucket](decisions/placement-by-room.md). *Mostly superseded by [placement by offered load](decisions/placement-by-offered-load.md).*
- [How many owners a table has](decisions/owners-of-a-table.md). *Mostly superseded by [cells and one planner](decisions/cells-and-one-planner.md).*
- [Large clusters](decisions/scale.md): what broke on hundreds of machines
- [The puts of a large cluster](decisions/puts-of-a-large-cluster.md). *Continued in [gathering](decisions/group-commit.md).*
- [Cells, and one planner](decisions/cells-and-one-planner.md)
- [Heirs deal a dead node's buckets, and ask nobody](decisions/dealing-without-a-survey.md)
- [A hot bucket's heir makes way during the takeover](decisions/making-way-for-a-hot-bucket.md)
- [The planner under pressure](decisions/planner-under-pressure.md): sudden loads, half of the nodes leaving, and 70 machines
- [A planned move waits only for its last bundles and one swap](decisions/prepared-moves.md)
- [Relief by lateness](decisions/relief-by-lateness.md)

## Commits, versions and clocks

- [What a commit writes](decisions/cheap-commits.md): the latest snapshots live in the head
- [Owners push flushes; nobody polls](decisions/push-flushes-to-the-committer.md)
- [One committer, or each owner for itself](decisions/one-committer.md). *Its deputy and mailbox are superseded by [naming the committer in the head](decisions/committer-in-the-head.md).*
- [The head names the committer](decisions/committer-in-the-head.md). *Its succession is superseded by three fixed committers.*
- [Three fixed committers](decisions/three-committers.md)
- [Versions that are cuts in time](decisions/cuts-in-time.md)
- [Nodes run on the store's clock](decisions/nodes-run-on-the-stores-clock.md). *Partly superseded: nodes [take the time from each other](bugs/store-machines-disagree.md).*
- [Why 3,000 small busy tables make 4,300 puts a second](decisions/puts-of-a-quiet-table.md)
- [A cheaper version](decisions/cheaper-versions.md): counts, and a design that is not built
- [Readers wait for a version](decisions/waiting-for-versions.md), and why puts did not fall
- [A node checks its clock before it dates a segment](decisions/checking-the-clock.md)

## Changing and dropping tables

- [One revision for a table's definition](decisions/table-revisions.md). *Finishing a "begun" write is superseded by [whole writes](decisions/clients-send-writes-whole.md).*
- [Doubling a table's buckets](decisions/doubling.md)

## History, engines and the catalog

- [Thinning history without misleading engines](decisions/thinning-history.md). *Amended by [true snapshots](decisions/true-snapshots.md).*
- [Every snapshot has the rows of a version](decisions/true-snapshots.md)
- [Letting Spark's and Flink's streams resume](decisions/consumers-leases.md)
- [Engines' deletes beside streams](decisions/deletes-beside-streams.md)
- [Idempotency keys in the catalog](decisions/idempotency-keys.md)
- [A commit names its load by a token](decisions/a-token-for-each-load.md)
- [Views and renames](decisions/views-and-renames.md)
- [Each key's latest row](decisions/latest-rows.md)
- [Trino's corrections beside compaction](decisions/trino.md)
- [What engines and erasures still leave open](decisions/what-engines-and-erasures-leave.md)

## Compaction, garbage and erasure

- [Compaction and orphans](decisions/compaction.md). *Its one merging node and its limits are superseded by [merging on any node](decisions/upkeep-on-any-node.md) and [the file layout](decisions/file-layout.md).*
- [Merging on any node](decisions/upkeep-on-any-node.md)
- [Files that a query for one key can skip](decisions/file-layout.md)
- [Cheaper flushes, and fewer merges](decisions/cheaper-flushes-and-merges.md)
- [Upkeep that costs what it removes](decisions/work-follows-change.md)
- [Knowing when a table's file is garbage](decisions/table-garbage.md)
- [Every deleter acts on the head, by the store's clock](decisions/deleters-on-the-heads-word.md)
- [Erasing rows from a table, its history and the store](decisions/erase.md)

## The object store

- [The S3 client](decisions/s3-client.md): Netty in place of the SDK's client
- [One budget of requests for each node](decisions/budget-of-requests.md)
- [A slow part of the store is sent less](decisions/slow-parts-of-the-store.md)
- [Getting round a slow key](decisions/slow-keys.md). *A node no longer leaves a slow record.*
- [Getting round a slow folder of manifests](decisions/slow-metadata-folder.md)
- [Ceph's gateway, which refuses quoted ETags](decisions/ceph-and-quoted-etags.md)
- [The stand-in store](decisions/stand-in-store.md)

## Damage, restores and stuck tables

- [When the store is not what a node knows it to be](decisions/damage.md): lost, corrupt and stale objects
- [What a process that has seen nothing can know of damage](decisions/evidence-of-damage.md)
- [A head or a bucket record that went back unseen](decisions/marks.md): high-water marks
- [Nodes notice a restore by their objects' times](decisions/noticing-a-restore.md)

## Imports

- [An import's life, and why a commit does not grow with files](decisions/import-protocol.md)
- [Trusting a footer](decisions/import-footers.md): what a node checks of a worker's Parquet
- [Splitting and reading input files](decisions/import-workers.md). *Some guesses are superseded by [stricter rules](decisions/guesses-about-files.md).*
- [A guess about a file stands only if nothing is lost when it is wrong](decisions/guesses-about-files.md)
- [Taking what programs write](decisions/what-programs-write.md)
- [Folders whose files are not all data](decisions/folders-that-are-not-plain-data.md)
- [An imported file that means the same in every engine](decisions/parquet-in-every-engine.md)
- [A table remembers its files](decisions/record-of-loaded-files.md)
- [An import can replace rows](decisions/replacing-rows-by-import.md)
- [Bad rows and mended inputs amend an open import](decisions/bad-rows-and-mended-inputs.md)
- [Reports that are done once, and show their progress](decisions/reports-done-once.md)
- [A million input files, from 2,000 workers](decisions/a-million-input-files.md)
- [An import's status says how far it is](decisions/status-of-an-import.md)
- [Other writers' Parquet: believe the pages, and read them in one way](decisions/statistics-from-pages.md)
- [One claim decides which command loads a file](decisions/one-claim-for-a-file.md)

## Clients and ways to write

- [A protocol of our own, beside Flight](decisions/stream-protocol.md): the origin of `firth/1`. *Its order by ID is superseded by [tickets](decisions/order-by-tickets.md), and its split writes by [`firth/3`](decisions/clients-send-writes-whole.md).*
- [Order by tickets](decisions/order-by-tickets.md)
- [Which connections a client keeps, and when it leaves one](decisions/client-connections.md). *Its timeouts are superseded by [leaving only silent nodes](decisions/asking-for-room.md).*
- [A robot keeps a connection to each cell that it writes to](decisions/connections-to-cells.md)
- [HTTP and Flight: threads, order and memory](decisions/http-and-flight.md)
- [A spool on disk in both clients](decisions/spool.md)
- [Rows that do not fit](decisions/rows-that-do-not-fit.md)
- [How the clients send rows that do not fit](decisions/typed-json.md)
- [Compression and protobuf](decisions/compression-and-protobuf.md)
- [Cheaper writes from Python](decisions/python-writes-by-column.md)
- [The Python client takes a burst of writes in turns](decisions/turns-of-the-python-pipeline.md)
- [Protobuf goes straight to rows](decisions/protobuf-straight-to-rows.md)
- [JSON straight from bytes](decisions/json-straight-from-bytes.md), and what is left in Flight, fetches and `firth scan`
- [Why each term of the promises cannot be ruled out](decisions/why-the-terms-are-terms.md)

## Followers and Kafka

- [Following rows that are not committed yet](decisions/following-live-rows.md)
- [Reading a bucket's committed rows by offset](decisions/reading-committed-rows.md)
- [How a client follows many buckets](decisions/followers-of-many-buckets.md)
- [Following a bucket past an erasure](decisions/following-past-an-erasure.md)
- [The Kafka port](decisions/kafka-port.md)
- [Fetch](decisions/kafka-fetch.md): serving Kafka's Fetch from memory and Parquet
- [A Kafka producer's state is its highest write ID](decisions/kafka-producers.md)
- [Consumer groups on the store](decisions/consumer-groups.md)
- [A table that reuses a name starts above its predecessor's offsets](decisions/offsets-of-a-reused-name.md)
- [One set of rules for every Kafka producer's new epoch](decisions/renumbered-records.md)

## Commands, operations and security

- [Keys, revocation and rates](decisions/keys-revocation-and-rates.md)
- [One migration for the stores of earlier releases](decisions/one-migration.md): what was deleted, moved and left
- [Rolling upgrades by feature levels](decisions/feature-levels.md): six rules, rounds of restarts, and readiness
- [What operators see](decisions/what-operators-see.md)
- [Naming the sender that causes trouble](decisions/naming-senders.md)
- [Starting from a class archive](decisions/class-archive.md)
- [Reading Parquet without an object for each value](decisions/parquet-without-objects.md)

## Tests and benchmarks

- [The simulation, and what it found](decisions/simulation.md)
- [A simulation in which things cost something](decisions/simulation-with-costs.md)
- [A second checker that shares nothing](decisions/audit.md): the black-box audit
- [The audit of table changes, drops and damage](decisions/audit-of-changes-drops-and-damage.md)
- [Checking every row without keeping any](decisions/checker.md): how the benchmark verifies a run
- [Making the load cheaper than the thing it measures](decisions/generator.md)
- [Making bench's clients cheaper: mostly a miss](decisions/cheaper-bench.md)
- [Bench's own limits: the heap of its check, and the threads of its generator](decisions/bench-memory-and-threads.md)
- [Tests on one machine that fail as many machines do](decisions/honest-rigs.md)
- [Tests build only what has changed, and only some of them test time](decisions/fast-steady-tests.md)
- [Modules and packages by their jobs](decisions/module-layout.md)

## Whole-system runs and releases

- [Rewriting the users' manual for a newcomer](decisions/manual-for-a-newcomer.md)
- [A manual of under 35,000 words](decisions/manual-under-35000-words.md): mostly by moving exact rules to their modules
