package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.firth.tables.ErasureMark;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Imported;
import dev.firth.tables.LatestRows;
import dev.firth.tables.Peer;
import dev.firth.tables.RewriteHold;
import dev.firth.tables.TableFiles;
import dev.firth.tables.TrinoHold;
import dev.firth.tables.iceberg.Ancestry;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.FollowedCopy;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Snap;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestBuilder;
import dev.firth.tables.rules.Gap;
import dev.firth.tables.rules.HistoryCut;
import dev.firth.tables.rules.MetadataSize;
import dev.firth.tables.rules.NameMappings;
import dev.firth.tables.rules.OldEntries;
import dev.firth.tables.rules.OutsideCommit;
import dev.firth.tables.rules.StreamRules;
import dev.firth.tables.rules.Writers;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** A table while a batch of changes is applied to it, in memory and off the loop. */
final class TableDraft {
  private final Uploads uploads;
  private final long nowMs;
  private final HistoryDraft history;

  private Definition definition;
  private long definitionCounter;
  private final long firstDefinitionCounter;
  private Progress progress;
  private boolean reserved;
  private boolean byName;
  private @Nullable Long soundFrom;
  private Imported imported = Imported.NONE;
  private RewriteHold hold = RewriteHold.NONE;
  private final Map<String, ErasureMark> erasures = new TreeMap<>();
  private @Nullable LatestRows latest;

  /** No snapshot can follow in the same batch, as the table must be mended first. */
  private boolean revivedOldEntries;

  private final Map<String, List<Entries>> appended = new HashMap<>();

  /** Null after an outside commit, which is why those are never batched with other changes. */
  private @Nullable List<Manifest> manifests;

  TableDraft(Uploads uploads, long nowMs, Head.Table table, Contents contents) {
    this.uploads = uploads;
    this.nowMs = nowMs;
    history = new HistoryDraft(uploads, nowMs, table.history(), contents);
    definition = contents.definition();
    definitionCounter = table.definition();
    firstDefinitionCounter = definitionCounter;
    manifests = contents.manifests();
    progress = table.progress();
    reserved = table.reserved();
    byName = table.byName();
    soundFrom = table.soundFrom();
    hold = table.hold();
    erasures.putAll(table.erasures());
    imported = table.imported();
    latest = table.latest();
  }

  /** A new table. */
  TableDraft(
      Uploads uploads,
      long nowMs,
      TableName name,
      Metadata metadata,
      boolean reserved,
      long origin) {
    this.uploads = uploads;
    this.nowMs = nowMs;
    this.reserved = reserved;
    definition = metadata.definition(name);
    definitionCounter = uploads.counter();
    firstDefinitionCounter = definitionCounter;
    soundFrom = 0L;
    manifests = metadata.current().isEmpty() ? List.of() : null;
    progress = Progress.start(StreamRules.buckets(definition.properties()), origin, nowMs);
    List<Snap> stamped = metadata.snapshots().stream().map(progress::stamp).toList();
    history = new HistoryDraft(uploads, nowMs, metadata.withSnapshots(stamped));
    latest = LatestRows.under(definition, null, uploads.counter() - 1);
  }

  UUID uuid() {
    return definition.ref().uuid();
  }

  Definition definition() {
    return definition;
  }

  @Nullable Metadata newCheckpoint() {
    return history.newCheckpoint();
  }

  /** The entries of the new manifests that hold nothing older, by URI. */
  Map<String, List<Entries>> appended() {
    return appended;
  }

  @Nullable List<Manifest> manifests() {
    return manifests;
  }

  Progress progress() {
    return progress;
  }

  void beginDropping() {
    progress = progress.beginDropping();
  }

  /**
   * Leaves a metadata file that names every version, for a table that will have no head. Even if
   * the checkpoint does, a swap that lost to it may have left an older file of the same number.
   */
  void writeLastMetadata() {
    history.writeLast(definition, progress);
  }

