# Journal

The journal records why Firth is as it is: each problem, the options tried, their numbers and the wrong guesses. `decisions/` has design choices, `bugs/` has faults with their causes and fixes, and `runs/` has measurements and reviews.

An entry describes the code at the time of writing, including what it calls open. For today's product, see the [architecture](../docs/architecture.md), the [figures](../docs/performance.md) and the [known issues](../README.md#known-issues). Notes in *italics* below mark what has been superseded.

Entries use the architecture's terms, and three shorthands. "The 10 s" is the limit from an acknowledgement until the rows are visible. "The 15 s" is the limit on a write's wait during a handoff. A "cut" is a network partition or, of a version, a consistent point in time.

## Read these first

1. [A log for each node](decisions/log-per-node.md): why requests grow with nodes, and not with tables.
2. [What a commit writes](decisions/cheap-commits.md): a hundred Iceberg commits a second within a budget of puts.
3. [The head names the committer](decisions/committer-in-the-head.md): electing one writer without a consensus service.
4. [Cuts in time](decisions/cuts-in-time.md): consistent versions from many owners.
5. [Write IDs for ever](decisions/write-ids.md): exactly once, in bounded memory.
6. [Order by tickets](decisions/order-by-tickets.md): order across retries and failovers.
7. [Bundles](decisions/bundles.md): atomic writes of many keys, in one trip to the store.
8. [Failover without waiting](decisions/failover-without-waiting.md): how failures in a row stopped adding up.
9. [One flow controller](decisions/one-flow-controller.md): one window in place of eleven thresholds.
10. [Damage](decisions/damage.md): what to do when the store itself is wrong.
11. [An import's life](decisions/import-protocol.md): a commit whose cost does not grow with its files.
12. [The simulation](decisions/simulation.md): how all this is tested.

## Subjects

- [The log and the write path](#the-log-and-the-write-path)
- [Writes of many keys](#writes-of-many-keys)
- [Write IDs and retries](#write-ids-and-retries)
- [Failure detection and takeover](#failure-detection-and-takeover)
- [Flow control and memory](#flow-control-and-memory)
- [Placement and scale](#placement-and-scale)
- [Commits, versions and clocks](#commits-versions-and-clocks)
- [Changing and dropping tables](#changing-and-dropping-tables)
- [History, engines and the catalog](#history-engines-and-the-catalog)
- [Compaction, garbage and erasure](#compaction-garbage-and-erasure)
- [The object store](#the-object-store)
- [Damage, restores and stuck tables](#damage-restores-and-stuck-tables)
- [Imports](#imports)
- [Clients and ways to write](#clients-and-ways-to-write)
- [Followers and Kafka](#followers-and-kafka)
- [Commands, operations and security](#commands-operations-and-security)
- [Tests and benchmarks](#tests-and-benchmarks)
- [Whole-system runs and releases](#whole-system-runs-and-releases)

## The log and the write path

**Decisions**

- [A log for each node, or for each bucket](decisions/log-per-node.md): one for each node, with both built and measured
- [Where a node's CPU goes, and what moved it](decisions/hot-path.md): profiles of the write path, pass by pass
- [Reading connections in step with the log](decisions/reading-in-step-with-the-log.md): socket reads are batched to the log's rhythm
- [The cost of the calm path](decisions/calm-path.md): winning back what flow control, cuts and digests cost
- [Threads' priorities on a large machine](decisions/priorities-on-a-large-machine.md)
- [Other shapes of write, and the formats' fine print](decisions/shapes.md): a search for performance cliffs
- [A Parquet writer of our own](decisions/parquet-writer.md)
- [A file for each node and table, or for each bucket](decisions/file-per-node.md): one for each node, with both measured
- [Writes to many partitions](decisions/many-partitions.md)

## Writes of many keys

**Decisions**

- [Bundles in the place of rounds](decisions/bundles.md): a pipelined two-phase commit, decided by the logs
- [Clients send a write whole](decisions/clients-send-writes-whole.md): and a coordinator splits it
- [Cheaper bundles](decisions/cheaper-bundles.md)
- [One budget of calls for a node's bundles, and other tries at `fleet-gateways`](decisions/pace-of-bundles.md)
- [Keeping the 15 s for bundles](decisions/bundles-in-trouble.md)

**Runs**

- [A review of bundles, and the removal of their safeguards](runs/review-of-bundles.md)
- [The simulation's last check before 0.4.0](runs/last-seeds-of-0.4.md)
- [Bundles under faults, from the clients' record](runs/bundles-under-faults.md)
- [Upgrades of stores that the real releases filled](runs/upgrades-from-real-releases.md)

**Bugs**

- [A damaged segment hid an abort](bugs/abort-in-a-damaged-segment.md)
- [Writes of several keys missed the 15 s](bugs/backlogs-of-whole-writes.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [The rest of a begun write overtook an outdated one](bugs/begun-write-overtook.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A write that the Java client gave up landed in part](bugs/given-up-write-landed-in-part.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A Java client's writes of several keys waited over 15 s after a pause](bugs/java-backlog-of-whole-writes.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [A lost swap of a term's record dropped acknowledged rows](bugs/lost-swap-of-a-round.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [A write of an older Java client is refused in part](bugs/old-client-refused-in-part.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [Writes that were refused had rows in the table](bugs/refused-but-written.md)
- [One table's refused records made every node rejoin](bugs/refused-rounds-stopped-every-node.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [A refused write was finished after a change of its table](bugs/refused-write-finished-after-a-change.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A refused write of several keys left rows](bugs/refused-write-leaves-rows.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A round that spanned a step back of the clock was parted](bugs/round-parted-by-a-step-back.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [Writes of several keys stalled for as long as a cut lasted](bugs/rounds-stalled-in-a-cut.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [Writes of several keys were still given up on a slow link](bugs/slow-link-flooded-by-whole-writes.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A write that took over 7 s to upload was never accepted](bugs/slow-write-never-lands.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [A version held part of a write](bugs/version-holds-part-of-a-write.md). *Its fix, rounds under a sequencer, is superseded by [bundles](decisions/bundles.md).*
- [HTTP writes of several keys got 503 during a doubling or a move](bugs/waiting-shares-did-not-follow-their-bucket.md)
- [The window for writes of several keys took slow rounds for a slow link](bugs/window-closed-by-slow-rounds.md). *Rounds are superseded by [bundles](decisions/bundles.md).*
- [Writes of several keys took over 15 s when no node could reach another](bugs/waits-across-a-cut.md)

## Write IDs and retries

**Decisions**

- [Write IDs for ever, in bounded memory](decisions/write-ids.md): sorted runs on the store, with filters in memory
- [One home for each write ID](decisions/homes-of-write-ids.md)
- [A digest for every write, for the life of the table](decisions/digests-for-life.md). *The CRC32C is superseded by [64-bit digests](decisions/digests-of-64-bits.md).*
- [A write's digest is an XXH64](decisions/digests-of-64-bits.md)
- [Repeats that a doubling has parted](decisions/parted-repeats.md). *Superseded by [digests of whole writes](decisions/clients-send-writes-whole.md).*
- [Repeats under UUIDs stopped a small node](decisions/repeats-of-free-form-ids.md)
- [Open: old repeats hold up a stream after a takeover](bugs/old-repeats-hold-up-a-stream.md)

**Bugs**

- [A `written` question within its limits got 413](bugs/escaped-ids-refused.md)
- [A repeat of a write of 0.1.0 got 503 for minutes after a doubling](bugs/first-release-repeat-after-doubling.md)
- [A write of many keys under an ID of 0.1.0 was never answered](bugs/first-release-repeat-never-answered.md)
- [A write that was sent once was called a duplicate](bugs/first-try-called-a-duplicate.md)
- [An ID that ended in a space was two IDs](bugs/id-ending-in-a-space.md)
- [A writer could make an ID that passed for another's](bugs/ids-with-one-hash.md)
- [Other rows under an ID of 0.1.0 were acknowledged and dropped](bugs/ids-without-a-digest.md)
- [One ID adds other rows in other buckets](bugs/one-id-in-other-buckets.md). *Closed by [homes of write IDs](decisions/homes-of-write-ids.md).*
- [Python compared rounded repeats one at a time](bugs/python-compared-repeats-one-by-one.md)
- [A wide repeat after a change stalls its owners](bugs/repeat-stalls-owner.md)
- [A true repeat was refused from a writer that knew a name as a former one](bugs/repeat-under-a-former-name.md)
- [A repeat is refused once its names belong to other columns](bugs/repeat-under-moved-names.md)
- [Repeats from before several doublings waited up to 48 s in a cut](bugs/repeats-across-doublings-in-a-cut.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*
- [Three more ways in which a reused ID went unnoticed](bugs/reused-ids-passed-over.md)
- [True repeats of writes of 0.1.0 were refused](bugs/true-repeats-of-0.1.0-refused.md)
- [True retries were refused as other rows](bugs/true-retries-refused.md)
- [A large repeat was refused after a new column](bugs/large-repeat-after-a-new-column.md)
- [The repeat of a dict with None for a dropped column got `id_reused`](bugs/python-repeat-with-dropped-null.md)
- [The repeat of a Python row that was rescued for its key got `id_reused`](bugs/python-repeat-without-key.md)
- [Three true repeats are refused, and a refused write can add columns](bugs/repeats-that-cannot-be-compared.md)
- [A robot that trusted `written(key, ids)` lost rows](bugs/written-by-ids-alone.md)
- [An old writer's `written` answered from the next table of its name](bugs/written-from-next-table.md)
- [Other protobuf rows pass for a duplicate](bugs/duplicate-by-the-old-reading.md)

## Failure detection and takeover

**Decisions**

- [Writes that wait for no rescue, and versions that wait for no takeover](decisions/failover-without-waiting.md): tails, and reading a silent owner's log
- [Failures in a row, and full CPUs](decisions/failures-in-a-row.md)
- [One judge of health](decisions/one-judge-of-health.md): when a node is replaced
- [One roster, and watching that widens](decisions/membership.md). *Its watching is partly superseded by [one judge of health](decisions/one-judge-of-health.md).*
- [A bucket changes hands only when it is finished](decisions/handoff-without-earlier-owners.md). *Superseded by [tails](decisions/failover-without-waiting.md). Its account of fencing still holds.*
- [Leaving a long rescue to one heir](decisions/long-rescues.md). *Heirs' claims and turns are superseded by [one report](decisions/failures-in-a-row.md).*
- [The trips in a handoff](decisions/trips-in-a-handoff.md). *Partly superseded by [tails](decisions/failover-without-waiting.md).*
- [A node that inherits 1,500 tables](decisions/takeover-of-many-tables.md)
- [Cuts that leave everyone alive](decisions/partial-cuts.md): network partitions, and messages through the store
- [When every node is killed](decisions/cold-start.md)

**Runs**

- [Faults on real processes](runs/fault-suite.md)
- [Losing the hottest node under the whole fleet](runs/fleet-kill.md)
- [What broke the time limits in the seeds](runs/time-limits-in-the-seeds.md)
- [A review of failover, bundles and erasure](runs/review-of-failover.md)
- [Clients through cuts, from their record](runs/clients-through-cuts.md)

**Bugs**

- [A bucket that was given to a silent node waited to be sought again](bugs/bucket-given-to-a-silent-node.md)
- [A node that was cut from its peers was given buckets again](bugs/cut-off-node-given-buckets-again.md)
- [Nodes that fail in turn keep rows invisible for over 10 s](bugs/failures-in-turn.md). *Superseded by [tails](decisions/failover-without-waiting.md) and [heirs' reports](decisions/failures-in-a-row.md).*
- [A node that lost the store as it joined hung reads](bugs/joining-node-hung-reads.md)
- [Live nodes were deposed while a large cluster started](bugs/live-spares-deposed-at-a-start.md)
- [A node rejoined while its log's puts still failed](bugs/node-rejoined-with-a-stuck-log.md)
- [Reads hung on a node that had long lost the store](bugs/reads-hang-without-the-store.md)
- [Three seeds that broke the 15 s](bugs/seeds-that-broke-the-15-s.md)
- [`written` failed for as long as two nodes were cut from each other](bugs/written-failed-in-a-cut.md)
- [An owner that had been taken over acknowledged a write for a dropped table](bugs/stalled-owner-acknowledged-for-a-dropped-table.md)
- [An owner that had been taken over denied its successor's write](bugs/stalled-owner-denied-a-write.md)
- [One node too many gave way](bugs/one-stutterer-too-many.md)
- [Writes of several keys wait for as long as owners keep failing (open)](bugs/bundles-amid-failures-in-turn.md)
- [A node that lost the store held up a new table for over 10 s](bugs/spare-without-the-store.md)
- [Two successors of a committer each waited with part of the flushes](bugs/rival-committers-split-the-flushes.md)

## Flow control and memory

**Decisions**

- [One flow controller](decisions/one-flow-controller.md): a window on unflushed rows. *Its asks were reworked in [cheaper when full](decisions/cheaper-when-full.md).*
- [One budget for the heap](decisions/one-heap-budget.md): limits that overlap, and a sum that must fit
- [The largest inputs on a small node](runs/largest-inputs-on-a-small-node.md)
- [Senders ask for room, and leave only silent nodes](decisions/asking-for-room.md)
- [A full node must get cheaper for each write](decisions/cheaper-when-full.md)
- [Keeping the 10 s on a node that cannot keep up](decisions/overload.md). *Its thresholds are superseded by [one flow controller](decisions/one-flow-controller.md).*
- [Many tables on full nodes](decisions/many-tables.md)
- [Loads of tables under overload](decisions/reads-under-overload.md)
- [What one client can hold of a node](decisions/greedy-clients.md)
- [Open files, and the connections that trouble adds](decisions/connections-in-trouble.md)

**Runs**

- [Measuring the flow controller against the release](runs/measuring-flow-control.md)
- [Which endpoints have had their largest input](runs/largest-inputs.md)

**Bugs**

- [Bad batches starved good writes](bugs/bad-batches-starve-good-writes.md)
- [A catalog call within the limit on JSON ended a node](bugs/catalog-body-within-limit-kills-node.md)
- [Partitions that share a hash stalled a flush](bugs/colliding-partitions-stall-flush.md)
- [Frames with a dropped column starved good writes](bugs/dropped-column-starved-good-writes.md)
- [One valid write ran every node out of memory, at each restart](bugs/interleaved-partitions.md)
- [Any token could end a node with one JSON body](bugs/json-bodies.md)
- [Large metadata files and manifests were read without a bound](bugs/large-files-take-turns.md)
- [A few writes with one large map each ended their owners](bugs/large-maps-fill-memory.md)
- [Tables with large properties ran a node out of memory](bugs/large-properties-fill-memory.md)
- [Some limits were answered with 400, where the reference says 413](bugs/limits-answered-400.md)
- [Lists of large namespaces ended a node](bugs/lists-of-large-namespaces.md)
- [A burst of lookups of a wide table deposed its node](bugs/lookups-depose-owner.md)
- [Commits grew a table's metadata until a node ran out of memory](bugs/metadata-grew-without-bound.md)
- [Dicts with a dropped column starved good writes](bugs/misfit-dicts-starve-good-writes.md)
- [A small schema with a long struct name ended a node](bugs/nested-names-end-node.md)
- [Null items of lists escaped flow control](bugs/null-list-items.md)
- [One small write to a very wide table ended its owner](bugs/one-write-to-a-wide-table.md)
- [A node kept the schemas of every streaming table that it had met](bugs/room-for-schemas.md)
- [Forty small Arrow writes ran a node out of memory](bugs/small-writes-that-swell.md)
- [Many very wide tables run a node out of memory](bugs/wide-tables-fill-memory.md)
- [A large request could be refused for its own bytes](bugs/claim-counted-against-itself.md)
- [Requests' headers ran a node out of memory](bugs/headers-out-of-heap.md)
- [The limits of caches and connections summed to more than the heap](bugs/limits-summed-past-the-heap.md)
- [One protobuf message of 1 MB ended a node, and its retry the next](bugs/protobuf-message-out-of-heap.md)
- [On a throttled store, nodes acknowledged more than they could commit (open)](bugs/throttled-store-took-too-much.md)

## Placement and scale

**Decisions**

- [Placement by offered load, with reserved room](decisions/placement-by-offered-load.md)
- [Placement by room, and the hot bucket](decisions/placement-by-room.md). *Mostly superseded by [placement by offered load](decisions/placement-by-offered-load.md).*
- [How many owners a table has](decisions/owners-of-a-table.md)
- [Large clusters](decisions/scale.md): what broke on hundreds of machines
- [The puts of a large cluster](decisions/puts-of-a-large-cluster.md)

**Runs**

- [A thousand real processes](runs/a-thousand-processes.md)

## Commits, versions and clocks

**Decisions**

- [What a commit writes](decisions/cheap-commits.md): the latest snapshots live in the head
- [Owners push flushes; nobody polls](decisions/push-flushes-to-the-committer.md)
- [One committer, or each owner for itself](decisions/one-committer.md). *Its deputy and mailbox are superseded by [naming the committer in the head](decisions/committer-in-the-head.md).*
- [The head names the committer](decisions/committer-in-the-head.md)
- [Versions that are cuts in time](decisions/cuts-in-time.md)
- [Nodes run on the store's clock](decisions/nodes-run-on-the-stores-clock.md). *Partly superseded: nodes [take the time from each other](bugs/store-machines-disagree.md).*
- [Why 3,000 small busy tables make 4,300 puts a second](decisions/puts-of-a-quiet-table.md)

**Bugs**

- [A correction of the clock did not cross a split](bugs/clock-correction-in-a-split.md). *Its rule for sequencers is superseded by [bundles](decisions/bundles.md).*
- [The cluster's clock went back and forth between a store's machines](bugs/clock-followed-a-run-of-luck.md)
- [False cuts after clocks were set right](bugs/false-cuts-after-a-clock-correction.md)
- [A fast clock held a rescue back](bugs/fast-clock-holds-a-rescue.md)
- [A fast clock left false marks](bugs/fast-clock-leaves-false-marks.md)
- [Healthy nodes gave way when a table's head or metadata was refused](bugs/giving-way-for-a-refused-commit.md)
- [A paused node made a commit, or a purge, that its client had given up](bugs/late-commit.md)
- [A commit or a purge was refused, and then made](bugs/refused-change-made-later.md)
- [A slow first reading of the store's clock vouched for a wrong machine](bugs/slow-first-clock-reading.md)
- [Versions were false cuts when nodes read the store's clock differently](bugs/store-machines-disagree.md)
- [A starting node dated versions ahead](bugs/version-dated-ahead.md)
- [A slow clock dated versions back](bugs/version-dated-back.md)
- [A version that was no cut](bugs/version-is-not-a-cut.md)
- [A node on a suspended machine did not know that it had paused](bugs/suspended-machine-answered-from-the-past.md)
- [A short suspension during a network cut spoiled versions](bugs/suspended-machine-spoiled-cuts.md)
- [An erasure left files after the store's clock went back](bugs/erasure-after-the-stores-clock-went-back.md)
- [A step of the store's clock cut the grace period short](bugs/store-clock-cut-grace.md)

## Changing and dropping tables

**Decisions**

- [One revision for a table's definition](decisions/table-revisions.md). *Finishing a "begun" write is superseded by [whole writes](decisions/clients-send-writes-whole.md).*
- [Doubling a table's buckets](decisions/doubling.md)

**Bugs**

- [Writes were acknowledged after their table's drop had been answered](bugs/acknowledged-after-drop.md)
- [Readers saw a change that owners had not heard of](bugs/change-seen-before-owners-knew.md)
- [Changes of columns in a row starve a Python write](bugs/changes-in-a-row.md)
- [Open writers lose or round values after a change](bugs/clients-keep-old-schema.md)
- [A doubling is answered before it is done](bugs/doubling-answered-early.md)
- [A quiet table's doubling was never finished](bugs/doubling-left-unfinished.md)
- [Doublings in a row kept writers waiting for all of them](bugs/doublings-in-a-row.md)
- [A drop that kept the files lost the last acknowledged rows](bugs/drop-loses-last-rows.md)
- [A table that once dropped a partition column refuses every commit](bugs/dropped-partition-column-freezes-table.md)
- [A large write was never taken after a column was added](bugs/large-outdated-write-never-taken.md)
- [The last metadata file of a dropped table could lack rows](bugs/last-metadata-of-a-drop.md)
- [A late request dropped, or wrote to, the next table of its name](bugs/late-drop.md)
- [A map's value or a list's element gets a new ID](bugs/member-with-new-id.md)
- [Nodes convert writes by an old schema](bugs/nodes-keep-old-schema.md)
- [Open writers refuse a new column or a former name](bugs/open-writers-refuse-new-names.md)
- [A Python write overtook an outdated one](bugs/outdated-write-overtaken.md)
- [A new partition spec could give a field's ID to another](bugs/partition-field-id-reused.md)
- [A drop without a purge deleted the table's files](bugs/plain-drop-purged.md)
- [A purge failed on a node for as long as that was cut from an owner](bugs/purge-in-a-cut.md)
- [Rows are flushed under a spec that they were not checked against](bugs/rows-miss-new-spec.md)
- [Longs are cut to ints when a schema is made current in a second commit](bugs/schema-set-current-later.md)
- [A new partition spec strands an owner's rows](bugs/spec-change-strands-rows.md)
- [The catalog takes a spec that no flush can write](bugs/unflushable-spec.md)
- [A begun write was finished under a spec that no flush can write](bugs/write-finished-under-unwritable-spec.md). *Superseded: clients [send writes whole](decisions/clients-send-writes-whole.md).*

## History, engines and the catalog

**Decisions**

- [Thinning history without misleading engines](decisions/thinning-history.md). *Amended by [true snapshots](decisions/true-snapshots.md).*
- [Every snapshot has the rows of a version](decisions/true-snapshots.md)
- [Letting Spark's and Flink's streams resume](decisions/consumers-leases.md)
- [Engines' deletes beside streams](decisions/deletes-beside-streams.md)
- [Idempotency keys in the catalog](decisions/idempotency-keys.md)

**Runs**

- [Reading the code against Iceberg's own](runs/reading-the-readers.md)
- [Four leads on engines, tried](runs/leads-on-engines.md)

**Bugs**

- [Spark's `max()` was a value that no row had](bugs/bounds-of-fixed-bytes.md)
- [Spark missed and deleted rows by a range of UUIDs](bugs/bounds-of-uuids.md)
- [A delete dropped an imported file's null rows](bugs/bounds-without-null-counts.md)
- [A changelog doubled the rows of the oldest retained version](bugs/changelog-doubled-rows.md)
- [An engine's retry missed the pause that was held for it](bugs/engines-retry-missed-its-pause.md)
- [An expiry that came just after a thinning got 400](bugs/expiry-after-thinning-refused.md)
- [An engine's expiry deleted a live file, and hid removed ones from the collector](bugs/expiry-deleted-a-live-file.md)
- [`expireSnapshots()` still failed readers of a table that has only its main branch](bugs/expiry-fails-readers-with-one-name.md)
- [An expiry by Iceberg's Java library fails the readers of a version that it keeps](bugs/expiry-fails-readers.md)
- [An engine's expiry was refused while another engine kept committing](bugs/expiry-starved-beside-a-writer.md)
- [Expiring a staged write's parent expired the write too](bugs/expiry-took-a-staged-write.md)
- [Behind an old tag, history grew without end](bugs/history-behind-old-tags.md)
- [An old branch brought misleading bounds back, and a DELETE dropped other rows](bugs/old-bounds-return.md)
- [A DELETE on a branch from before the upgrade dropped rows that it did not match](bugs/old-branches-mended.md)
- [An import that was open during the upgrade brought misleading bounds in](bugs/open-import-kept-old-bounds.md)
- [A tagged staged write could be published twice](bugs/published-again-behind-a-tag.md)
- [Thinning forgot that a staged write had been published](bugs/published-twice.md)
- [A published version did not say which rows it held](bugs/published-version-lacked-offsets.md)
- [A PyIceberg delete changed another row's double](bugs/pyiceberg-rounds-partitions.md)
- [A query by time got a version up to six hours older](bugs/query-by-time.md)
- [A rollback by time took an older version](bugs/rollback-by-time.md)
- [A rollback by time gave a table that had never existed](bugs/rollback-to-untrue-state.md)
- [A new stream got rows that had been deleted before the oldest version](bugs/root-brought-rows-back.md)
- [A writer with an old schema still rounded a partition's double](bugs/rounded-under-an-old-schema.md)
- [A staged delete got 400 where a retry would have worked](bugs/staged-delete-refused-for-good.md)
- [A stale expiry removed a tag, or the main branch](bugs/stale-expiry-dropped-a-tag.md)
- [A new tag was gone at once](bugs/tag-gone-at-once.md)
- [A tag made a table without a main branch unloadable](bugs/tag-made-table-unloadable.md)
- [Trino's CREATE TABLE failed in a namespace without a location](bugs/trinos-create-table.md)
- [An engine's expiry crashed on the guard branch](bugs/guard-without-a-schema.md)
- [Spark's INSERT OVERWRITE removed the rows that arrived while it ran](bugs/insert-overwrite.md)
- [The guard on empty overwrites refused ordinary deletes](bugs/refused-deletes.md)
- [A MERGE that only inserted stopped retention and compaction for an hour](bugs/inserting-merge.md)
- [A repeated catalog call undid a later change, or answered with another's table](bugs/late-repeats-in-the-catalog.md)
- [A stream that polled all along lost its place on a quiet table](bugs/lease-on-a-quiet-table.md)
- [An engine's search for orphans deleted the record of loaded files](bugs/orphan-search-by-list.md)
- [A quiet table lost its last version as soon as it changed](bugs/quiet-tables.md)
- [Incremental readers missed the rows of PyIceberg's upserts](bugs/rebased-append.md)
- [PyIceberg's delete brought back rows that an equality delete had removed](bugs/revived-equality-deletes.md)
- [Any tag let a rollback by time take too old a version](bugs/rollback-past-a-tag.md)
- [A stream from a time in thinned history gets earlier rows (open)](bugs/stream-from-a-thinned-time.md)
- [Spark and Polars missed streamed rows that held NaN](bugs/streamed-nan-rows-were-missed.md)
- [A DELETE of over six minutes failed on a streaming table](bugs/long-statements-lost-their-version.md)
- [Two overwrites send the same requests as deletes (open)](bugs/overwrites-that-look-like-deletes.md)

## Compaction, garbage and erasure

**Decisions**

- [Compaction and orphans](decisions/compaction.md). *Its one merging node and its limits are superseded by [merging on any node](decisions/upkeep-on-any-node.md) and [the file layout](decisions/file-layout.md).*
- [Merging on any node](decisions/upkeep-on-any-node.md)
- [Files that a query for one key can skip](decisions/file-layout.md)
- [Cheaper flushes, and fewer merges](decisions/cheaper-flushes-and-merges.md)
- [Upkeep that costs what it removes](decisions/work-follows-change.md)
- [Knowing when a table's file is garbage](decisions/table-garbage.md)
- [Every deleter acts on the head, by the store's clock](decisions/deleters-on-the-heads-word.md)
- [Erasing rows from a table, its history and the store](decisions/erase.md)

**Runs**

- [Where flushes and merges spend their time](runs/upkeep-costs-profiled.md)
- [Erasing, following and importing, from the manual](runs/erasing-as-a-user.md)

**Bugs**

- [One table's collector deleted files that another had added](bugs/borrowed-files-deleted.md)
- [A step of a node's clock cut the grace period short](bugs/clock-step-cut-grace.md)
- [An erasure left a partition's value on the store](bugs/erase-left-partition-values.md)
- [An erasure waited ten minutes for a segment that landed twice](bugs/erasure-waited-for-a-late-segment.md)
- [A folder's marker stopped upkeep and listings](bugs/folder-markers-stopped-upkeep.md)
- [An engine's search for orphans would delete the checksums of its files](bugs/orphan-search-took-checksums.md)
- [Spark's search for orphans deleted statistics that were in use](bugs/statistics-taken-for-orphans.md)
- [An erased value stayed in the note of an aborted import](bugs/erased-value-in-an-aborted-import.md)
- [After a restore, an erasure no longer saw leftover files](bugs/erasure-after-a-restore.md)
- [An import that was rolled back kept erased rows in the history](bugs/erasure-and-a-rolled-back-import.md)
- [Equality deletes stopped an erasure even after the manual's remedy](bugs/erasure-and-spent-equality-deletes.md)
- [An erasure waited for an open import without naming it](bugs/erasure-behind-an-unnamed-import.md)
- [An erasure changed another robot's 4,000,000,000 to -294,967,296](bugs/erasure-changed-unsigned-values.md)
- [An erasure in a file of 2 MB ended every node in turn](bugs/erasure-exhausted-every-heap.md)
- [After an erasure, filters missed other rows that held NaN](bugs/erasure-hid-nan-rows.md)
- [After an erasure, Spark's filters on UUIDs found no rows](bugs/erasure-hid-rows-from-uuid-filters.md)
- [An erasure by a dropped column ended with its row still there](bugs/erasure-missed-a-dropped-column.md)
- [An erasure missed its row after a float was widened](bugs/erasure-missed-a-widened-float.md)
- [An erasure left the rows of a file with times in milliseconds](bugs/erasure-missed-milliseconds.md)
- [An erasure missed rows and branches that came while it was rewriting](bugs/erasure-races.md)
- [A field in an engine's summary stopped an erasure](bugs/erasure-read-an-engines-summary.md)
- [An erasure stopped at a row group that Firth had imported](bugs/erasure-stopped-at-large-row-groups.md)
- [An erasure could not end in a table partitioned by a fixed column](bugs/erasure-stuck-on-fixed-partition.md)
- [An erasure deleted manifests that a stopped sink had yet to commit](bugs/erasure-took-a-sinks-manifests.md)
- [An erasure whose record was lost ended silently](bugs/lost-erasure-record.md)
- [Swapping two columns' names made retention go by the wrong one](bugs/retention-after-swapped-names.md)
- [Retention dropped fresh files whose bounds were in milliseconds](bugs/retention-by-false-bounds.md)
- [Retention dropped rescued rows minutes after they were acknowledged](bugs/retention-of-rescued-rows.md)
- [An upgrade made an erasure take rows that had come after it](bugs/erasure-across-the-upgrade.md)
- [An erasure ended while a malformed rescued row still had the values](bugs/erasure-missed-rescued-rows.md)
- [After an erasure, Kafka's search by time was far too early](bugs/search-by-time-after-an-erasure.md)
- [A start by time was refused though its rows were kept](bugs/start-by-time-after-erasure.md)
- [An erased value stayed in the paths of imported files](bugs/erased-value-in-an-inputs-path.md)
- [An import's damaged outcome stalled every erasure, and a lost one hid its bad rows](bugs/erasure-and-damaged-imports.md)
- [An erasure took other rows from followers](bugs/erasure-gave-up-offsets.md)
- [An erasure took the inputs of an import that had just been planned](bugs/erasure-took-an-open-imports-inputs.md)
- [After an erasure, a used ID passed other inputs as "already closed"](bugs/import-used-id-after-an-erasure.md)
- [Erasures mishandled streamed rows that an engine had updated](bugs/erasures-and-updated-rows.md)

## The object store

**Decisions**

- [The S3 client](decisions/s3-client.md): Netty in place of the SDK's client
- [One budget of requests for each node](decisions/budget-of-requests.md)
- [Getting round a slow key](decisions/slow-keys.md)
- [Getting round a slow folder of manifests](decisions/slow-metadata-folder.md)
- [Ceph's gateway, which refuses quoted ETags](decisions/ceph-and-quoted-etags.md)
- [The stand-in store](decisions/stand-in-store.md)

**Runs**

- [A MinIO cluster lost acknowledged writes](runs/minio.md)

**Bugs**

- [The stand-in deleted what a cut journal of 0.2.0 had lost](bugs/cut-journal-of-an-earlier-release.md)
- [On MinIO, nodes with long host names never left the roster](bugs/long-names-on-minio.md)
- [A witness with a corrupt note was silent for ever](bugs/stand-in-corrupt-witness-note.md)
- [The stand-in started on a cut journal of 0.2.0](bugs/stand-in-cut-journal-of-an-earlier-release.md)
- [The stand-in started on a damaged journal, and deleted what it no longer named](bugs/stand-in-damaged-journal.md)
- [One failed append stopped the stand-in's writes for good](bugs/stand-in-full-disk.md)
- [The stand-in served from a stale disk](bugs/stand-in-stale-disk.md)
- [The stand-in took a body that differed from its checksum](bugs/stand-in-took-wrong-checksums.md)
- [Both limits broke while the store lost requests](bugs/store-loses-requests.md). *Continued in [failures in a row](decisions/failures-in-a-row.md).*
- [A stall of the store of just under 10 s breaks the 10 s](bugs/store-stalls.md)
- [On MinIO, a node took an empty disk for its own](bugs/minio-heartbeat-made-its-own-record.md)

## Damage, restores and stuck tables

**Decisions**

- [When the store is not what a node knows it to be](decisions/damage.md): lost, corrupt and stale objects
- [What a process that has seen nothing can know of damage](decisions/evidence-of-damage.md)
- [A head or a bucket record that went back unseen](decisions/marks.md): high-water marks

**Bugs**

- [Copies of a running cluster restored to tables that took no writes](bugs/backup-of-a-running-cluster.md)
- [A client accepted a copy of its cluster](bugs/client-accepts-a-copy.md)
- [A Java client that stayed open across a restore wrote to another column](bugs/client-across-a-restore.md)
- [Clients wrote to another cluster, or to a new table](bugs/client-in-another-cluster.md)
- [The collector swapped a head that had gone back](bugs/collector-swapped-an-old-head.md)
- [A copy under an enclosing prefix took writes](bugs/copy-to-an-outer-prefix.md)
- [One corrupt head stops the collection of all tables' write IDs](bugs/corrupt-head-stops-id-collection.md). *[Mostly fixed since](bugs/write-ids-beside-a-damaged-head.md).*
- [A corrupt list of names stopped all collection](bugs/corrupt-list-of-names.md)
- [A table was created over a lost head, and its log was erased](bugs/create-over-a-lost-head.md)
- [Damaged digests were declared right again after a second](bugs/damaged-digests-declared-repaired.md)
- [One damaged head made every list of tables fail](bugs/damaged-head-stopped-listings.md)
- [One damaged head stopped the sweep after retired nodes](bugs/damaged-head-stopped-the-sweep.md)
- [A dead owner's damaged holdings kept its table from being dropped](bugs/damaged-holdings-block-drop.md)
- [Only heirs named a damaged log](bugs/damaged-log-named-by-every-node.md)
- [Writes that waited for a damaged log were not told of it](bugs/damaged-log-not-in-the-answer.md)
- [Writes were not told of a dead owner's lost log](bugs/damaged-log-not-named-to-writers.md)
- [Writes were acknowledged on a swapped disk](bugs/disk-swapped-between-heartbeats.md)
- [Does a drop take any internal error for damage?](bugs/drop-took-any-error-for-damage.md)
- [A drop waited for a dead owner's damaged record](bugs/drop-with-a-damaged-node-record.md)
- [An empty trial put hid a stuck table](bugs/empty-trial-hides-stuck-table.md)
- [An owner that woke from a pause called a sound store damaged](bugs/false-alarm-after-a-pause.md)
- [A change to an engine's manifest went unnoticed](bugs/files-without-a-checksum.md)
- [A head from before a doubling was believed](bugs/head-from-before-a-doubling.md)
- [A head from before a drop was believed](bugs/head-from-before-a-drop.md)
- [A head that had lost only streamed rows was served](bugs/head-lost-streamed-rows.md)
- [A head is swapped on an old disk, and the right disk then counts as damaged](bugs/head-swapped-on-an-old-disk.md)
- [A slow checkpoint named segments that had been deleted, and its table stopped for good](bugs/holdings-keep-trimmed-segments.md)
- [The loss of a log's last segment passed for its end](bugs/last-segment-lost.md)
- [The manual's way to give up a lost head did not work](bugs/lost-head-could-not-be-given-up.md)
- [A namespace whose record was lost hid its tables](bugs/lost-namespace-record.md)
- [One damaged manifest kept an upgraded table from being loaded](bugs/mending-with-a-damaged-manifest.md)
- [A merge that missed a pack told only the log](bugs/merge-hid-a-damaged-pack.md)
- [After a restart, a missing head passed for an unused name](bugs/missing-head-after-a-restart.md)
- [A table whose head was missing was not listed](bugs/missing-head-is-not-listed.md)
- [Without the roster, dead owners had no heirs](bugs/missing-roster-stranded-rows.md)
- [A node on a copy of the store was taken for a peer of the original](bugs/nodes-of-a-copy.md)
- [An old bucket record was replaced, and the true one's write IDs were deleted](bugs/old-bucket-record-lost-write-ids.md)
- [After a crash, a head that had gone back was not named](bugs/old-head-after-a-crash.md)
- [An old node record made an heir erase the log](bugs/old-node-record-erased-a-log.md)
- [Write IDs were collected on the word of an old record whose owner lives](bugs/old-record-of-a-live-owner.md)
- [An old roster left a dead node's rows invisible](bugs/old-roster-strands-rows.md)
- [One slow witness made a table count as stuck](bugs/one-slow-witness-stuck-a-table.md)
- [A Python writer followed a rename that a restore had undone](bugs/python-former-name-across-a-restore.md)
- [The list of imports failed while the store refused one head](bugs/refused-head-stopped-import-list.md)
- [Lists of tables failed while the store refused one head](bugs/refused-head-stopped-listings.md)
- [A bucket record that a restore had left stopped the next doubling](bugs/restore-left-an-upper-half.md)
- [A store that was restored under another prefix looked like an outage](bugs/restore-under-another-prefix.md)
- [A table that was restored within its grace period was purged while in use](bugs/restored-table-purged.md)
- [Trash from after a backup deleted the restored version's files](bugs/restored-version-trashed.md)
- [A roster that was lost under running nodes stopped every write](bugs/roster-lost-under-running-nodes.md)
- [A lost record could give an idle bucket a second owner](bugs/second-owner-of-an-idle-bucket.md)
- [A stuck table's commits held up every call with a body](bugs/stuck-commits-hold-json-room.md)
- [A stuck table held up other tables' reads and large calls](bugs/stuck-table-holds-up-calls.md)
- [A damaged table stopped other tables' upkeep and balancing](bugs/stuck-table-holds-up-others.md)
- [A stuck table pinned the log, and every heir then ran out of memory](bugs/stuck-table-pins-the-log.md)
- [A roster that went back as a node joined gave one number to two lists](bugs/two-rosters-under-one-number.md)
- [A node that could not read the marks held a bucket for good](bugs/unread-mark-held-a-bucket.md)
- [When the store failed one table's files, all tables stalled and every node left](bugs/unwritable-table.md)
- [One damaged head stopped the collection of all write IDs](bugs/write-ids-beside-a-damaged-head.md)
- [A committer that had read a corrupt head went on taking writes](bugs/writes-after-a-corrupt-head.md)
- [A test that expected a refusal after a restore](bugs/writes-after-a-restore.md)
- [A corrupt namespace record stopped its tables' listing, and could not be set again](bugs/corrupt-namespace.md)
- [A damaged node that had been given up blocked every erasure](bugs/given-up-node-blocked-erasures.md)
- [A reader could see a version whose loss would go unnoticed](bugs/served-before-its-mark.md)
- [A namespace whose record was `{}` read as dropped](bugs/empty-namespace-record.md)
- [A corrupt list of an expired version stopped collection and erasures](bugs/corrupt-list-stopped-collection.md)
- [A table whose bucket record was lost could not be dropped](bugs/lost-bucket-record-refused-its-drop.md)
- [A consumer skipped rows after a head was given up](bugs/offsets-after-a-given-up-head.md)
- [A corrupt record of a restore stopped every node with a Kafka port](bugs/corrupt-restore-record.md)

## Imports

**Decisions**

- [An import's life, and why a commit does not grow with files](decisions/import-protocol.md)
- [Trusting a footer](decisions/import-footers.md): what a node checks of a worker's Parquet
- [Splitting and reading input files](decisions/import-workers.md). *Some guesses are superseded by [stricter rules](decisions/guesses-about-files.md).*
- [A guess about a file stands only if nothing is lost when it is wrong](decisions/guesses-about-files.md)
- [Folders whose files are not all data](decisions/folders-that-are-not-plain-data.md)
- [An imported file that means the same in every engine](decisions/parquet-in-every-engine.md)
- [A table remembers its files](decisions/record-of-loaded-files.md)
- [An import can replace rows](decisions/replacing-rows-by-import.md)
- [Bad rows and mended inputs amend an open import](decisions/bad-rows-and-mended-inputs.md)
- [Reports that are done once, and show their progress](decisions/reports-done-once.md)
- [A million input files, from 2,000 workers](decisions/a-million-input-files.md)
- [An import's status says how far it is](decisions/status-of-an-import.md)
- [Other writers' Parquet: believe the pages, and read them in one way](decisions/statistics-from-pages.md)

**Runs**

- [The imports of 0.4.0, tried as a user would](runs/imports-as-a-user.md)

**Bugs**

- [A second import changed values that the first would have refused](bugs/append-changes-inferred-values.md)
- [`-007` and `12E3` were inferred as numbers](bugs/codes-inferred-as-numbers.md)
- [An import's copies swamp a slow store](bugs/copies-swamp-a-slow-store.md)
- [A file with semicolons was cut at its decimal commas](bugs/cut-at-decimal-commas.md)
- [Durations of two units went into one column](bugs/duration-units.md)
- [A `.gz` of no bytes was a file of no rows](bugs/empty-gzip.md)
- [An empty list of lists of maps ended an import's Python process](bugs/empty-nested-maps-abort-import.md)
- [Five small ways in which files were misread, and one wrong sentence](bugs/files-misread-in-small-ways.md)
- [A first row of data became the header](bugs/first-row-as-header.md)
- [JSON under a `key=value` folder was refused for its types](bugs/folder-check-inferred-types.md)
- [A column in a folder's name was lost, unless the first file lacked it](bugs/folder-column-lost.md)
- [Good Parquet files were refused if the table was partitioned](bugs/good-parquet-refused.md)
- [An import that was open in a backup could not commit after the restore](bugs/import-after-a-restore.md)
- [Files that an earlier release imported are added again under a new ID](bugs/import-again-after-upgrade.md). *Superseded by [the record of loaded files](decisions/record-of-loaded-files.md).*
- [A step of a node's clock moved an import's grace period](bugs/import-collector-clock.md)
- [A lost plan let its ID be used again, and changed inputs were handed out](bugs/import-damaged-plan.md)
- [A worker could change committed rows](bugs/import-file-replaced-after-commit.md)
- [A file that was written again after its report was committed](bugs/import-file-written-again.md)
- [A folder was imported as the empty object of its name](bugs/import-folder-marker.md)
- [The checks of reports refused work that 0.2.0 took](bugs/import-good-reports-refused.md)
- [An import dropped the rest of a gzip file](bugs/import-gzip-members.md)
- [Hard links to one file were read twice](bugs/import-hard-links.md)
- [A `#` header with spaces in its names was taken for a comment](bugs/import-hash-header.md). *Superseded by [stricter rules](decisions/guesses-about-files.md).*
- [Cells without a header went into the wrong columns](bugs/import-headerless-columns.md)
- [Reads of a large plan's inputs ran a node out of memory](bugs/import-inputs-out-of-memory.md)
- [An import committed files that no longer fitted its table](bugs/import-into-changed-schema.md)
- [Checking pages refused large ones, and ran out of memory](bugs/import-large-pages.md)
- [A node refused the importer's own row groups](bugs/import-large-partition-column.md)
- [An import's commit can be made after its caller was refused elsewhere](bugs/import-late-commit.md)
- [A link in an input folder doubled rows](bugs/import-linked-folder.md)
- [A token's list of imports lacked its own](bugs/import-list-hides-own.md)
- [A repeated `write` of a list of readers won its part with no rows](bugs/import-list-of-readers.md)
- [Listing imports ended a node](bugs/import-listing-out-of-memory.md)
- [Reports of many small files timed out](bugs/import-many-small-files-time-out.md)
- [A partitioned import made a file for each input and partition](bugs/import-file-for-each-input.md)
- [An import whose outcome was lost committed again](bugs/import-missing-outcome.md)
- [Two folder markers that were missed](bugs/import-nested-folder-markers.md)
- [Imports took a map with one nested key twice](bugs/import-nested-key-twice.md)
- [A nightly job with the same inputs and counts could not commit](bugs/import-nightly-job-refused.md). *Superseded by [the record of loaded files](decisions/record-of-loaded-files.md).*
- [`BulkImport.write` refused a null struct with a required member](bugs/import-null-struct-refused.md)
- [An import that 0.2.0 planned could not finish after a column was dropped](bugs/import-old-plan-and-a-drop.md)
- [An import that 0.2.0 left open doubled its table](bugs/import-old-plan-doubles-table.md)
- [After a restore, a committed import's files were deleted](bugs/import-outcome-after-restore.md)
- [Python's `write` still took the rest of a source for a part](bugs/import-python-rest-of-source.md)
- [Repeating Python's `write` spoiled a part](bugs/import-python-write-repeated.md)
- [Renaming or dropping a column failed an open import](bugs/import-renamed-column.md)
- [A repeated import with other parts, or after an added column, doubled a streaming table](bugs/import-repeat-with-other-parts.md). *Superseded by [the record of loaded files](decisions/record-of-loaded-files.md).*
- [An import mixed two versions of an input](bugs/import-replaced-input.md)
- [A node took reported files with damaged pages, short chunks, or bounds that hide NaN](bugs/import-reported-pages.md)
- [A resumed import added to a table that another had loaded](bugs/import-resumed-doubles-table.md)
- [A file with other rows under the same footer was committed](bugs/import-rewritten-under-same-footer.md)
- [A job that was run again under a new ID added its rows again](bugs/import-run-again.md). *Superseded by [the record of loaded files](decisions/record-of-loaded-files.md).*
- [A short part without `expected_rows` wins](bugs/import-short-part.md)
- [The Spark example failed on a dot in a column's name](bugs/import-spark-dotted-names.md)
- [The Spark example committed part of its rows](bugs/import-spark-partial-part.md)
- [A stated partition was believed](bugs/import-stated-partition.md)
- [An import reported success, and there was no table](bugs/import-success-without-table.md)
- [Imports took text that is not UTF-8, mixed units, and a header for a title](bugs/import-text-units-and-headers.md)
- [An import's token made a namespace, and showed which IDs are in use](bugs/import-tokens.md)
- [A line of totals was imported, and a chosen `double` changed whole numbers](bugs/import-totals-and-whole-numbers.md)
- [Some totals were imported, and some rows were refused as totals](bugs/import-totals-misjudged.md)
- [An import copied pages that could not be decoded](bugs/import-undecodable-pages.md)
- [An import committed under another spec that had its ID](bugs/import-under-reused-spec-id.md)
- [Imports took a time of 24:00, and decimals with too many digits](bugs/import-values-outside-their-type.md)
- [A report of many wide files ended a node](bugs/import-wide-files-end-a-node.md)
- [One report of many wide files ended a node](bugs/import-wide-report.md)
- [200 workers of a large plan ran a node out of memory](bugs/import-workers-parse-one-plan.md)
- [Imported values moved to a new column of an old name](bugs/imported-values-moved-column.md)
- [Imports failed on what lay under a null](bugs/imports-of-nested-nulls.md)
- [In JSON, "12.000" was twelve until the first comma](bugs/json-decimal-mark.md)
- [A map in a large page crashed an import](bugs/map-in-a-large-page-crashed-imports.md)
- [Python's import refused a column's planned name after a rename](bugs/python-import-refused-a-planned-name.md)
- [Whether `"",""` was a row depended on the types](bugs/quoted-empty-rows.md)
- [A CSV row of empty strings was dropped](bugs/row-of-empty-strings.md)
- [`--skip-rows` left out data when the row of units was empty](bugs/skip-rows-drops-data.md)
- [The Spark example committed a mix of an old and a new source](bugs/spark-checksum-missed-microseconds.md)
- [The Spark example could not import frames of 100 kB](bugs/spark-example-and-large-values.md)
- [A last row of totals, and doubles that round](bugs/totals-and-chosen-doubles.md)
- [A duration that no sampled file had was refused](bugs/unit-outside-the-sample.md)
- [DuckDB's integers made an imported table unreadable](bugs/differences-of-33-bits.md)
- [An imported page without values hid the rows after it](bugs/empty-pages.md)
- [An import kept false bounds, and a delete removed 51,000 other rows](bugs/false-bounds-of-decimals.md)
- [An import kept false counts of nulls, and a delete emptied the table](bugs/false-counts-of-nulls.md)
- [An ambiguous file was set aside and counted as loaded](bugs/import-ambiguity-set-aside.md)
- [A bad Parquet row was listed with its stored values](bugs/import-bad-parquet-row-text.md)
- [The collector deleted the files of a committed import](bugs/import-collector-deletes-committed-files.md)
- [An import's damaged records were not named, or could not be given up](bugs/import-damaged-records.md)
- [A night that died held up the later nights](bugs/import-dead-night-stops-later-ones.md)
- [`--new-files` loaded again what earlier releases had loaded](bugs/import-earlier-loads-forgotten.md)
- [A folder's value was overruled, garbled or refused](bugs/import-folder-values.md)
- [One bad JSON object cost the rest of its line](bugs/import-json-line-of-many-rows.md)
- [A link hid a folder's column, or made a loaded file new](bugs/import-links-keep-one-path.md)
- [Inferred types changed values that only looked like them](bugs/import-lookalike-types.md)
- [`--new-files` loaded a moved file again](bugs/import-moved-files.md)
- [An import read the wrong folder past a link](bugs/import-parent-of-a-link.md)
- [`--replace-partitions` replaced more than it was planned for](bugs/import-replaces-partitions-of-later-spec.md)
- [A custom import that was run again under a new ID doubled its rows](bugs/import-rerun-without-inputs.md)
- [A resumed run succeeded without the new files](bugs/import-resumed-run-leaves-files.md)
- [An import gave up in a short outage of its inputs' store](bugs/import-short-store-outage.md)
- [`firth import status` printed a worker's control characters](bugs/import-status-control-characters.md)
- [A torn quote set 894 good rows aside as one](bugs/import-torn-quote.md)
- [Two torn CSV lines swallowed the rows between them](bugs/import-two-torn-lines.md)
- [An import that started in an outage gave up after 30 s](bugs/import-wait-at-start.md)
- [Retention never dropped an imported file that had no statistics](bugs/imports-without-statistics.md)
- [A report of 32 files of 21 kB ended a node](bugs/reported-pages-exhaust-the-heap.md)
- [fastparquet's categories made Spark fail on an imported table](bugs/runs-without-padding.md)
- [A rerun of `firth write` doubled its rows](bugs/write-rerun-beside-own-ids.md)
- [A mended file was loaded again after a move](bugs/import-mended-file-moved.md)
- [An import makes columns whose names engines reserve](bugs/import-reserved-names.md)
- [A line torn in a folder's column stopped the job](bugs/import-torn-folder-cell.md)
- [Another robot's equal file was taken for a moved one](bugs/import-twin-taken-for-moved.md)
- [`--new-files` loaded copies, moved objects and files that had been streamed](bugs/import-copies.md)
- [Leads on imports that needed no change, or allow none](bugs/import-leads.md)
- [`--new-files` skipped a file whose import had been rolled back](bugs/import-rolled-back-files.md)
- [With `"check_pages": false`, false statistics hid rows](bugs/import-unchecked-pages.md)
- [An import that committed during a search for orphans lost its files](bugs/import-commit-during-orphan-search.md)

## Clients and ways to write

**Decisions**

- [A protocol of our own, beside Flight](decisions/stream-protocol.md): the origin of `firth/1`. *Its order by ID is superseded by [tickets](decisions/order-by-tickets.md), and its split writes by [`firth/3`](decisions/clients-send-writes-whole.md).*
- [Order by tickets](decisions/order-by-tickets.md)
- [Which connections a client keeps, and when it leaves one](decisions/client-connections.md). *Its timeouts are superseded by [leaving only silent nodes](decisions/asking-for-room.md).*
- [HTTP and Flight: threads, order and memory](decisions/http-and-flight.md)
- [A spool on disk in both clients](decisions/spool.md)
- [Spools that are hours offline, changes of keys, and other senders](runs/spools-keys-and-senders.md)
- [Rows that do not fit](decisions/rows-that-do-not-fit.md)
- [How the clients send rows that do not fit](decisions/typed-json.md)
- [Compression and protobuf](decisions/compression-and-protobuf.md)
- [Cheaper writes from Python](decisions/python-writes-by-column.md)
- [Protobuf goes straight to rows](decisions/protobuf-straight-to-rows.md)
- [Why each term of the promises cannot be ruled out](decisions/why-the-terms-are-terms.md)

**Bugs**

- [A write that waited for room passed those that were given up](bugs/blocked-write-passed-the-gap.md)
- [Cells of frames were refused, or changed](bugs/cells-of-frames.md)
- [The client could not be built on JDK 17](bugs/client-build-failed-on-17.md)
- [The clients stored other values than they were given](bugs/clients-changed-values.md)
- [A Python writer that a signal handler had closed hung, or gave up a write](bugs/closed-by-a-handler-then-hangs.md)
- [A large double became another integer](bugs/double-to-long.md)
- [A frame's half floats were cut to integers](bugs/half-floats-cut-to-integers.md)
- [The Java client read a cursor twice](bugs/java-cursor-read-twice.md)
- [A Java writer kept its old tag after a restart of every node](bugs/java-writer-keeps-an-old-tag.md)
- [A map with one key twice was taken from Arrow](bugs/map-with-a-key-twice.md)
- [A named pandas index was lost where its values were evenly spaced](bugs/pandas-index-lost.md)
- [Behind a balancer, a Python writer waited out a paused node again and again](bugs/python-behind-a-balancer.md)
- [A child of multiprocessing ended with its writes unsent](bugs/python-child-exits-with-writes.md)
- [A frame that was filled again changed earlier writes](bugs/python-frame-changed-after-write.md)
- [Python writers that were made very late or very early were not closed](bugs/python-late-writers-not-closed.md)
- [A signal during a Python close lost writes without a word](bugs/python-signal-during-close.md)
- [Python writes hung, or queued until they failed](bugs/python-writes-that-never-ended.md)
- [A second close returned at once](bugs/second-close.md)
- [A signal handler that closed a Python writer hung](bugs/signal-handler-hangs-in-close.md)
- [A Python write hung after a change of its table](bugs/write-hangs-on-unpickling.md)
- [A write that was already submitted passed one that was given up](bugs/write-passed-from-the-queue.md)
- [A Java write passed one that had been given up](bugs/write-passed-one-that-was-given-up.md)
- [A write without a length was acknowledged as empty](bugs/write-without-a-length.md)
- [An added field could break engines, or replace a Kafka record](bugs/added-columns-with-reserved-names.md)
- [A Java client was stuck after a restore that undid a doubling](bugs/java-coordinator-after-restore.md)
- [The start of a damaged line passed as a good row](bugs/part-of-a-bad-line.md)
- [Protobuf's bytes, numbers and text were changed](bugs/protobuf-changed-values.md)
- [A protobuf value that the descriptor could not read became a default](bugs/protobuf-unreadable-values.md)
- [Rescued fields had wrong or equal paths](bugs/rescued-paths.md)
- [One odd write blocked a spool for good](bugs/spool-blocked-by-one-write.md)
- [A sound copy of a damaged spool file was not read again](bugs/spool-copy-put-back.md)
- [After a power cut, damage to a spool's last writes was only logged](bugs/spool-damage-after-power-cut.md)
- [A spool that had filled its disk never drained](bugs/spool-full-disk.md)
- [A spool noticed that a restore had lost its writes, and told nobody](bugs/spool-hid-restore.md)
- [A spool that had not reached its table refused pandas frames with gaps](bugs/spool-pandas-gaps.md)
- [On a full disk, one refused write held up a whole spool](bugs/spool-refusal-on-full-disk.md)
- [A spool called a stored write refused](bugs/spool-refused-stored-write.md)
- [After a restart, a spool's flush succeeded though writes had been set aside](bugs/spool-restart-hid-losses.md)
- [The story of the fence sometimes had no fence](bugs/fence-story-without-a-fence.md)
- [A new owner took writes behind rows that were already late](bugs/late-tail-let-writes-in.md)
- [A large whole `double` no longer filled a `long`](bugs/protobuf-whole-double.md)
- [A held spool file keeps a full disk full (open)](bugs/spool-held-file-keeps-room.md)
- [A held spool file sent its acknowledged writes again](bugs/spool-held-file-resent.md)
- [Python's spool forgot damage in a held file](bugs/spool-held-file-slot.md)
- [Python's `refused()` failed on a frame with NaN beside a large integer](bugs/spool-refused-gaps.md)
- [Python's spool called a stored frame refused after a column was added](bugs/spool-stored-gaps.md)
- [Writes of several keys passed the window of files](bugs/bundles-passed-the-window-of-files.md)
- [Two of the clients' requests waited 15 s for a paused node](bugs/clients-waited-out-a-pause.md)
- [Three kinds of damage could not be given up](bugs/damage-that-refused-its-drop.md)
- [A write of no rows was acknowledged under a used ID](bugs/empty-write-under-a-used-id.md)
- [Refused clients shut other nodes out](bugs/full-lobby-shut-out-nodes.md)
- [Full owners turned a write of several keys away in turn](bugs/full-owners-refused-in-turn.md)
- [NaN in a pandas cell was refused under a column's former name](bugs/gaps-under-a-former-name.md)
- [The heap's test failed when a consumer met a record over its limit](bugs/heap-test-raced-a-limit.md)
- [A late commit landed after the clock had jumped ahead](bugs/late-commit-after-a-clock-jump.md)
- [What became of the other leads on clients and spools](bugs/leads-of-clients.md)
- [Writes on one HTTP connection were acknowledged against their offsets](bugs/pipelined-writes-out-of-order.md)
- [`/ready` answered from a status that was 0.1 s old](bugs/readiness-was-stale.md)
- [A write is refused for good, and an earlier try of it lands](bugs/refused-try-and-a-late-one.md)
- [The status page and the age of invisible writes said untrue things](bugs/status-page-untrue.md)
- [A restore revived tokens that were revoked after the backup](bugs/restore-revived-revoked-tokens.md)
- [The manual's way back to 0.4.0 left a store that it could not open](bugs/way-back-after-a-mark.md)
- [One sender's backlog crowded others out of its bucket](bugs/backlog-crowded-others-out.md)
- [The upgrade to 0.4.0 widened `read`](bugs/upgrade-widened-read.md)
- [A writer missed that a restore had lost its writes](bugs/writer-missed-a-restore.md)
- [Open: new tables go to a hung node whose record is damaged](bugs/new-tables-went-to-a-damaged-node.md)
- [Many reads of a part's bad rows exhausted a node's heap](bugs/reads-of-bad-rows.md)
- [A lost segment was not named if it held up a verdict](bugs/segment-behind-a-verdict-was-not-named.md)
- [Sparse writes to a wide table kept other tables waiting](bugs/sparse-writes-to-wide-tables.md)
- [The Python client changed two odd cells, and a spool could not read a binned frame](bugs/odd-cells-and-binned-frames.md)
- [IDs of releases up to 0.3.0 are checked less strictly (open)](bugs/old-ids-are-checked-less-strictly.md)
- [A consumer's pattern overflowed the coordinator's stack](bugs/pattern-overflowed-the-stack.md)
- [A write refused a year that followers print](bugs/printed-far-year-refused.md)
- [A write was told to retry under another ID than its own](bugs/retry-named-a-quoted-id.md)
- [`firth status` cut lists in silence](bugs/status-command-cut-lists.md)
- [Rows left the log before their version had a mark](bugs/unmarked-version-left-the-log.md)
- [A node that gave up a table pointed its heirs at segments that it had deleted](bugs/replay-start-went-back.md)
- [A letter to a dead node held erasures up after the store's clock went back](bugs/letter-dated-ahead.md)
- [An import that committed as an erasure ended kept erased paths](bugs/commit-kept-erased-paths.md)
- [A log that grew and was rotated by a copy was loaded again](bugs/log-rotated-by-a-copy.md)
- [A field of a record's JSON replaced its key](bugs/json-field-replaced-the-key.md)

## Followers and Kafka

**Decisions**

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

**Runs**

- [Kafka's producers, beside Kafka, Flink and Iceberg](runs/kafka-producers.md)
- [Kafka's producers and followers, on an idle machine](runs/kafka-and-followers-on-an-idle-machine.md)
- [A review of followers and Kafka's protocol](runs/review-of-followers-and-kafka.md)
- [Followers and Kafka clients, recorded under faults](runs/recorded-followers-and-kafka.md)
- [The audit of followers, groups and producers](runs/audit-of-feeds.md)
- [Followers, Kafka clients and the faster commands, used as a newcomer would](runs/followers-and-kafka-as-a-newcomer.md)

**Bugs**

- [librdkafka can take a minute to commit to a new coordinator](bugs/librdkafka-circles-after-a-failover.md)
- [librdkafka renumbered records that were logged](bugs/librdkafka-renumbered-logged-records.md)
- [A late commit turned a group's offset back](bugs/late-commit-turned-an-offset-back.md)
- [A refused batch doubled the one before it](bugs/refused-batch-doubled-another.md)
- [Java's commit of a dropped table's offset threw an exception that nobody catches](bugs/commit-of-an-old-offset-threw.md)
- [An erased gap stopped librdkafka's consumers](bugs/erased-gap-stopped-librdkafka.md)
- [One far timestamp stopped every Python follower of its table](bugs/follower-far-timestamp.md)
- [A follower skipped rows after a restore](bugs/follower-skipped-rows-after-a-restore.md)
- [A follower ended when its token expired during its own wait](bugs/follower-token-expiry.md)
- [Followers of rows from before a new column ended a node](bugs/followers-after-a-new-column.md)
- [Listing groups fails, or misses one, while nodes stall](bugs/group-list-during-stalls.md)
- [An idle table under a reused name was called damaged](bugs/idle-reused-name-was-called-damaged.md)
- [Java's producer doubled a record after a timeout](bugs/java-producer-renumbered-a-logged-record.md)
- [One Kafka connection's answers hung or ended a node](bugs/kafka-answers-in-no-budget.md)
- [Each Kafka connection kept a copy of every schema that it read](bugs/kafka-connections-copied-schemas.md)
- [A Kafka connection gave a dropped table's rows for ten seconds](bugs/kafka-gave-rows-after-a-drop.md)
- [A key's order breaks across a doubling for Kafka's clients](bugs/kafka-key-order-across-a-doubling.md)
- [Kafka's search by time skipped a backlog, and could end a node](bugs/kafka-search-by-time.md)
- [Kafka clients' software names filled the heap](bugs/kafka-software-name-filled-the-heap.md)
- [A late commit undid a rewind after a change of coordinator](bugs/late-commit-undid-a-rewind.md)
- [librdkafka could double a record that 0.4.0 caught](bugs/librdkafka-ignored-an-acknowledgement.md)
- [The loss of a group's last commits went unnoticed](bugs/lost-offset-commit-went-unnoticed.md)
- [A member read a re-created table twice](bugs/member-read-a-new-table-twice.md)
- [librdkafka's members are late to a re-created table's added partitions](bugs/new-table-had-unread-partitions.md)
- [Consumers went on in a new table at the dropped one's offsets](bugs/old-offsets-in-a-new-table.md)
- [One refused record stopped librdkafka's producer for good](bugs/one-refused-record-stopped-librdkafka.md)
- [A Kafka read up to a time missed its last records](bugs/read-up-to-a-time-missed-records.md)
- [PyIceberg's filters saw values in null structs of an imported file](bugs/required-member-of-a-null-struct.md)
- [A rescued Kafka record lost its key](bugs/rescued-record-lost-its-key.md)
- [Other records passed for a Kafka batch's retry](bugs/reused-sequence-passed-for-a-retry.md)
- [A static member's group never read a doubling's partitions](bugs/static-member-missed-a-doubling.md)
- [`wait_visible` could return before a repeated write was visible](bugs/duplicate-without-offset-was-not-visible.md)
- [Followers stopped while nodes were cut from each other](bugs/followers-stopped-in-a-split.md)
- [Java's producer doubled a record after a new leader had answered](bugs/java-producer-doubled-at-a-new-leader.md)
- [Kafka's clients skipped rows or stopped after a restore](bugs/kafka-clients-across-a-restore.md)
- [Two faults that lie in Kafka's clients](bugs/kafka-faults-in-the-clients.md)
- [Smaller leads about Kafka's clients](bugs/kafka-leads.md)
- [Lookups of unknown topics took every connection to the store](bugs/kafka-lookups-fill-the-pool.md)
- [Produces that repeated a partition exhausted the heap](bugs/kafka-repeated-partitions.md)
- [A request that repeats one topic's name hangs an I/O thread](bugs/kafka-repeated-topic-name.md)
- [A Kafka client that cannot reach one node waits for the whole cut](bugs/kafka-client-cut-from-one-node.md)
- [librdkafka sent to partitions that a restore had removed](bugs/librdkafka-kept-removed-partitions.md)
- [Requests for unknown topics or absent partitions filled the heap](bugs/wide-kafka-requests-filled-the-heap.md)

## Commands, operations and security

**Decisions**

- [Keys, revocation and rates](decisions/keys-revocation-and-rates.md)
- [What operators see](decisions/what-operators-see.md)
- [Starting from a class archive](decisions/class-archive.md)
- [Reading Parquet without an object for each value](decisions/parquet-without-objects.md)

**Runs**

- [A fleet's first month](runs/a-fleets-first-month.md)

**Bugs**

- [A robot's token could learn which IDs other robots had written](bugs/after-tells-other-robots-ids.md)
- [`firth table alter` failed for a change that it had made](bugs/alter-made-but-called-failed.md)
- [Without a locale, the command changed its arguments](bugs/arguments-without-a-locale.md)
- [A CSV pipe refused a long for a widened column](bugs/csv-pipe-keeps-its-schema.md)
- [The age of the oldest invisible write missed a dead node's rows](bugs/dead-nodes-rows-had-no-age.md)
- [A drain exited with 0 in the middle of a call](bugs/drain-cuts-calls-under-way.md)
- [A drain cut off a slow upload](bugs/drain-cuts-slow-upload.md)
- [`written` failed while an owner drained](bugs/drain-fails-written.md)
- [A drain that had committed nothing exited with 0](bugs/failed-drain-exited-zero.md)
- [A switch and its variable cancelled out](bugs/flag-and-variable-cancel-out.md)
- [A pipe dropped what followed a gzip member](bugs/gzip-pipe-rest-dropped.md)
- [Every `--help` showed placeholders](bugs/help-shows-placeholders.md)
- [An export to a full disk exited with 0](bugs/lost-output-exits-0.md)
- [A node's token outlived its expiry](bugs/node-token-outlived-its-expiry.md)
- [Commands acted on other values than they were given](bugs/options-silently-changed.md)
- [A pipe that stalled in its first lines was refused](bugs/pipe-stalls-in-first-lines.md)
- [`firth scan` misread equality deletes](bugs/scan-and-equality-deletes.md)
- [`firth scan --at` skipped files by today's column of a name](bugs/scan-at-by-todays-names.md)
- [`firth scan --where` gave wrong rows](bugs/scan-conditions.md)
- [`firth scan --count` trusted an engine's totals](bugs/scan-count-trusts-totals.md)
- [`firth scan` showed null for a column that is only in the partition](bugs/scan-ignores-partition-values.md)
- [Writes refused what `firth scan --json` printed](bugs/scan-json-cannot-be-written.md)
- [`firth scan` misread quotes and nanoseconds](bugs/scan-misread-quotes.md)
- [The cache of tokens ran a node out of memory](bugs/token-cache.md)
- [`firth write` mixed units under a former name](bugs/unit-under-a-former-name.md)
- [Old and new nodes harmed each other around an upgrade](bugs/upgrade-beside-old-nodes.md)
- [A node of 0.1.0 that slept through the upgrade could change a table under new nodes](bugs/woken-old-node-makes-tables.md)
- [`firth write` changed values that an import refuses](bugs/write-changes-inferred-values.md)
- [`firth write` held a pipe's rows back, and hid its failures](bugs/write-from-a-pipe.md)
- [`firth write` refused good values for a table that was imported from Parquet](bugs/write-refused-on-parquet-table.md)
- [A repeat of `firth write` doubled rows](bugs/write-repeat-doubled-rows.md)
- [A write without a header cannot be repeated after a column was added](bugs/write-without-header-repeated.md)
- [Wrong arguments exited with 1](bugs/wrong-arguments-exit-1.md)
- [Any reader could move another application's offsets](bugs/any-reader-could-move-a-groups-offsets.md)
- [Changes and erasures escaped the audit log](bugs/changes-escaped-the-audit-log.md)
- [Any reader could end another job's lease](bugs/leases-without-owners.md)
- [A lost `access` record revived revoked tokens](bugs/lost-access-record.md)
- [A sender over its rate was refused only after the work was done](bugs/rate-checked-after-the-work.md)
- [`firth scan` failed on a condition on a required UUID or double](bugs/scan-lost-a-conditions-column.md)
- [`firth scan` skipped files in a table partitioned by truncated integers](bugs/scan-skipped-truncated-integers.md)
- [A write under a rate limit never gets its refusal](bugs/limited-write-never-refused.md)
- [A woken node undoes revocations that follow giving `access` up](bugs/paused-node-undoes-revocations.md)

## Tests and benchmarks

**Decisions**

- [The simulation, and what it found](decisions/simulation.md)
- [A simulation in which things cost something](decisions/simulation-with-costs.md)
- [A second checker that shares nothing](decisions/audit.md): the black-box audit
- [The audit of table changes, drops and damage](decisions/audit-of-changes-drops-and-damage.md)
- [Checking every row without keeping any](decisions/checker.md): how the benchmark verifies a run
- [Making the load cheaper than the thing it measures](decisions/generator.md)
- [Making bench's clients cheaper: mostly a miss](decisions/cheaper-bench.md)
- [Bench's own limits: the heap of its check, and the threads of its generator](decisions/bench-memory-and-threads.md)

**Bugs**

- [The audit asked for a manifest list that the load did not name](bugs/audit-asked-for-a-list-that-no-load-named.md)
- [The audit and the benchmark excused a version that said it was no cut](bugs/checkers-excused-uncut-versions.md)
- [Tests of history failed at some times of day](bugs/history-tests-by-the-clock.md)
- [Open bugs, and the tests that show them](bugs/open-bugs.md). *Superseded by the [known issues](../README.md#known-issues).*
- [A test of silent nodes failed now and then](bugs/silence-test-raced-a-lookup.md)
- [The story of slow watchers failed for 13 seeds in 400](bugs/slow-watchers.md)
- [Tests that fail now and then](bugs/tests-that-fail-now-and-then.md)
- [Tests read objects torn](bugs/tests-read-torn-objects.md)
- [The test of a full spool failed now and then](bugs/full-spool-test-bounds.md)
- [Tests that had been loosened, or could not fail](bugs/seeds-skipped-the-check-of-revisions.md)

## Whole-system runs and releases

**Runs**

- [The baseline](runs/baseline.md)
- [The speed of release 0.1](runs/figures-0.1-speed.md)
- [Release 0.1 under faults](runs/figures-0.1-faults.md)
- [Release 0.1 on large clusters](runs/figures-0.1-scale.md)
- [What an hour showed, and what moving buckets costs](runs/soak.md)
- [An hour with retention and faults](runs/an-hour-with-retention.md)
- [Runs of 0.2.0, and the limits that they missed](runs/runs-of-0.2.md)
- [The known faults of 0.2.0, and what became of each](runs/known-faults-of-0.2.md)
- [Rewriting the users' manual for a newcomer](decisions/manual-for-a-newcomer.md)
- [The caveats and contradictions of 0.2.0's manual, and what became of each](runs/caveats-of-0.2.md)
- [Trials of known faults that nobody had run again](runs/known-faults-tried.md)
- [The reproductions of 0.2.0's bugs, run again](runs/rerun-of-the-reproductions.md)
- [The reproductions of earlier releases' bugs, before 0.5.0](runs/reproductions-before-0.5.md)
- [Known issues that had no test](runs/tests-for-untested-known-issues.md)
- [What the fixes of 0.3.0 cost on the calm path](runs/cost-of-0.3.md)
- [The long runs before release 0.3](runs/last-runs-of-0.3.md)
- [`fleet` with sorted files, merges on any node and bundles](runs/fleet-after-sorted-files.md)
- [`fleet` and gateways after the work on failover](runs/fleet-and-gateways-after-failover.md)
- [`fleet`, `fleet-gateways` and `fleet-kill` at 7d1cb8c5](runs/fleet-at-7d1cb8c5.md)
- [Figures before 0.4.0](runs/figures-before-0.4.md): commands, imports, write IDs, old tables, faults and 1,000 nodes.
- [The timed runs of release 0.4.0](runs/figures-of-0.4.md)
- [The fleet with gateways, on 70 small machines](runs/gateways-on-separate-machines.md)
- [The reproductions of earlier bugs, run before release 0.4](runs/reproductions-before-0.4.md)
- [A newcomer's trial of the manual of 0.4](runs/newcomer-trial-of-0.4.md)
- [An independent check of 0.4 under faults](runs/independent-check-of-0.4.md)
- [A review of the last changes before 0.4.0](runs/review-before-0.4.md)
- [What the fixes after 0.4.0 cost](runs/cost-of-0.5.md)
- [Review of the tests that changed for 0.5.0](runs/review-of-changed-tests-for-0.5.md)
- [Every HTTP route on a small node, in a stall](runs/every-http-route-in-a-stall.md)
- [`fleet-gateways` fills one machine](runs/fleet-gateways-fills-the-machine.md)
- [Leads on upkeep, engines and erasure](runs/leads-on-upkeep.md)
- [Second review of the tests that changed for 0.5.0](runs/second-review-of-changed-tests.md)
- [Review of the tests that changed from e118bbde to 8874f4ce](runs/last-review-of-changed-tests.md)
- [The reproductions on imports, and a worker's rate](runs/imports-before-0.5.md)
- [The last leads on rows, requests and tokens](runs/leads-on-rows-and-guards.md)
- [New seeds and the time limits, after the changes to bundles](runs/seeds-and-limits-after-turns.md)
- [`fleet-kill` in turn with 0.4.0](runs/fleet-kill-beside-0.4.md)
- [The time limits on an idle machine, before 0.5.0](runs/time-limits-before-0.5.md)
