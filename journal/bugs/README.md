# Bugs

Each entry tells how a fault was found, its cause, and the fixes that were tried. The [journal's front page](../README.md) explains its terms.

## Writes of many keys

- [Slow puts went unhedged, and each stalled a cell](slow-puts-went-unhedged.md)
- [A damaged segment hid an abort](abort-in-a-damaged-segment.md)
- [Writes of several keys missed the 15 s](backlogs-of-whole-writes.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [The rest of a begun write overtook an outdated one](begun-write-overtook.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A write that the Java client gave up landed in part](given-up-write-landed-in-part.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A Java client's writes of several keys waited over 15 s after a pause](java-backlog-of-whole-writes.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [A lost swap of a term's record dropped acknowledged rows](lost-swap-of-a-round.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [A write of an older Java client is refused in part](old-client-refused-in-part.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [Writes that were refused had rows in the table](refused-but-written.md)
- [One table's refused records made every node rejoin](refused-rounds-stopped-every-node.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [A refused write was finished after a change of its table](refused-write-finished-after-a-change.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A refused write of several keys left rows](refused-write-leaves-rows.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A round that spanned a step back of the clock was parted](round-parted-by-a-step-back.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [Writes of several keys stalled for as long as a cut lasted](rounds-stalled-in-a-cut.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [Writes of several keys were still given up on a slow link](slow-link-flooded-by-whole-writes.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A write that took over 7 s to upload was never accepted](slow-write-never-lands.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A version held part of a write](version-holds-part-of-a-write.md). *Its fix, rounds under a sequencer, is superseded by [bundles](../decisions/bundles.md).*
- [HTTP writes of several keys got 503 during a doubling or a move](waiting-shares-did-not-follow-their-bucket.md)
- [The window for writes of several keys took slow rounds for a slow link](window-closed-by-slow-rounds.md). *Rounds are superseded by [bundles](../decisions/bundles.md).*
- [Writes of several keys took over 15 s when no node could reach another](waits-across-a-cut.md)
- [A late copy of a cancelled proposal stopped a table for 6 s](late-copy-of-a-cancelled-proposal.md)

## Write IDs and retries

- [Open: old repeats hold up a stream after a takeover](old-repeats-hold-up-a-stream.md)
- [A `written` question within its limits got 413](escaped-ids-refused.md)
- [A repeat of a write of 0.1.0 got 503 for minutes after a doubling](first-release-repeat-after-doubling.md)
- [A write of many keys under an ID of 0.1.0 was never answered](first-release-repeat-never-answered.md)
- [A write that was sent once was called a duplicate](first-try-called-a-duplicate.md)
- [An ID that ended in a space was two IDs](id-ending-in-a-space.md)
- [A writer could make an ID that passed for another's](ids-with-one-hash.md)
- [Other rows under an ID of 0.1.0 were acknowledged and dropped](ids-without-a-digest.md)
- [One ID adds other rows in other buckets](one-id-in-other-buckets.md). *Closed by [homes of write IDs](../decisions/homes-of-write-ids.md).*
- [Python compared rounded repeats one at a time](python-compared-repeats-one-by-one.md)
- [A wide repeat after a change stalls its owners](repeat-stalls-owner.md)
- [A true repeat was refused from a writer that knew a name as a former one](repeat-under-a-former-name.md)
- [A repeat is refused once its names belong to other columns](repeat-under-moved-names.md)
- [Repeats from before several doublings waited up to 48 s in a cut](repeats-across-doublings-in-a-cut.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [Three more ways in which a reused ID went unnoticed](reused-ids-passed-over.md)
- [True repeats of writes of 0.1.0 were refused](true-repeats-of-0.1.0-refused.md)
- [True retries were refused as other rows](true-retries-refused.md)
- [A large repeat was refused after a new column](large-repeat-after-a-new-column.md)
- [The repeat of a dict with None for a dropped column got `id_reused`](python-repeat-with-dropped-null.md)
- [The repeat of a Python row that was rescued for its key got `id_reused`](python-repeat-without-key.md)
- [Three true repeats are refused, and a refused write can add columns](repeats-that-cannot-be-compared.md)
- [A robot that trusted `written(key, ids)` lost rows](written-by-ids-alone.md)
- [An old writer's `written` answered from the next table of its name](written-from-next-table.md)
- [Other protobuf rows pass for a duplicate](duplicate-by-the-old-reading.md)
- [Past the memory for IDs, a stream's new writes read the store one by one](new-ids-read-one-by-one.md)
- [A true retry of a protobuf message was refused after the upgrade](protobuf-retry-refused-after-upgrade.md)
- [A bucket that waited to be owned lost its merged write IDs](opening-bucket-lost-its-merged-ids.md)
- [A new owner answered a repeat before it had checked its bucket](repeat-answered-before-the-mark.md)

## Failure detection and takeover

- [A node that had been taken over kept its clients through a cut](kept-clients-after-its-takeover.md)
- [Writes kept going to a process that had been replaced at its address](links-to-a-replaced-process.md)
- [A bucket that came back to a dead node stopped its table](bucket-came-back-to-a-dead-node.md)
- [A quiet table that moved twice stopped committing](quiet-table-stalled-after-two-moves.md)
- [One slow put of a merged file made its node rejoin](slow-merge-deposed-its-node.md)
- [A bucket that was given to a silent node waited to be sought again](bucket-given-to-a-silent-node.md)
- [A node that was cut from its peers was given buckets again](cut-off-node-given-buckets-again.md)
- [Nodes that fail in turn keep rows invisible for over 10 s](failures-in-turn.md). *Superseded by [tails](../decisions/failover-without-waiting.md) and [heirs' reports](../decisions/failures-in-a-row.md).*
- [A node that lost the store as it joined hung reads](joining-node-hung-reads.md)
- [Live nodes were deposed while a large cluster started](live-spares-deposed-at-a-start.md)
- [A node rejoined while its log's puts still failed](node-rejoined-with-a-stuck-log.md)
- [A few failed reads excused a stuck log for 30 s](failed-reads-excused-a-stuck-log.md)
- [Reads hung on a node that had long lost the store](reads-hang-without-the-store.md)
- [Three seeds that broke the 15 s](seeds-that-broke-the-15-s.md)
- [`written` failed for as long as two nodes were cut from each other](written-failed-in-a-cut.md)
- [An owner that had been taken over acknowledged a write for a dropped table](stalled-owner-acknowledged-for-a-dropped-table.md)
- [An owner that had been taken over denied its successor's write](stalled-owner-denied-a-write.md)
- [One node too many gave way](one-stutterer-too-many.md)
- [Writes of several keys wait for as long as owners keep failing (open)](bundles-amid-failures-in-turn.md)
- [A node that lost the store held up a new table for over 10 s](spare-without-the-store.md)
- [A version had a write without one of the same millisecond](cut-within-a-millisecond.md)
- [Two successors of a committer each waited with part of the flushes](rival-committers-split-the-flushes.md)
- [The hot bucket's heir gave way in the midst of its backlog](hot-buckets-heir-gave-way.md)
- [A slow node cost its writers far more than a dead one](slow-node-cost-more-than-a-dead-one.md)
- [A node gave way for the wait behind one slow put](slow-put-passed-for-a-slow-node.md)
- [An owner whose puts hung kept its rows for over 10 s, if one witness was slow](slow-witness-beside-hanging-puts.md)

## Flow control and memory

- [A full node owed so many commits that rows took 10.1 s](too-many-commits-were-owed.md)
- [A node that fell behind stayed behind, because others wrote its flushes](shared-flushes-kept-nodes-behind.md)
- [Bad batches starved good writes](bad-batches-starve-good-writes.md)
- [A catalog call within the limit on JSON ended a node](catalog-body-within-limit-kills-node.md)
- [Partitions that share a hash stalled a flush](colliding-partitions-stall-flush.md)
- [Frames with a dropped column starved good writes](dropped-column-starved-good-writes.md)
- [One valid write ran every node out of memory, at each restart](interleaved-partitions.md)
- [Any token could end a node with one JSON body](json-bodies.md)
- [Large metadata files and manifests were read without a bound](large-files-take-turns.md)
- [A few writes with one large map each ended their owners](large-maps-fill-memory.md)
- [Tables with large properties ran a node out of memory](large-properties-fill-memory.md)
- [Some limits were answered with 400, where the reference says 413](limits-answered-400.md)
- [Lists of large namespaces ended a node](lists-of-large-namespaces.md)
- [A burst of lookups of a wide table deposed its node](lookups-depose-owner.md)
- [Commits grew a table's metadata until a node ran out of memory](metadata-grew-without-bound.md)
- [Dicts with a dropped column starved good writes](misfit-dicts-starve-good-writes.md)
- [A small schema with a long struct name ended a node](nested-names-end-node.md)
- [Null items of lists escaped flow control](null-list-items.md)
- [One small write to a very wide table ended its owner](one-write-to-a-wide-table.md)
- [A node kept the schemas of every streaming table that it had met](room-for-schemas.md)
- [Forty small Arrow writes ran a node out of memory](small-writes-that-swell.md)
- [Many very wide tables run a node out of memory](wide-tables-fill-memory.md)
- [A large request could be refused for its own bytes](claim-counted-against-itself.md)
- [Requests' headers ran a node out of memory](headers-out-of-heap.md)
- [The limits of caches and connections summed to more than the heap](limits-summed-past-the-heap.md)
- [One protobuf message of 1 MB ended a node, and its retry the next](protobuf-message-out-of-heap.md)
- [On a throttled store, nodes acknowledged more than they could commit (open)](throttled-store-took-too-much.md)
- [Full nodes owed more commits than fit the 10 s](full-nodes-owed-too-many-commits.md)
- [Loads, lists and deletes ran nodes out of memory](catalog-answers-ran-nodes-out-of-memory.md)
- [New members of a list's struct made an acknowledged row too large to flush](new-list-members-killed-every-node.md)
- [Python refused a small write to a wide table as too large](python-refused-sparse-dicts.md)
- [A body of over 32 MiB got a broken pipe, and not its 413](refused-body-was-not-drained.md)
- [Slow uploads locked each other out of a node](slow-uploads-locked-each-other-out.md)
- [The smallest node refused a large compressed write for ever](small-node-refused-a-compressed-write-for-ever.md)
- [A file of sparse, wide rows killed each node that followed or merged it](sparse-rows-killed-their-readers.md)
- [One acknowledged write of sparse, wide rows killed every node](sparse-write-killed-every-node.md)
- [A very large call on a stuck table held up other large calls](stuck-call-held-up-large-calls.md)
- [Slow uploads shut out gateways' writes](slow-uploads-shut-out-quick-ones.md)
- [Offers with very long partition values ran every node out of memory](offers-fill-their-committers-heap.md)

## Commits, versions and clocks

- [A committer excused the owner that it was waiting for](committer-excused-the-owner-it-waited-for.md)
- [A correction of the clock did not cross a split](clock-correction-in-a-split.md). *Its rule for sequencers is superseded by [bundles](../decisions/bundles.md).*
- [The cluster's clock went back and forth between a store's machines](clock-followed-a-run-of-luck.md)
- [False cuts after clocks were set right](false-cuts-after-a-clock-correction.md)
- [A fast clock held a rescue back](fast-clock-holds-a-rescue.md)
- [A fast clock left false marks](fast-clock-leaves-false-marks.md)
- [Healthy nodes gave way when a table's head or metadata was refused](giving-way-for-a-refused-commit.md)
- [A paused node made a commit, or a purge, that its client had given up](late-commit.md)
- [A commit or a purge was refused, and then made](refused-change-made-later.md)
- [A slow first reading of the store's clock vouched for a wrong machine](slow-first-clock-reading.md)
- [Versions were false cuts when nodes read the store's clock differently](store-machines-disagree.md)
- [A starting node dated versions ahead](version-dated-ahead.md)
- [A slow clock dated versions back](version-dated-back.md)
- [A version that was no cut](version-is-not-a-cut.md)
- [A node on a suspended machine did not know that it had paused](suspended-machine-answered-from-the-past.md)
- [A short suspension during a network cut spoiled versions](suspended-machine-spoiled-cuts.md)
- [An erasure left files after the store's clock went back](erasure-after-the-stores-clock-went-back.md)
- [A step of the store's clock cut the grace period short](store-clock-cut-grace.md)
- [Versions held a write without an earlier one, as dates were worked out after the fact](dates-worked-out-after-the-fact.md)
- [Two owners' large flushes never met, and their table stopped for good](large-flushes-never-met.md)
- [Before an upgrade was finished, one very large offer stopped its table](large-flush-waited-for-the-level.md)
- [A sole owner waited for its own stuck swap again after each version](stuck-own-swap-got-new-time.md)

## Changing and dropping tables

- [Writes were acknowledged after their table's drop had been answered](acknowledged-after-drop.md)
- [Readers saw a change that owners had not heard of](change-seen-before-owners-knew.md)
- [Changes of columns in a row starve a Python write](changes-in-a-row.md)
- [Open writers lose or round values after a change](clients-keep-old-schema.md)
- [A doubling is answered before it is done](doubling-answered-early.md)
- [A quiet table's doubling was never finished](doubling-left-unfinished.md)
- [Doublings in a row kept writers waiting for all of them](doublings-in-a-row.md)
- [A drop that kept the files lost the last acknowledged rows](drop-loses-last-rows.md)
- [A table that once dropped a partition column refuses every commit](dropped-partition-column-freezes-table.md)
- [A large write was never taken after a column was added](large-outdated-write-never-taken.md)
- [The last metadata file of a dropped table could lack rows](last-metadata-of-a-drop.md)
- [A late request dropped, or wrote to, the next table of its name](late-drop.md)
- [A map's value or a list's element gets a new ID](member-with-new-id.md)
- [Nodes convert writes by an old schema](nodes-keep-old-schema.md)
- [Open writers refuse a new column or a former name](open-writers-refuse-new-names.md)
- [A Python write overtook an outdated one](outdated-write-overtaken.md)
- [A new partition spec could give a field's ID to another](partition-field-id-reused.md)
- [A drop without a purge deleted the table's files](plain-drop-purged.md)
- [A purge failed on a node for as long as that was cut from an owner](purge-in-a-cut.md)
- [Rows are flushed under a spec that they were not checked against](rows-miss-new-spec.md)
- [Longs are cut to ints when a schema is made current in a second commit](schema-set-current-later.md)
- [A new partition spec strands an owner's rows](spec-change-strands-rows.md)
- [The catalog takes a spec that no flush can write](unflushable-spec.md)
- [A begun write was finished under a spec that no flush can write](write-finished-under-unwritable-spec.md). *Superseded: clients [send writes whole](../decisions/clients-send-writes-whole.md).*
- [A dropped table's last file was that of its latest rows](dropped-table-opened-as-its-latest-rows.md)
- [A list of tables during a rename showed both names or neither](list-during-a-rename.md)
- [A misspelt table property was taken, and did nothing](misspelt-properties-did-nothing.md)
- [A machine that a hypervisor had paused could make a drop that was given up](paused-machine-made-a-late-drop.md)
- [The clients repeated a drop without a key](repeated-drop-had-no-key.md)
- [A doubling added its wait to a takeover's, and waited for an engine](doubling-behind-other-waits.md)

## History, engines and the catalog

- [PyIceberg's retry of an append lost to a stream commit](retry-of-an-append-lost.md)
- [Spark's `max()` was a value that no row had](bounds-of-fixed-bytes.md)
- [Spark missed and deleted rows by a range of UUIDs](bounds-of-uuids.md)
- [A delete dropped an imported file's null rows](bounds-without-null-counts.md)
- [A changelog doubled the rows of the oldest retained version](changelog-doubled-rows.md)
- [An engine's retry missed the pause that was held for it](engines-retry-missed-its-pause.md)
- [An expiry that came just after a thinning got 400](expiry-after-thinning-refused.md)
- [An engine's expiry deleted a live file, and hid removed ones from the collector](expiry-deleted-a-live-file.md)
- [`expireSnapshots()` still failed readers of a table that has only its main branch](expiry-fails-readers-with-one-name.md)
- [An expiry by Iceberg's Java library fails the readers of a version that it keeps](expiry-fails-readers.md)
- [An engine's expiry was refused while another engine kept committing](expiry-starved-beside-a-writer.md)
- [Expiring a staged write's parent expired the write too](expiry-took-a-staged-write.md)
- [Behind an old tag, history grew without end](history-behind-old-tags.md)
- [An old branch brought misleading bounds back, and a DELETE dropped other rows](old-bounds-return.md)
- [A DELETE on a branch from before the upgrade dropped rows that it did not match](old-branches-mended.md)
- [An import that was open during the upgrade brought misleading bounds in](open-import-kept-old-bounds.md)
- [A tagged staged write could be published twice](published-again-behind-a-tag.md)
- [Thinning forgot that a staged write had been published](published-twice.md)
- [A published version did not say which rows it held](published-version-lacked-offsets.md)
- [A PyIceberg delete changed another row's double](pyiceberg-rounds-partitions.md)
- [A query by time got a version up to six hours older](query-by-time.md)
- [A rollback by time took an older version](rollback-by-time.md)
- [A rollback by time gave a table that had never existed](rollback-to-untrue-state.md)
- [A new stream got rows that had been deleted before the oldest version](root-brought-rows-back.md)
- [A writer with an old schema still rounded a partition's double](rounded-under-an-old-schema.md)
- [A staged delete got 400 where a retry would have worked](staged-delete-refused-for-good.md)
- [A stale expiry removed a tag, or the main branch](stale-expiry-dropped-a-tag.md)
- [A new tag was gone at once](tag-gone-at-once.md)
- [A tag made a table without a main branch unloadable](tag-made-table-unloadable.md)
- [Trino's CREATE TABLE failed in a namespace without a location](trinos-create-table.md)
- [An engine's expiry crashed on the guard branch](guard-without-a-schema.md)
- [Spark's INSERT OVERWRITE removed the rows that arrived while it ran](insert-overwrite.md)
- [The guard on empty overwrites refused ordinary deletes](refused-deletes.md)
- [A MERGE that only inserted stopped retention and compaction for an hour](inserting-merge.md)
- [A repeated catalog call undid a later change, or answered with another's table](late-repeats-in-the-catalog.md)
- [A stream that polled all along lost its place on a quiet table](lease-on-a-quiet-table.md)
- [An engine's search for orphans deleted the record of loaded files](orphan-search-by-list.md)
- [A quiet table lost its last version as soon as it changed](quiet-tables.md)
- [Incremental readers missed the rows of PyIceberg's upserts](rebased-append.md)
- [PyIceberg's delete brought back rows that an equality delete had removed](revived-equality-deletes.md)
- [Any tag let a rollback by time take too old a version](rollback-past-a-tag.md)
- [A stream from a time in thinned history gets earlier rows](stream-from-a-thinned-time.md)
- [Spark and Polars missed streamed rows that held NaN](streamed-nan-rows-were-missed.md)
- [A DELETE of over six minutes failed on a streaming table](long-statements-lost-their-version.md)
- [Two overwrites send the same requests as deletes](overwrites-that-look-like-deletes.md)
- [The manual's query for a robot's latest state gave an old one](latest-state-by-offset.md)
- [PyIceberg missed rows in identity partitions of doubles and UUIDs](misread-identity-partitions.md)
- [Polars missed rows with negative decimals](negative-decimal-bounds.md)
- [PyIceberg's next release could not delete fresh rows](pyiceberg-known-by-its-name.md)
- [A TRUNCATE succeeded and left rows that Spark had shown](truncation-through-a-cached-load.md)
- [A repeated commit was refused though it had been made, and Spark deleted live files](a-refusal-was-taken-for-proof.md)
- [An engine's expiry removed a sink's position](expiry-removed-a-sinks-position.md)
- [Deleted rows came back when a branch was published](last-number-taken-for-main.md)
- [Latest rows ran nodes out of memory](latest-rows-took-unclaimed-memory.md)
- [Overwrites removed rows that they had not read, and a cached TRUNCATE left rows](overwrites-of-unread-rows.md)
- [What else shortens the grace period, or deletes files that Firth needs](readers-and-engines-own-deletes.md)
- [Consumers skipped records that were within their retention](root-took-young-thinned-rows.md)
- [A view gave a struct's members under each other's names](view-swapped-struct-members.md)
- [Overwrites still removed unread rows: their own application's, after an EXPLAIN, and in Trino's queue](overwrites-removed-their-own-applications-rows.md)
- [The Spark example ignored a cluster's own authority](spark-example-ignored-the-authority.md)
- [A view refused a replacement whose schema it already had](view-refused-a-schema-that-it-had.md)
- [What was left of the wrong overwrites: one fix, one that failed, and why the rest cannot be told apart](overwrites-that-cannot-be-told-apart.md)

## Compaction, garbage and erasure

- [The collector fell behind, and the store kept growing](collector-fell-behind.md)
- [An erasure passed over rescued fields](erasure-passed-over-rescued-fields.md)
- [An erasure missed a rescued field with a space before its colon](erasure-missed-a-spaced-field.md)
- [The latest rows lost a list whose old fields were dropped](latest-rows-lost-a-list.md)
- [The latest rows stood still, and passed for current](latest-rows-stood-still.md)
- [An erasure trusted a key that came from a write's ID](erasure-trusted-a-key-from-an-id.md)
- [A pipe's rescue of CSV stored wrong values, and went on where it should stop](rescued-csv-was-read-as-json.md)
- [One table's collector deleted files that another had added](borrowed-files-deleted.md)
- [A step of a node's clock cut the grace period short](clock-step-cut-grace.md)
- [An erasure left a partition's value on the store](erase-left-partition-values.md)
- [An erasure waited ten minutes for a segment that landed twice](erasure-waited-for-a-late-segment.md)
- [A folder's marker stopped upkeep and listings](folder-markers-stopped-upkeep.md)
- [An engine's search for orphans would delete the checksums of its files](orphan-search-took-checksums.md)
- [Spark's search for orphans deleted statistics that were in use](statistics-taken-for-orphans.md)
- [An erased value stayed in the note of an aborted import](erased-value-in-an-aborted-import.md)
- [After a restore, an erasure no longer saw leftover files](erasure-after-a-restore.md)
- [An import that was rolled back kept erased rows in the history](erasure-and-a-rolled-back-import.md)
- [Equality deletes stopped an erasure even after the manual's remedy](erasure-and-spent-equality-deletes.md)
- [An erasure waited for an open import without naming it](erasure-behind-an-unnamed-import.md)
- [An erasure changed another robot's 4,000,000,000 to -294,967,296](erasure-changed-unsigned-values.md)
- [An erasure in a file of 2 MB ended every node in turn](erasure-exhausted-every-heap.md)
- [After an erasure, filters missed other rows that held NaN](erasure-hid-nan-rows.md)
- [After an erasure, Spark's filters on UUIDs found no rows](erasure-hid-rows-from-uuid-filters.md)
- [An erasure by a dropped column ended with its row still there](erasure-missed-a-dropped-column.md)
- [An erasure missed its row after a float was widened](erasure-missed-a-widened-float.md)
- [An erasure left the rows of a file with times in milliseconds](erasure-missed-milliseconds.md)
- [An erasure missed rows and branches that came while it was rewriting](erasure-races.md)
- [A field in an engine's summary stopped an erasure](erasure-read-an-engines-summary.md)
- [An erasure stopped at a row group that Firth had imported](erasure-stopped-at-large-row-groups.md)
- [An erasure could not end in a table partitioned by a fixed column](erasure-stuck-on-fixed-partition.md)
- [An erasure deleted manifests that a stopped sink had yet to commit](erasure-took-a-sinks-manifests.md)
- [An erasure whose record was lost ended silently](lost-erasure-record.md)
- [Swapping two columns' names made retention go by the wrong one](retention-after-swapped-names.md)
- [Retention dropped fresh files whose bounds were in milliseconds](retention-by-false-bounds.md)
- [Retention dropped rescued rows minutes after they were acknowledged](retention-of-rescued-rows.md)
- [An upgrade made an erasure take rows that had come after it](erasure-across-the-upgrade.md)
- [An erasure ended while a malformed rescued row still had the values](erasure-missed-rescued-rows.md)
- [After an erasure, Kafka's search by time was far too early](search-by-time-after-an-erasure.md)
- [A start by time was refused though its rows were kept](start-by-time-after-erasure.md)
- [An erased value stayed in the paths of imported files](erased-value-in-an-inputs-path.md)
- [An import's damaged outcome stalled every erasure, and a lost one hid its bad rows](erasure-and-damaged-imports.md)
- [An erasure took other rows from followers](erasure-gave-up-offsets.md)
- [An erasure took the inputs of an import that had just been planned](erasure-took-an-open-imports-inputs.md)
- [After an erasure, a used ID passed other inputs as "already closed"](import-used-id-after-an-erasure.md)
- [Erasures mishandled streamed rows that an engine had updated](erasures-and-updated-rows.md)
- [An erasure ended with its rows still on the store](erased-rows-stayed-on-the-store.md)
- [An erasure made a streaming sink write its last batch twice](erasure-doubled-a-sinks-batch.md)
- [Retention never dropped a quiet table's rows](compaction-put-off-retention.md)
- [An erasure ended with a robot's bad rows left](erasure-searched-bad-rows-by-text.md)
- [An erasure spared an aborted import after a rename](erasure-spared-imports-by-name.md)
- [An erasure could wait for the logs without end](erasure-waited-for-logs-without-end.md)
- [Retention never looked at a large import with null times](index-hid-imported-files-from-retention.md)
- [One manifest killed each node that tended its table](manifest-of-millions-killed-its-tenders.md)
- [Erasures that overlapped took followers' offsets](overlapping-erasures-took-offsets.md)
- [A position delete could keep a row through an erasure](position-deletes-with-rows-passed-an-erasure.md)
- [An erasure missed an old version in a bucket with suspended versioning](suspended-bucket-hid-old-versions.md)
- [An erasure took another table's lists of inputs](erasure-took-another-tables-inputs.md)
- [Rows for every time to come kept old rows](future-rows-kept-others.md)
- [Files with future times were no longer merged](future-times-stopped-merges.md)
- [An erasure lost its first version to thinning at every try](erasure-chased-the-thinning.md)
- [An erasure may hand a committed copy to the collector (no bug)](erasure-discards-a-committed-copy.md)
- [An erasure took its own rewrite for another's, and cost followers their offsets](erasure-took-its-own-rewrite-for-anothers.md)

## The object store

- [Slow keys across a known layout stalled the logs](slow-keys-across-a-known-layout.md)
- [The stand-in deleted what a cut journal of 0.2.0 had lost](cut-journal-of-an-earlier-release.md)
- [On MinIO, nodes with long host names never left the roster](long-names-on-minio.md)
- [A witness with a corrupt note was silent for ever](stand-in-corrupt-witness-note.md)
- [The stand-in started on a cut journal of 0.2.0](stand-in-cut-journal-of-an-earlier-release.md)
- [The stand-in started on a damaged journal, and deleted what it no longer named](stand-in-damaged-journal.md)
- [One failed append stopped the stand-in's writes for good](stand-in-full-disk.md)
- [The stand-in served from a stale disk](stand-in-stale-disk.md)
- [The stand-in took a body that differed from its checksum](stand-in-took-wrong-checksums.md)
- [Both limits broke while the store lost requests](store-loses-requests.md). *Continued in [failures in a row](../decisions/failures-in-a-row.md).*
- [A stall of the store of just under 10 s breaks the 10 s](store-stalls.md)
- [On MinIO, a node took an empty disk for its own](minio-heartbeat-made-its-own-record.md)
- [Rows missed the 10 s where a table's head and its drafts were slow](slow-drafts-beside-a-slow-head.md)
- [A slow put barred its own copy, and stopped a cell for five seconds](straggler-barred-its-own-copy.md)
- [A key that is stuck for everyone was looked into without a pause](stuck-key-was-looked-into-without-pause.md)

## Damage, restores and stuck tables

- [A dead node with a damaged record kept its duties](duties-of-a-damaged-node.md)
- [Copies of a running cluster restored to tables that took no writes](backup-of-a-running-cluster.md)
- [A client accepted a copy of its cluster](client-accepts-a-copy.md)
- [A Java client that stayed open across a restore wrote to another column](client-across-a-restore.md)
- [Clients wrote to another cluster, or to a new table](client-in-another-cluster.md)
- [The collector swapped a head that had gone back](collector-swapped-an-old-head.md)
- [A copy under an enclosing prefix took writes](copy-to-an-outer-prefix.md)
- [One corrupt head stops the collection of all tables' write IDs](corrupt-head-stops-id-collection.md). *[Mostly fixed since](write-ids-beside-a-damaged-head.md).*
- [A corrupt list of names stopped all collection](corrupt-list-of-names.md)
- [A table was created over a lost head, and its log was erased](create-over-a-lost-head.md)
- [Damaged digests were declared right again after a second](damaged-digests-declared-repaired.md)
- [One damaged head made every list of tables fail](damaged-head-stopped-listings.md)
- [One damaged head stopped the sweep after retired nodes](damaged-head-stopped-the-sweep.md)
- [A dead owner's damaged holdings kept its table from being dropped](damaged-holdings-block-drop.md)
- [Only heirs named a damaged log](damaged-log-named-by-every-node.md)
- [Writes that waited for a damaged log were not told of it](damaged-log-not-in-the-answer.md)
- [Writes were not told of a dead owner's lost log](damaged-log-not-named-to-writers.md)
- [Writes were acknowledged on a swapped disk](disk-swapped-between-heartbeats.md)
- [Does a drop take any internal error for damage?](drop-took-any-error-for-damage.md)
- [A drop waited for a dead owner's damaged record](drop-with-a-damaged-node-record.md)
- [An empty trial put hid a stuck table](empty-trial-hides-stuck-table.md)
- [An owner that woke from a pause called a sound store damaged](false-alarm-after-a-pause.md)
- [A change to an engine's manifest went unnoticed](files-without-a-checksum.md)
- [A head from before a doubling was believed](head-from-before-a-doubling.md)
- [A head from before a drop was believed](head-from-before-a-drop.md)
- [A head that had lost only streamed rows was served](head-lost-streamed-rows.md)
- [A head is swapped on an old disk, and the right disk then counts as damaged](head-swapped-on-an-old-disk.md)
- [A slow checkpoint named segments that had been deleted, and its table stopped for good](holdings-keep-trimmed-segments.md)
- [The loss of a log's last segment passed for its end](last-segment-lost.md)
- [The manual's way to give up a lost head did not work](lost-head-could-not-be-given-up.md)
- [A namespace whose record was lost hid its tables](lost-namespace-record.md)
- [One damaged manifest kept an upgraded table from being loaded](mending-with-a-damaged-manifest.md)
- [A merge that missed a pack told only the log](merge-hid-a-damaged-pack.md)
- [After a restart, a missing head passed for an unused name](missing-head-after-a-restart.md)
- [A table whose head was missing was not listed](missing-head-is-not-listed.md)
- [Without the roster, dead owners had no heirs](missing-roster-stranded-rows.md)
- [A node on a copy of the store was taken for a peer of the original](nodes-of-a-copy.md)
- [An old bucket record was replaced, and the true one's write IDs were deleted](old-bucket-record-lost-write-ids.md)
- [After a crash, a head that had gone back was not named](old-head-after-a-crash.md)
- [An old node record made an heir erase the log](old-node-record-erased-a-log.md)
- [Write IDs were collected on the word of an old record whose owner lives](old-record-of-a-live-owner.md)
- [An old roster left a dead node's rows invisible](old-roster-strands-rows.md)
- [One slow witness made a table count as stuck](one-slow-witness-stuck-a-table.md)
- [A Python writer followed a rename that a restore had undone](python-former-name-across-a-restore.md)
- [The list of imports failed while the store refused one head](refused-head-stopped-import-list.md)
- [Lists of tables failed while the store refused one head](refused-head-stopped-listings.md)
- [A bucket record that a restore had left stopped the next doubling](restore-left-an-upper-half.md)
- [A store that was restored under another prefix looked like an outage](restore-under-another-prefix.md)
- [A table that was restored within its grace period was purged while in use](restored-table-purged.md)
- [Trash from after a backup deleted the restored version's files](restored-version-trashed.md)
- [A roster that was lost under running nodes stopped every write](roster-lost-under-running-nodes.md)
- [A lost record could give an idle bucket a second owner](second-owner-of-an-idle-bucket.md)
- [A stuck table's commits held up every call with a body](stuck-commits-hold-json-room.md)
- [A stuck table held up other tables' reads and large calls](stuck-table-holds-up-calls.md)
- [A damaged table stopped other tables' upkeep and balancing](stuck-table-holds-up-others.md)
- [A stuck table pinned the log, and every heir then ran out of memory](stuck-table-pins-the-log.md)
- [A roster that went back as a node joined gave one number to two lists](two-rosters-under-one-number.md)
- [A node that could not read the marks held a bucket for good](unread-mark-held-a-bucket.md)
- [When the store failed one table's files, all tables stalled and every node left](unwritable-table.md)
- [One damaged head stopped the collection of all write IDs](write-ids-beside-a-damaged-head.md)
- [A committer that had read a corrupt head went on taking writes](writes-after-a-corrupt-head.md)
- [A test that expected a refusal after a restore](writes-after-a-restore.md)
- [A corrupt namespace record stopped its tables' listing, and could not be set again](corrupt-namespace.md)
- [A damaged node that had been given up blocked every erasure](given-up-node-blocked-erasures.md)
- [A reader could see a version whose loss would go unnoticed](served-before-its-mark.md)
- [A namespace whose record was `{}` read as dropped](empty-namespace-record.md)
- [A corrupt list of an expired version stopped collection and erasures](corrupt-list-stopped-collection.md)
- [A table whose bucket record was lost could not be dropped](lost-bucket-record-refused-its-drop.md)
- [A consumer skipped rows after a head was given up](offsets-after-a-given-up-head.md)
- [A corrupt record of a restore stopped every node with a Kafka port](corrupt-restore-record.md)
- [A restore that nobody marked skipped rows and revived tokens](unmarked-restore.md)
- [A follower that was behind a backup was refused, and the advice skipped rows](follower-behind-a-backup.md)
- [A spool did not report the writes that a restore had lost with their table](spool-missed-the-loss-of-its-table.md)
- [A store's clock decided which admins a restored cluster let in](restore-hold-by-the-stores-clock.md)
- [After a restore, one bucket's answer vouched for the others](one-buckets-stamp-vouched-for-all.md)
- [A follower could not go on if an undone doubling was made again](follower-of-a-doubling-made-again.md)
- [A refused write made a spool forget that a restore had lost its table](refused-write-hid-a-lost-table.md)
- [A node that had just joined denied a table on a swapped disk](table-denied-before-a-first-heartbeat.md)
- [After a restore, readers repeated the rows that were only in the backup's logs](rows-only-in-a-backups-log.md)
- [One damaged node record kept an earlier release's store from opening](damaged-node-record-blocked-an-upgrade.md)
- [Followers were stuck, or started over, though the backup had all that they had read](followers-and-restores-that-moved-no-offset.md)
- [A group that was younger than the backup skipped rows](group-younger-than-its-backup.md)
- [The Java client missed a restore that brought a dropped table back](java-client-missed-a-table-that-came-back.md)
- [KafkaJS failed every send after a restore](kafkajs-never-recovered-from-a-restore.md)
- [Kafka's consumers skipped rows at positions that a restore could not place](positions-that-a-restore-could-not-place.md)
- [A restore could get a lower epoch than the one that it undid](restores-had-three-clocks.md)
- [A woken node missed a restore, and obeyed a revoked token](woken-node-missed-restores-and-revocations.md)
- [`firth mark-restored` could record nothing](mark-beside-a-recorded-restore.md)

## Imports

- [Columns that an import added lacked the guards of inferred ones](added-columns-lacked-the-guards.md)
- [A second import changed values that the first would have refused](append-changes-inferred-values.md)
- [`-007` and `12E3` were inferred as numbers](codes-inferred-as-numbers.md)
- [An import's copies swamp a slow store](copies-swamp-a-slow-store.md)
- [A file with semicolons was cut at its decimal commas](cut-at-decimal-commas.md)
- [Durations of two units went into one column](duration-units.md)
- [A `.gz` of no bytes was a file of no rows](empty-gzip.md)
- [An empty list of lists of maps ended an import's Python process](empty-nested-maps-abort-import.md)
- [Five small ways in which files were misread, and one wrong sentence](files-misread-in-small-ways.md)
- [A first row of data became the header](first-row-as-header.md)
- [JSON under a `key=value` folder was refused for its types](folder-check-inferred-types.md)
- [A column in a folder's name was lost, unless the first file lacked it](folder-column-lost.md)
- [Good Parquet files were refused if the table was partitioned](good-parquet-refused.md)
- [An import that was open in a backup could not commit after the restore](import-after-a-restore.md)
- [Files that an earlier release imported are added again under a new ID](import-again-after-upgrade.md). *Superseded by [the record of loaded files](../decisions/record-of-loaded-files.md).*
- [A step of a node's clock moved an import's grace period](import-collector-clock.md)
- [A lost plan let its ID be used again, and changed inputs were handed out](import-damaged-plan.md)
- [A worker could change committed rows](import-file-replaced-after-commit.md)
- [A file that was written again after its report was committed](import-file-written-again.md)
- [A folder was imported as the empty object of its name](import-folder-marker.md)
- [The checks of reports refused work that 0.2.0 took](import-good-reports-refused.md)
- [An import dropped the rest of a gzip file](import-gzip-members.md)
- [Hard links to one file were read twice](import-hard-links.md)
- [A `#` header with spaces in its names was taken for a comment](import-hash-header.md). *Superseded by [stricter rules](../decisions/guesses-about-files.md).*
- [Cells without a header went into the wrong columns](import-headerless-columns.md)
- [Reads of a large plan's inputs ran a node out of memory](import-inputs-out-of-memory.md)
- [An import committed files that no longer fitted its table](import-into-changed-schema.md)
- [Checking pages refused large ones, and ran out of memory](import-large-pages.md)
- [A node refused the importer's own row groups](import-large-partition-column.md)
- [An import's commit can be made after its caller was refused elsewhere](import-late-commit.md)
- [A link in an input folder doubled rows](import-linked-folder.md)
- [A token's list of imports lacked its own](import-list-hides-own.md)
- [A repeated `write` of a list of readers won its part with no rows](import-list-of-readers.md)
- [Listing imports ended a node](import-listing-out-of-memory.md)
- [Reports of many small files timed out](import-many-small-files-time-out.md)
- [A partitioned import made a file for each input and partition](import-file-for-each-input.md)
- [An import whose outcome was lost committed again](import-missing-outcome.md)
- [Two folder markers that were missed](import-nested-folder-markers.md)
- [Imports took a map with one nested key twice](import-nested-key-twice.md)
- [A nightly job with the same inputs and counts could not commit](import-nightly-job-refused.md). *Superseded by [the record of loaded files](../decisions/record-of-loaded-files.md).*
- [`BulkImport.write` refused a null struct with a required member](import-null-struct-refused.md)
- [An import that 0.2.0 planned could not finish after a column was dropped](import-old-plan-and-a-drop.md)
- [An import that 0.2.0 left open doubled its table](import-old-plan-doubles-table.md)
- [After a restore, a committed import's files were deleted](import-outcome-after-restore.md)
- [Python's `write` still took the rest of a source for a part](import-python-rest-of-source.md)
- [Repeating Python's `write` spoiled a part](import-python-write-repeated.md)
- [Renaming or dropping a column failed an open import](import-renamed-column.md)
- [A repeated import with other parts, or after an added column, doubled a streaming table](import-repeat-with-other-parts.md). *Superseded by [the record of loaded files](../decisions/record-of-loaded-files.md).*
- [An import mixed two versions of an input](import-replaced-input.md)
- [A node took reported files with damaged pages, short chunks, or bounds that hide NaN](import-reported-pages.md)
- [A resumed import added to a table that another had loaded](import-resumed-doubles-table.md)
- [A file with other rows under the same footer was committed](import-rewritten-under-same-footer.md)
- [A job that was run again under a new ID added its rows again](import-run-again.md). *Superseded by [the record of loaded files](../decisions/record-of-loaded-files.md).*
- [A short part without `expected_rows` wins](import-short-part.md)
- [The Spark example failed on a dot in a column's name](import-spark-dotted-names.md)
- [The Spark example committed part of its rows](import-spark-partial-part.md)
- [A stated partition was believed](import-stated-partition.md)
- [An import reported success, and there was no table](import-success-without-table.md)
- [Imports took text that is not UTF-8, mixed units, and a header for a title](import-text-units-and-headers.md)
- [An import's token made a namespace, and showed which IDs are in use](import-tokens.md)
- [A line of totals was imported, and a chosen `double` changed whole numbers](import-totals-and-whole-numbers.md)
- [Some totals were imported, and some rows were refused as totals](import-totals-misjudged.md)
- [An import copied pages that could not be decoded](import-undecodable-pages.md)
- [An import committed under another spec that had its ID](import-under-reused-spec-id.md)
- [Imports took a time of 24:00, and decimals with too many digits](import-values-outside-their-type.md)
- [A report of many wide files ended a node](import-wide-files-end-a-node.md)
- [One report of many wide files ended a node](import-wide-report.md)
- [200 workers of a large plan ran a node out of memory](import-workers-parse-one-plan.md)
- [Imported values moved to a new column of an old name](imported-values-moved-column.md)
- [Imports failed on what lay under a null](imports-of-nested-nulls.md)
- [In JSON, "12.000" was twelve until the first comma](json-decimal-mark.md)
- [A map in a large page crashed an import](map-in-a-large-page-crashed-imports.md)
- [Python's import refused a column's planned name after a rename](python-import-refused-a-planned-name.md)
- [Whether `"",""` was a row depended on the types](quoted-empty-rows.md)
- [A CSV row of empty strings was dropped](row-of-empty-strings.md)
- [`--skip-rows` left out data when the row of units was empty](skip-rows-drops-data.md)
- [The Spark example committed a mix of an old and a new source](spark-checksum-missed-microseconds.md)
- [The Spark example could not import frames of 100 kB](spark-example-and-large-values.md)
- [A last row of totals, and doubles that round](totals-and-chosen-doubles.md)
- [A duration that no sampled file had was refused](unit-outside-the-sample.md)
- [DuckDB's integers made an imported table unreadable](differences-of-33-bits.md)
- [An imported page without values hid the rows after it](empty-pages.md)
- [An import kept false bounds, and a delete removed 51,000 other rows](false-bounds-of-decimals.md)
- [An import kept false counts of nulls, and a delete emptied the table](false-counts-of-nulls.md)
- [An ambiguous file was set aside and counted as loaded](import-ambiguity-set-aside.md)
- [A bad Parquet row was listed with its stored values](import-bad-parquet-row-text.md)
- [The collector deleted the files of a committed import](import-collector-deletes-committed-files.md)
- [An import's damaged records were not named, or could not be given up](import-damaged-records.md)
- [A night that died held up the later nights](import-dead-night-stops-later-ones.md)
- [`--new-files` loaded again what earlier releases had loaded](import-earlier-loads-forgotten.md)
- [A folder's value was overruled, garbled or refused](import-folder-values.md)
- [One bad JSON object cost the rest of its line](import-json-line-of-many-rows.md)
- [A link hid a folder's column, or made a loaded file new](import-links-keep-one-path.md)
- [Inferred types changed values that only looked like them](import-lookalike-types.md)
- [`--new-files` loaded a moved file again](import-moved-files.md)
- [An import read the wrong folder past a link](import-parent-of-a-link.md)
- [`--replace-partitions` replaced more than it was planned for](import-replaces-partitions-of-later-spec.md)
- [A custom import that was run again under a new ID doubled its rows](import-rerun-without-inputs.md)
- [A resumed run succeeded without the new files](import-resumed-run-leaves-files.md)
- [An import gave up in a short outage of its inputs' store](import-short-store-outage.md)
- [`firth import status` printed a worker's control characters](import-status-control-characters.md)
- [A torn quote set 894 good rows aside as one](import-torn-quote.md)
- [Two torn CSV lines swallowed the rows between them](import-two-torn-lines.md)
- [An import that started in an outage gave up after 30 s](import-wait-at-start.md)
- [Retention never dropped an imported file that had no statistics](imports-without-statistics.md)
- [A report of 32 files of 21 kB ended a node](reported-pages-exhaust-the-heap.md)
- [fastparquet's categories made Spark fail on an imported table](runs-without-padding.md)
- [A rerun of `firth write` doubled its rows](write-rerun-beside-own-ids.md)
- [A mended file was loaded again after a move](import-mended-file-moved.md)
- [An import makes columns whose names engines reserve](import-reserved-names.md)
- [A line torn in a folder's column stopped the job](import-torn-folder-cell.md)
- [Another robot's equal file was taken for a moved one](import-twin-taken-for-moved.md)
- [`--new-files` loaded copies, moved objects and files that had been streamed](import-copies.md)
- [Leads on imports that needed no change, or allow none](import-leads.md)
- [`--new-files` skipped a file whose import had been rolled back](import-rolled-back-files.md)
- [With `"check_pages": false`, false statistics hid rows](import-unchecked-pages.md)
- [An import that committed during a search for orphans lost its files](import-commit-during-orphan-search.md)
- [A column that was empty on the first night took numbers as text](import-empty-column-fixed-as-text.md)
- [`--new-files` lost a Parquet file, and loaded logs twice](import-files-told-apart-by-a-sample.md)
- [A data set's README became rows](import-side-files.md)
- [Spark's CSV was refused, or had its backslashes doubled](import-spark-csv.md)
- [An import's stalled commit put erased paths back](stalled-commit-restores-erased-paths.md)
- [`firth write FILE` doubled rows when it was run again](write-run-again-doubles-rows.md)
- [`--new-files` doubled some logs, and stopped at others that only begin alike](import-logs-that-begin-alike.md)
- [Numbers still became text in a column that was empty at first](untyped-columns-still-took-numbers.md)
- [`--exclude` ignored a whole path, and data with a document's name could not be loaded](import-patterns-missed-paths.md)
- [A copy that was loaded between a plan and its commit was doubled](copy-loaded-between-plan-and-commit.md)
- [A column that was added by hand swapped the cells of files without a header](empty-fields-lost-their-places.md)
- [An import dropped an empty column, and others' values with it](import-dropped-empty-columns.md)
- [Guesses about a text changed or dropped rows](import-guesses-changed-rows.md)
- [Imports stalled with many parts, or after many nights](imports-at-their-limits.md)
- [The fixes to guesses about text added a row, and joined two](new-guesses-added-and-joined-rows.md)
- [A refused replacement was reported as damage](refused-replacement-was-called-damage.md)
- [Three commands knew a file in three ways](three-commands-knew-a-file-in-three-ways.md)
- [Files of earlier releases were doubled, or stopped a job](copies-of-earlier-releases-files.md)
- [Three kinds of job stopped at a column that they could have added](jobs-that-could-not-add-a-column.md)

## Clients and ways to write

- [Nodes refused each other's clients if they reached the store at different addresses](store-at-several-addresses.md)
- [A write that waited for room passed those that were given up](blocked-write-passed-the-gap.md)
- [Cells of frames were refused, or changed](cells-of-frames.md)
- [The client could not be built on JDK 17](client-build-failed-on-17.md)
- [The clients stored other values than they were given](clients-changed-values.md)
- [A Python writer that a signal handler had closed hung, or gave up a write](closed-by-a-handler-then-hangs.md)
- [A large double became another integer](double-to-long.md)
- [A frame's half floats were cut to integers](half-floats-cut-to-integers.md)
- [The Java client read a cursor twice](java-cursor-read-twice.md)
- [A Java writer kept its old tag after a restart of every node](java-writer-keeps-an-old-tag.md)
- [A map with one key twice was taken from Arrow](map-with-a-key-twice.md)
- [A named pandas index was lost where its values were evenly spaced](pandas-index-lost.md)
- [Behind a balancer, a Python writer waited out a paused node again and again](python-behind-a-balancer.md)
- [A child of multiprocessing ended with its writes unsent](python-child-exits-with-writes.md)
- [A frame that was filled again changed earlier writes](python-frame-changed-after-write.md)
- [Python writers that were made very late or very early were not closed](python-late-writers-not-closed.md)
- [A signal during a Python close lost writes without a word](python-signal-during-close.md)
- [Python writes hung, or queued until they failed](python-writes-that-never-ended.md)
- [A second close returned at once](second-close.md)
- [A signal handler that closed a Python writer hung](signal-handler-hangs-in-close.md)
- [A Python write hung after a change of its table](write-hangs-on-unpickling.md)
- [A write that was already submitted passed one that was given up](write-passed-from-the-queue.md)
- [A Java write passed one that had been given up](write-passed-one-that-was-given-up.md)
- [A write without a length was acknowledged as empty](write-without-a-length.md)
- [An added field could break engines, or replace a Kafka record](added-columns-with-reserved-names.md)
- [A Java client was stuck after a restore that undid a doubling](java-coordinator-after-restore.md)
- [The start of a damaged line passed as a good row](part-of-a-bad-line.md)
- [Protobuf's bytes, numbers and text were changed](protobuf-changed-values.md)
- [A protobuf value that the descriptor could not read became a default](protobuf-unreadable-values.md)
- [Rescued fields had wrong or equal paths](rescued-paths.md)
- [One odd write blocked a spool for good](spool-blocked-by-one-write.md)
- [A sound copy of a damaged spool file was not read again](spool-copy-put-back.md)
- [After a power cut, damage to a spool's last writes was only logged](spool-damage-after-power-cut.md)
- [A spool that had filled its disk never drained](spool-full-disk.md)
- [A spool noticed that a restore had lost its writes, and told nobody](spool-hid-restore.md)
- [A spool that had not reached its table refused pandas frames with gaps](spool-pandas-gaps.md)
- [On a full disk, one refused write held up a whole spool](spool-refusal-on-full-disk.md)
- [A spool called a stored write refused](spool-refused-stored-write.md)
- [After a restart, a spool's flush succeeded though writes had been set aside](spool-restart-hid-losses.md)
- [The story of the fence sometimes had no fence](fence-story-without-a-fence.md)
- [A new owner took writes behind rows that were already late](late-tail-let-writes-in.md)
- [A large whole `double` no longer filled a `long`](protobuf-whole-double.md)
- [A held spool file keeps a full disk full (open)](spool-held-file-keeps-room.md)
- [A held spool file sent its acknowledged writes again](spool-held-file-resent.md)
- [Python's spool forgot damage in a held file](spool-held-file-slot.md)
- [Python's `refused()` failed on a frame with NaN beside a large integer](spool-refused-gaps.md)
- [Python's spool called a stored frame refused after a column was added](spool-stored-gaps.md)
- [Writes of several keys passed the window of files](bundles-passed-the-window-of-files.md)
- [Two of the clients' requests waited 15 s for a paused node](clients-waited-out-a-pause.md)
- [Three kinds of damage could not be given up](damage-that-refused-its-drop.md)
- [A write of no rows was acknowledged under a used ID](empty-write-under-a-used-id.md)
- [Refused clients shut other nodes out](full-lobby-shut-out-nodes.md)
- [Full owners turned a write of several keys away in turn](full-owners-refused-in-turn.md)
- [NaN in a pandas cell was refused under a column's former name](gaps-under-a-former-name.md)
- [The heap's test failed when a consumer met a record over its limit](heap-test-raced-a-limit.md)
- [A late commit landed after the clock had jumped ahead](late-commit-after-a-clock-jump.md)
- [What became of the other leads on clients and spools](leads-of-clients.md)
- [Writes on one HTTP connection were acknowledged against their offsets](pipelined-writes-out-of-order.md)
- [`/ready` answered from a status that was 0.1 s old](readiness-was-stale.md)
- [A write is refused for good, and an earlier try of it lands](refused-try-and-a-late-one.md)
- [The status page and the age of invisible writes said untrue things](status-page-untrue.md)
- [A restore revived tokens that were revoked after the backup](restore-revived-revoked-tokens.md)
- [The manual's way back to 0.4.0 left a store that it could not open](way-back-after-a-mark.md)
- [One sender's backlog crowded others out of its bucket](backlog-crowded-others-out.md)
- [The upgrade to 0.4.0 widened `read`](upgrade-widened-read.md)
- [A writer missed that a restore had lost its writes](writer-missed-a-restore.md)
- [Open: new tables go to a hung node whose record is damaged](new-tables-went-to-a-damaged-node.md)
- [Many reads of a part's bad rows exhausted a node's heap](reads-of-bad-rows.md)
- [A lost segment was not named if it held up a verdict](segment-behind-a-verdict-was-not-named.md)
- [Sparse writes to a wide table kept other tables waiting](sparse-writes-to-wide-tables.md)
- [The Python client changed two odd cells, and a spool could not read a binned frame](odd-cells-and-binned-frames.md)
- [IDs of releases up to 0.3.0 are checked less strictly (open)](old-ids-are-checked-less-strictly.md)
- [A consumer's pattern overflowed the coordinator's stack](pattern-overflowed-the-stack.md)
- [A write refused a year that followers print](printed-far-year-refused.md)
- [A write was told to retry under another ID than its own](retry-named-a-quoted-id.md)
- [`firth status` cut lists in silence](status-command-cut-lists.md)
- [Rows left the log before their version had a mark](unmarked-version-left-the-log.md)
- [A node that gave up a table pointed its heirs at segments that it had deleted](replay-start-went-back.md)
- [A letter to a dead node held erasures up after the store's clock went back](letter-dated-ahead.md)
- [An import that committed as an erasure ended kept erased paths](commit-kept-erased-paths.md)
- [A log that grew and was rotated by a copy was loaded again](log-rotated-by-a-copy.md)
- [A field of a record's JSON replaced its key](json-field-replaced-the-key.md)
- [One bad member emptied its whole struct](bad-member-emptied-its-struct.md)
- [A Java gateway's writes waited a minute after all nodes had restarted](gateway-waited-after-a-restart.md)
- [Clients that had lost every member were slow to try their seed](seed-tried-last.md)
- [A Python writer stayed with a forwarder, or left it after every write](python-writer-and-its-owner.md)
- [A rescued row's retry was refused after the upgrade](rescued-struct-retried-across-an-upgrade.md)
- [A backlog ended a Java robot's spools](backlog-killed-java-spools.md)
- [A burst of new fields made a Python writer give good writes up](burst-of-new-fields.md)
- [The next firmware's descriptor refused the last one's messages](descriptor-refused-old-firmware.md)
- [The Java client waited for ever for the rest of an answer](java-client-waited-for-half-an-answer.md)
- [A Flight batch of over 65 MiB ended its stream with CANCELLED](large-flight-batch-was-cancelled.md)
- [A Python writer behind a rate limit failed with "no answer"](limited-writer-was-told-no-answer.md)
- [One line of text refused the 50 good lines after it](odd-first-line-refused-the-rest.md)
- [A torn or odd row chose a table's new columns](odd-rows-chose-new-columns.md)
- [The Python client kept every writer that it had made](python-client-kept-closed-writers.md)
- [A few refused writes a second held a spool's good rows back without limit](refusals-held-a-spool-back.md)
- [A spool's old rows entered a new table of the same name](spool-filled-the-next-table-of-its-name.md)
- [A nested object of a torn body was stored as a good row](parts-of-torn-json-became-rows.md)
- [A row that no column could mend still chose a type](rows-that-stay-bad-chose-types.md)
- [A slow answer let a spool's old rows into a new table](slow-answer-let-old-rows-into-a-new-table.md)

## Followers and Kafka

- [After an erasure, a follower got rows twice](follower-got-rows-twice-across-schemas.md)
- [librdkafka can take a minute to commit to a new coordinator](librdkafka-circles-after-a-failover.md)
- [librdkafka renumbered records that were logged](librdkafka-renumbered-logged-records.md)
- [A late commit turned a group's offset back](late-commit-turned-an-offset-back.md)
- [A refused batch doubled the one before it](refused-batch-doubled-another.md)
- [Java's commit of a dropped table's offset threw an exception that nobody catches](commit-of-an-old-offset-threw.md)
- [An erased gap stopped librdkafka's consumers](erased-gap-stopped-librdkafka.md)
- [One far timestamp stopped every Python follower of its table](follower-far-timestamp.md)
- [A follower skipped rows after a restore](follower-skipped-rows-after-a-restore.md)
- [A follower ended when its token expired during its own wait](follower-token-expiry.md)
- [Followers of rows from before a new column ended a node](followers-after-a-new-column.md)
- [Listing groups fails, or misses one, while nodes stall](group-list-during-stalls.md)
- [An idle table under a reused name was called damaged](idle-reused-name-was-called-damaged.md)
- [Java's producer doubled a record after a timeout](java-producer-renumbered-a-logged-record.md)
- [One Kafka connection's answers hung or ended a node](kafka-answers-in-no-budget.md)
- [Each Kafka connection kept a copy of every schema that it read](kafka-connections-copied-schemas.md)
- [A Kafka connection gave a dropped table's rows for ten seconds](kafka-gave-rows-after-a-drop.md)
- [A key's order breaks across a doubling for Kafka's clients](kafka-key-order-across-a-doubling.md)
- [Kafka's search by time skipped a backlog, and could end a node](kafka-search-by-time.md)
- [Kafka clients' software names filled the heap](kafka-software-name-filled-the-heap.md)
- [A late commit undid a rewind after a change of coordinator](late-commit-undid-a-rewind.md)
- [librdkafka could double a record that 0.4.0 caught](librdkafka-ignored-an-acknowledgement.md)
- [The loss of a group's last commits went unnoticed](lost-offset-commit-went-unnoticed.md)
- [A member read a re-created table twice](member-read-a-new-table-twice.md)
- [librdkafka's members are late to a re-created table's added partitions](new-table-had-unread-partitions.md)
- [Consumers went on in a new table at the dropped one's offsets](old-offsets-in-a-new-table.md)
- [One refused record stopped librdkafka's producer for good](one-refused-record-stopped-librdkafka.md)
- [A Kafka read up to a time missed its last records](read-up-to-a-time-missed-records.md)
- [PyIceberg's filters saw values in null structs of an imported file](required-member-of-a-null-struct.md)
- [A rescued Kafka record lost its key](rescued-record-lost-its-key.md)
- [Other records passed for a Kafka batch's retry](reused-sequence-passed-for-a-retry.md)
- [A static member's group never read a doubling's partitions](static-member-missed-a-doubling.md)
- [`wait_visible` could return before a repeated write was visible](duplicate-without-offset-was-not-visible.md)
- [Followers stopped while nodes were cut from each other](followers-stopped-in-a-split.md)
- [Java's producer doubled a record after a new leader had answered](java-producer-doubled-at-a-new-leader.md)
- [Kafka's clients skipped rows or stopped after a restore](kafka-clients-across-a-restore.md)
- [Two faults that lie in Kafka's clients](kafka-faults-in-the-clients.md)
- [Smaller leads about Kafka's clients](kafka-leads.md)
- [Lookups of unknown topics took every connection to the store](kafka-lookups-fill-the-pool.md)
- [Produces that repeated a partition exhausted the heap](kafka-repeated-partitions.md)
- [A request that repeats one topic's name hangs an I/O thread](kafka-repeated-topic-name.md)
- [A Kafka client that cannot reach one node waits for the whole cut](kafka-client-cut-from-one-node.md)
- [librdkafka sent to partitions that a restore had removed](librdkafka-kept-removed-partitions.md)
- [Requests for unknown topics or absent partitions filled the heap](wide-kafka-requests-filled-the-heap.md)
- [A consumer with a bare offset skipped rows after a restore](bare-kafka-offsets-after-a-restore.md)
- [A consumer of many tables could not commit](commits-over-many-tables.md)
- [CreateTopics made 37 topics a minute, and dropped `retention.ms`](create-topics-was-slow-and-ignored-retention.md)
- [A plain doubling could reorder a key's Kafka records](doubling-reordered-kafka-records-by-default.md)
- [A member that had gone kept its partitions while coordinators changed](departed-member-outlived-coordinators.md)
- [Kafka's search by time was early, and most records had no timestamp](search-by-time-was-not-kafkas.md)
- [An import's commit was refused for a file that was absent for a moment](renewal-refused-for-a-passing-absence.md)
- [Two ways to double a write whose ID has no digest](ids-without-digests.md)
- [A short column of 17-digit decimals was rounded](short-columns-were-rounded.md)
- [Rows got later Kafka timestamps after an erasure](rows-lost-their-times-in-an-erasure.md)
- [A member of 1,000 tables failed most of its commits](commits-looked-up-unchanged-tables.md)
- [A consumer of 1,000 tables waited 85 s for its first record](list-of-all-topics-gained-64-at-a-time.md)
- [A burst of wide commits closed its connection](wide-commits-closed-their-connection.md)
- [A Kafka consumer of large rows in many partitions got nothing](consumer-of-large-rows-got-nothing.md)
- [A follower of large rows in many buckets never caught up](follower-of-large-rows-never-caught-up.md)
- [Another writer's row lost its key if it had a `_timestamp`](row-with-a-timestamp-lost-its-key.md)
- [A search for the highest timestamp gave the first record](search-for-the-highest-timestamp.md)
- [`validate_only` passed topics that were then refused](topic-check-passed-refused-topics.md)
- [A topic that should delete nothing deleted its records](topic-settings-were-checked-against-the-forbidden.md)
- [Kafka's requests were held against old revocations after a stop of the clocks](kafka-requests-after-stopped-clocks.md)

## Commands, operations and security

- [A robot's token could learn which IDs other robots had written](after-tells-other-robots-ids.md)
- [`firth table alter` failed for a change that it had made](alter-made-but-called-failed.md)
- [Without a locale, the command changed its arguments](arguments-without-a-locale.md)
- [A CSV pipe refused a long for a widened column](csv-pipe-keeps-its-schema.md)
- [The age of the oldest invisible write missed a dead node's rows](dead-nodes-rows-had-no-age.md)
- [A drain exited with 0 in the middle of a call](drain-cuts-calls-under-way.md)
- [A drain cut off a slow upload](drain-cuts-slow-upload.md)
- [`written` failed while an owner drained](drain-fails-written.md)
- [`firth status` ended in a stack trace on nodes of 0.5.0](status-of-earlier-nodes.md)
- [A drain that had committed nothing exited with 0](failed-drain-exited-zero.md)
- [A switch and its variable cancelled out](flag-and-variable-cancel-out.md)
- [A pipe dropped what followed a gzip member](gzip-pipe-rest-dropped.md)
- [Every `--help` showed placeholders](help-shows-placeholders.md)
- [An export to a full disk exited with 0](lost-output-exits-0.md)
- [A node's token outlived its expiry](node-token-outlived-its-expiry.md)
- [Commands acted on other values than they were given](options-silently-changed.md)
- [A pipe that stalled in its first lines was refused](pipe-stalls-in-first-lines.md)
- [`firth scan` misread equality deletes](scan-and-equality-deletes.md)
- [`firth scan --at` skipped files by today's column of a name](scan-at-by-todays-names.md)
- [`firth scan --where` gave wrong rows](scan-conditions.md)
- [`firth scan --count` trusted an engine's totals](scan-count-trusts-totals.md)
- [`firth scan` showed null for a column that is only in the partition](scan-ignores-partition-values.md)
- [Writes refused what `firth scan --json` printed](scan-json-cannot-be-written.md)
- [`firth scan` misread quotes and nanoseconds](scan-misread-quotes.md)
- [The cache of tokens ran a node out of memory](token-cache.md)
- [`firth write` mixed units under a former name](unit-under-a-former-name.md)
- [Old and new nodes harmed each other around an upgrade](upgrade-beside-old-nodes.md)
- [A node of 0.1.0 that slept through the upgrade could change a table under new nodes](woken-old-node-makes-tables.md)
- [`firth write` changed values that an import refuses](write-changes-inferred-values.md)
- [`firth write` held a pipe's rows back, and hid its failures](write-from-a-pipe.md)
- [`firth write` refused good values for a table that was imported from Parquet](write-refused-on-parquet-table.md)
- [A repeat of `firth write` doubled rows](write-repeat-doubled-rows.md)
- [A write without a header cannot be repeated after a column was added](write-without-header-repeated.md)
- [Wrong arguments exited with 1](wrong-arguments-exit-1.md)
- [Any reader could move another application's offsets](any-reader-could-move-a-groups-offsets.md)
- [Changes and erasures escaped the audit log](changes-escaped-the-audit-log.md)
- [Any reader could end another job's lease](leases-without-owners.md)
- [A lost `access` record revived revoked tokens](lost-access-record.md)
- [A sender over its rate was refused only after the work was done](rate-checked-after-the-work.md)
- [`firth scan` failed on a condition on a required UUID or double](scan-lost-a-conditions-column.md)
- [`firth scan` skipped files in a table partitioned by truncated integers](scan-skipped-truncated-integers.md)
- [A write under a rate limit never gets its refusal](limited-write-never-refused.md)
- [A woken node undoes revocations that follow giving `access` up](paused-node-undoes-revocations.md)
- [An upgrade let old `read` tokens read streamed rows](old-read-tokens-gave-rows.md)
- [Tokens without a subject shared all groups and leases](tokens-without-a-subject-were-one.md)
- [A limit on a key did nothing for a robot with a shared token](key-limit-missed-a-shared-token.md)
- [A load's answer held the caller's whole token](loads-gave-the-callers-token-away.md)
- [Revoking the subject of a token that names none did nothing](revoked-subject-still-wrote.md)
- [The status understated lags, and overstated the nodes needed](status-understated-trouble.md)
- [After a restore, the new admin's Spark could not commit](hold-refused-a-loads-token.md)
- [A node woke with stopped clocks, and passed on writes under a revoked token](woken-node-passed-writes-on.md)

## Tests and benchmarks

- [The audit asked for a manifest list that the load did not name](audit-asked-for-a-list-that-no-load-named.md)
- [The audit and the benchmark excused a version that said it was no cut](checkers-excused-uncut-versions.md)
- [Tests of history failed at some times of day](history-tests-by-the-clock.md)
- [Open bugs, and the tests that show them](open-bugs.md). *Superseded by the [known issues](../../README.md#known-issues).*
- [A test of silent nodes failed now and then](silence-test-raced-a-lookup.md)
- [The story of slow watchers failed for 13 seeds in 400](slow-watchers.md)
- [Tests that fail now and then](tests-that-fail-now-and-then.md)
- [Tests read objects torn](tests-read-torn-objects.md)
- [The test of a full spool failed now and then](full-spool-test-bounds.md)
- [Tests that had been loosened, or could not fail](seeds-skipped-the-check-of-revisions.md)
- [A test of thinned history failed at 13:00:00](history-test-met-a-slot.md)