  /** Tells whether that doubling was still under way. */
  boolean finishDoubling(int buckets) {
    boolean due = progress.doubling() && buckets == 2 * progress.buckets();
    progress = due ? progress.doubled() : progress;
    return due;
  }

  boolean reserved() {
    return reserved;
  }

  /**
   * Makes one version of a cut's flushes if they continue the offsets, and tells whether they did.
   *
   * @param written the manifests of the cut's stored entries
   * @param merges ride along, as far as they still apply
   */
  boolean addFlushes(Cut cut, List<Manifest> written, Merger.Merges merges) {
    if (!cut.from().equals(progress.offsets())) {
      return false;
    }
    if (written.isEmpty() && cut.files().anyMatch(Entries::inStore)) {
      // Another change of the batch has brought the offsets to where the cut starts.
      return false;
    }
    progress = progress.advancedTo(cut.to());
    append(cut.files().toList(), written, merges);
    return true;
  }

  Imported imported() {
    return imported;
  }

  /** Adds an import's manifests, shows a reserved table, and returns the version's number. */
  long addImport(Change.CommitImport commit) {
    ImportTables.RecordSwap record = commit.terms().loadedFiles();
    Removal removal = commit.removal();
    if ((record != null && !imported.hasRecordOf(record.from()))
        || (removal != null
            && !removal.appliesTo(
                requireNonNull(manifests),
                uploads.counter(),
                imported.count(),
                definitionCounter))) {
      throw ImportRules.overtaken(commit.id());
    }
    List<ImportTables.Part> parts = commit.parts();
    List<Manifest> added = parts.stream().map(ImportTables.Part::manifest).toList();
    long bytes = parts.stream().mapToLong(ImportTables.Part::bytes).sum();
    addSnapshot(
        removal == null || removal.manifests().removed().isEmpty()
            ? new Summary(DataOperations.APPEND, added, List.of(), bytes, 0)
            : new Summary(
                DataOperations.OVERWRITE,
                Stream.concat(added.stream(), removal.manifests().added().stream()).toList(),
                removal.manifests().removed(),
                bytes,
                removal.bytes()));
    imported = imported.next(record);
    countArrival();
    reserved = false;
    byName |= parts.stream().anyMatch(ImportTables.Part::byName);
    if (parts.stream().anyMatch(ImportTables.Part::ofEarlierRelease)) {
      mendAgain();
    }
    return history.lastSequence();
  }

  void rewrite(Change.Rewrite rewrite) {
    List<Manifest> current = requireNonNull(manifests);
    Replacement replacement = rewrite.manifests();
    TableFiles.Erased erased = rewrite.erased();
    if (!replacement.appliesTo(current, uploads.counter())
        || (erased == null
            ? rewrite.removedBytes() > 0 && hold.leftMs(nowMs) > 0
            : !erased.isAllowedBy(erasures))
        || Manifest.lastDeleteSequence(current) >= rewrite.oldestCopied()
        || (rewrite.agedOutBy() != null && !rewrite.agedOutBy().holdsIn(definition))) {
      throw new FirthException(ErrorCode.CONFLICT, "The table changed during the rewrite");
    }
    boolean drops = rewrite.addedBytes() == 0 && rewrite.removedBytes() > 0;
    String operation =
        drops
            ? DataOperations.DELETE
            : erased == null || rewrite.removedBytes() == 0
                ? DataOperations.REPLACE
                : DataOperations.OVERWRITE;
    if (erased != null) {
      long files = replacement.added().stream().mapToLong(m -> m.deleted().files()).sum();
      erasures.computeIfPresent(erased.id(), (_, mark) -> mark.plus(erased.rows(), files));
    }
    addSnapshot(
        new Summary(
            operation,
            replacement.added(),
            replacement.removed(),
            rewrite.addedBytes(),
            rewrite.removedBytes()),
        erased == null ? Map.of() : Map.of(Snap.ERASURE, "true"));
  }

  /** Tells whether the marks have changed. */
  boolean markErasure(Change.MarkErasure mark) {
    if (!mark.open()) {
      return erasures.remove(mark.id()) != null;
    }
    if (progress.dropping()) {
      throw Refusals.noSuchTable(definition.ref().name());
    }
    return erasures.putIfAbsent(mark.id(), ErasureMark.NEW) == null;
  }

  Set<String> erasures() {
    return erasures.keySet();
  }

  boolean fenceErasures() {
    erasures.replaceAll((_, mark) -> mark.fenced());
    return !erasures.isEmpty();
  }

  /** Tells whether that was still to be done. */
  boolean sealErasure(Change.SealErasure seal) {
    ErasureMark mark = erasures.get(seal.id());
    if (mark == null || mark.sealed() != null) {
      return false;
    }
    if (mark.arrivals() != seal.arrivals()) {
      throw new FirthException(ErrorCode.CONFLICT, "Rows were added during the erasure");
    }
    // An empty version leaves behind the branches and rolled-back versions that are ahead of main.
    if (history.current().map(Snap::sequence).orElse(0L) < history.lastSequence()) {
      addSnapshot(new Summary(DataOperations.REPLACE, List.of(), List.of(), 0, 0));
    }
    erasures.put(seal.id(), mark.withSeal(history.lastSequence()));
    return true;
  }

  void eraseHistory(Change.EraseHistory erase) {
    Metadata before = history.metadata();
    HistoryCut cut = new HistoryCut(before, erase.first());
    Splice root = erase.root();
    Optional<Metadata> after =
        root == null
            ? Optional.of(cut.apply())
            : root.apply(cut.apply(), Set.of(), uploads.counter())
                .filter(_ -> root.canFollow(before));
    ErasureMark mark = erasures.get(erase.id());
    if (after.isEmpty()
        || (root != null && mayRestoreErasedRows(root, before))
        || mark == null
        || !Objects.equals(mark.sealed(), erase.sealed())
        || !cut.keepsCurrentVersion()
        || !(erase.force() || cut.losses().isEmpty())) {
      throw new FirthException(ErrorCode.CONFLICT, "The history changed during the erasure");
    }
    if (latest != null && latest.sequence() < erase.sealed()) {
      latest = LatestRows.awaited(latest.column(), uploads.counter() - 1);
    }
    history.eraseMetadataLog();
    history.replace(before, after.get(), progress);
    carry(Writers.toCarry(before, after.get(), definition.properties(), nowMs));
  }

  /**
   * Copies for followers may have the rows of an erasure that has expired the history since they
   * were made. That one has left a root, in place of any that these were made behind.
   */
  private static boolean mayRestoreErasedRows(Splice root, Metadata before) {
    Set<Long> main = before.lineage();
    return root.lender() == null
        && !FollowedCopy.in(root.added().getFirst().summary()).isEmpty()
        && before.snapshots().stream().anyMatch(snap -> snap.isRoot() && main.contains(snap.id()));
  }

  /** Tells whether the hold has changed. */
  boolean hold(Change.Hold asked) {
    return setHold(
        asked.brief() ? hold.withBrief(nowMs, asked.ms()) : hold.withStatement(nowMs, asked.ms()));
  }

  boolean recordScan(Change.RecordScan change) {
    return setHold(hold.with(hold.applications().with(change.scan(), nowMs)));
  }

  boolean recordSign(Change.RecordSign sign) {
    return setHold(sign.applyTo(hold, nowMs));
  }

  private boolean setHold(RewriteHold next) {
    boolean changes = !next.equals(hold);
    hold = next;
    return changes;
  }

  /**
   * A plain append stays marked as an engine's version. Otherwise the next stale commit would pass
   * it, and two jobs that each append only if the other has not could both succeed.
   */
  void commitRebased(Change.Rebased commit) {
    Replacement replacement = commit.manifests();
    if (commit.definition() != definitionCounter
        || commit.deadline() < uploads.counter()
        || (replacement != null
            && !replacement.appliesTo(requireNonNull(manifests), uploads.counter()))) {
      throw new FirthException(ErrorCode.CONFLICT, "The table changed during the commit");
    }
    Summary append =
        new Summary(DataOperations.APPEND, commit.appended(), List.of(), commit.appendedBytes(), 0);
    if (replacement == null) {
      addSnapshot(append, commit.properties(), Keys.OUTSIDE_LIST);
    } else {
      addSnapshot(
          new Summary(
              commit.addedBytes() == 0 ? DataOperations.DELETE : DataOperations.OVERWRITE,
              replacement.added(),
              replacement.removed(),
              commit.addedBytes(),
              commit.removedBytes()),
          commit.properties());
      if (!commit.appended().isEmpty()) {
        addSnapshot(append, commit.properties());
      }
      hold = hold.ended();
    }
    definitionCounter = uploads.counter();
    countArrival();
  }

  /** Tells whether that was still to be done. */
  boolean mend(Change.Mend mend) {
    if (soundFrom != null) {
      return false;
    }
    Replacement copies = mend.manifests();
    if (mend.definition() != definitionCounter
        || !copies.appliesTo(requireNonNull(manifests), uploads.counter())
        || mend.sides().stream().anyMatch(side -> side.copies().deadline() < uploads.counter())) {
      throw new FirthException(ErrorCode.CONFLICT, "The table changed while it was being mended");
    }
    if (!copies.removed().isEmpty()) {
      addSnapshot(Summary.of(copies));
    }
    for (Change.Mend.Side side : mend.sides()) {
      mendSide(side, !copies.removed().isEmpty());
    }
    if (mend.complete()) {
      soundFrom = history.lastSequence();
    }
    return true;
  }

  /** Branches that were level with the main one stay so, and can still be published by a move. */
  private void mendSide(Change.Mend.Side side, boolean mainMended) {
    Metadata before = history.metadata();
    Optional<Snap> parent = Optional.ofNullable(new Ancestry(before).get(side.tip()));
    Snap tip =
        before
            .current()
            .filter(main -> mainMended && Objects.equals(main.parent(), side.tip()))
            .orElseGet(
                () ->
                    history
                        .nextWriter(definition)
                        .write(
                            parent,
                            side.manifests(),
                            Summary.of(side.copies()),
                            Map.of(),
                            Keys.MANIFEST_LIST)
                        .snap());
    history.replace(before, before.advanceSideBranches(tip), progress);
  }

  void commitOutside(Change.Outside outside, boolean importOpen, boolean renamed) {
    TableName name = definition.ref().name();
    if (outside.definition() != firstDefinitionCounter) {
      throw new FirthException(
          ErrorCode.CONFLICT, "Another commit to " + name + " came first. Try again");
    }
    OutsideCommit commit = new OutsideCommit(outside.request());
    if (revivedOldEntries && !commit.addedSnapshots().isEmpty()) {
      throw new FirthException(
          ErrorCode.CONFLICT, "An old version of " + name + " has just come back. Try again");
    }
    Metadata before = history.metadata();
    Metadata after =
        withLoad(commit.apply(name, uploads.root(), before, progress, nowMs), commit, outside);
    boolean rolledBack =
        !after.lineage().containsAll(before.current().stream().map(Snap::id).toList());
    if (rolledBack && outside.imports() != imported.count()) {
      // A commit that replaces the table requires nothing of the main branch.
      throw new FirthException(
          ErrorCode.CONFLICT, "An import into " + name + " came first. Try again");
    }
    MetadataSize.check(before, after, outside.memoryBytes());
    OldEntries old =
        new OldEntries(before, after, requireNonNullElse(soundFrom, before.sequence()));
    if (old.mayHaveMisled()) {
      // A staged write states no requirement, so only this shows that its branch has moved.
      if (after.branches().equals(before.branches())) {
        throw new FirthException(
            ErrorCode.CONFLICT,
            "The version that this was planned on is no longer a branch's latest. Try again");
      }
      throw new FirthException(
          ErrorCode.INVALID,
          "This takes rows from a version whose bounds, from an earlier release, may mislead. Commit the rollback or the new branch first, by itself");
    }
    for (Splice root : outside.roots()) {
      if (root.canFollow(before)) {
        after = root.apply(after, Set.of(), uploads.counter()).orElse(after);
      }
    }
    if (!Gap.rootsLost(before, after).isEmpty()) {
      throw new FirthException(
          ErrorCode.CONFLICT, "The history of " + name + " changed during the expiry. Try again");
    }
    List<Map<String, String>> positions =
        commit.removesSnapshots() ? positionsLost(before, after) : List.of();
    Definition next = after.definition(name);
    if (renamed && progress.buckets() == 0 && StreamRules.buckets(next.properties()) > 0) {
      // Logs and bucket records tell that their table was dropped by the name in its UUID.
      throw new FirthException(
          ErrorCode.INVALID,
          name + " has been renamed, and so cannot take streams. Create a new table for them");
    }
    if (byName || importOpen) {
      NameMappings.refuseReuse(definition, next.schema());
    }
    boolean doubles =
        progress.buckets() > 0
            && StreamRules.buckets(next.properties()) != progress.bucketRecords();
    if (doubles && progress.doubling()) {
      throw new FirthException(
          ErrorCode.CONFLICT, "The last doubling of " + name + " has not ended. Try again shortly");
    }
    latest = LatestRows.under(next, latest, uploads.counter() - 1);
    progress = doubles ? progress.beginDoubling() : progress;
    definition = next;
    definitionCounter = uploads.counter();
    if (progress.buckets() == 0) {
      progress =
          Progress.start(StreamRules.buckets(definition.properties()), progress.origin(), nowMs);
    }
    imported = imported.after(before, after);
    if (rolledBack) {
      erasures.replaceAll((_, mark) -> mark.fenced().withSeal(null));
    }
    if (!after.current().map(Snap::id).equals(before.current().map(Snap::id))) {
      countArrival();
    }
    breakCrossedSeals(after);
    if (old.mayReturn()) {
      mendAgain();
    }
    hold = commit.changesRows() ? hold.ended() : hold.with(TrinoHold.NONE);
    commit
        .addedSnapshots()
        .forEach(one -> hold = hold.with(hold.applications().after(one, outside.load())));
    history.replace(before, after, progress);
    carry(positions);
    manifests = null;
  }

  /** An overwrite knows of the versions that were made through its own load, and of no others. */
  private static Metadata withLoad(Metadata after, OutsideCommit commit, Change.Outside outside) {
    if (!(outside.load() instanceof String load)) {
      return after;
    }
    List<Long> added = commit.addedSnapshots().stream().map(Snapshot::snapshotId).toList();
    return after.withSnapshots(
        after.snapshots().stream()
            .map(one -> added.contains(one.id()) ? one.withSummary(Map.of(Snap.LOAD, load)) : one)
            .toList());
  }

  /**
   * What sinks would lose by an expiry, and then write their last batches again. A commit that also
   * moves the main branch leaves no known manifests to carry them on.
   */
  private List<Map<String, String>> positionsLost(Metadata before, Metadata after) {
    if (after.mainSequence() != before.mainSequence()) {
      return List.of();
    }
    Metadata staying =
        after.withSnapshots(
            after.snapshots().stream().filter(snap -> snap.expiredMs().isEmpty()).toList());
    List<Map<String, String>> lost =
        Writers.toCarry(before, staying, definition.properties(), nowMs);
    if (!lost.isEmpty() && manifests == null) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Another commit to " + definition.ref().name() + " came first. Try again");
    }
    return lost;
  }

  private void carry(List<Map<String, String>> positions) {
    positions.forEach(
        position ->
            addSnapshot(new Summary(DataOperations.REPLACE, List.of(), List.of(), 0, 0), position));
  }

  /** Tells whether they were taken. */
  boolean setLatest(Change.Latest change) {
    boolean taken = change.rows().follows(latest) && uploads.counter() <= change.deadline();
    latest = taken ? change.rows() : latest;
    return taken;
  }

  private void countArrival() {
    erasures.replaceAll((_, mark) -> mark.withArrival());
  }

  /** A write that was staged before a seal, and published after it, has not been searched. */
  private void breakCrossedSeals(Metadata after) {
    erasures.replaceAll(
        (_, mark) ->
            mark.sealed() instanceof Long sealed && HistoryCut.publishedAcross(after, sealed)
                ? mark.withSeal(null)
                : mark);
  }

  /** Entries of an earlier release come into use. The new counter voids any look under way. */
  private void mendAgain() {
    revivedOldEntries = true;
    soundFrom = null;
    definitionCounter = uploads.counter();
  }

  /** Expires what is due, and tells whether anything was. */
  boolean expire() {
    return history.expire(definition, progress);
  }

  /** Tells whether the splice still applied. */
  boolean thin(Splice splice) {
    return history.thin(splice, definition, progress);
  }

  /**
   * The table for the next head.
   *
   * @param publish whether to write a new version's metadata file now, not when it is first loaded
   */
  Head.Table finish(boolean publish, List<Peer> committers) {
    return new Head.Table(
        uuid(),
        reserved,
        byName,
        soundFrom,
        definitionCounter,
        progress,
        history.finish(definition, progress, publish),
        imported,
        hold,
        new TreeMap<>(erasures),
        latest,
        committers.isEmpty() ? null : committers.getFirst(),
        committers.stream().skip(1).toList());
  }

  private void append(List<Entries> files, List<Manifest> written, Merger.Merges merges) {
    long snapshotId = written.isEmpty() ? uploads.snapshotId() : written.getFirst().snapshotId();
    List<Manifest> current = requireNonNull(manifests);
    List<Manifest> added = new ArrayList<>();
    List<String> removed = new ArrayList<>();
    Replacement ready = merges.ready();
    if (ready != null && ready.appliesTo(current, uploads.counter())) {
      added.addAll(ready.added());
      removed.addAll(ready.removed());
    }
    List<List<Entries>> runs = Entries.split(files.stream().filter(one -> !one.inStore()).toList());
    for (List<Entries> entries : runs) {
      int specId = entries.getFirst().specId();
      ManifestBuilder builder = new ManifestBuilder(definition.spec(specId), snapshotId);
      List<Manifest> left = current.stream().filter(m -> !removed.contains(m.uri())).toList();
      // Spark's streams miss new files in a manifest that is listed after one with old files.
      List<String> absorbed = runs.size() == 1 ? merges.absorb(left, specId, builder) : List.of();
      entries.forEach(builder::add);
      String key = uploads.name(uuid(), Keys.MANIFEST);
      ManifestBuilder.Built built = builder.build(uploads.root() + key);
      uploads.add(key, built.file());
      added.addFirst(built.manifest());
      removed.addAll(absorbed);
      if (absorbed.isEmpty()) {
        appended.put(built.manifest().uri(), entries);
      }
    }
    added.addAll(0, written);
    long bytes = files.stream().mapToLong(Entries::bytes).sum();
    addSnapshot(new Summary(DataOperations.APPEND, added, removed, bytes, 0));
  }

  private void addSnapshot(Summary change) {
    addSnapshot(change, Map.of());
  }

  private void addSnapshot(Summary change, Map<String, String> properties) {
    addSnapshot(change, properties, Keys.MANIFEST_LIST);
  }

  private void addSnapshot(Summary change, Map<String, String> properties, String listKind) {
    Map<String, String> more = new TreeMap<>(properties);
    more.putAll(progress.summary());
    Optional<Snap> parent = history.current();
    SnapshotWriter.Written written =
        history
            .nextWriter(definition)
            .write(parent, requireNonNull(manifests), change, more, listKind);
    history.add(written.snap());
    manifests = written.manifests();
  }
}
