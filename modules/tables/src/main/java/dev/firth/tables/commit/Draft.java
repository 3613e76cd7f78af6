package dev.firth.tables.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Json;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.Peer;
import dev.firth.tables.RequestIds;
import dev.firth.tables.head.Purge;
import dev.firth.tables.iceberg.Contents;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestLayout;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The next head, while a batch of changes is applied to it in memory and off the loop. A change
 * that is refused throws a {@link FirthException} and leaves the draft as it was.
 */
final class Draft {
  /** Before a change's ID among those applied, says that it must never be made. */
  private static final String WITHDRAWN = "not-";

  private final TableName name;
  private final Uploads uploads;
  private final long nowMs;
  private final Map<String, UUID> purges;
  private final Map<String, Mark> imports;
  private final Head last;
  private @Nullable TableDraft table;
  private Head.@Nullable Dropped dropped;
  private Head.Applied applied;
  private long generation;
  private long cleared;
  private boolean fenced;
  private boolean changed;

  /** The next head, and as much as is known of what it points at. */
  record Next(
      Head head,
      byte[] bytes,
      Map<String, byte[]> uploads,
      @Nullable Definition definition,
      @Nullable Metadata newCheckpoint,
      @Nullable List<Manifest> manifests,
      Map<String, List<Entries>> appended) {}

  /** Without contents, a head's table is left out, and must be {@link #dropUnread dropped}. */
  Draft(TableName name, Head head, @Nullable Contents contents, Uploads uploads, long nowMs) {
    this.name = name;
    this.uploads = uploads;
    this.nowMs = nowMs;
    Head.Table stored = head.table();
    table =
        stored == null || contents == null
            ? null
            : new TableDraft(uploads, nowMs, stored, contents);
    purges = new TreeMap<>(head.purges());
    imports = new TreeMap<>(head.imports());
    last = head;
    dropped = head.dropped();
    applied = head.applied().withoutOldRequests(nowMs);
    generation = head.generation();
    cleared = head.cleared();
  }

  void apply(Change change) {
    changed |=
        switch (change) {
          case Change.Flushes _ -> false;
          case Change.Create create -> create(create, false);
          case Change.Drop drop ->
              (drop.purge() ? find(drop.table()) : listed(drop.table()))
                  .map(found -> once(drop.once(), () -> beginDrop(found, drop.purge())))
                  .orElse(false);
          case Change.Withdraw withdraw -> withdraw(withdraw.once());
          case Change.Purged purged -> purges.remove(purged.id()) != null;
          case Change.Outside outside -> once(outside.once(), () -> commitOutside(outside));
          case Change.Rewrite rewrite ->
              once(rewrite.once(), () -> require(rewrite.table()).rewrite(rewrite));
          case Change.Rebased rebased ->
              once(rebased.once(), () -> require(rebased.table()).commitRebased(rebased));
          case Change.RecordScan scan ->
              listed(scan.table()).map(t -> t.recordScan(scan)).orElse(false);
          case Change.RecordSign sign ->
              listed(sign.table()).map(t -> t.recordSign(sign)).orElse(false);
          case Change.Hold hold -> listed(hold.table()).map(t -> t.hold(hold)).orElse(false);
          case Change.Mend mend -> find(mend.table()).map(t -> t.mend(mend)).orElse(false);
          case Change.Fence fence -> fence(fence.table());
          case Change.Doubled doubled ->
              find(doubled.table()).map(t -> finishDoubling(t, doubled.buckets())).orElse(false);
          case Change.Expire expire -> find(expire.table()).map(TableDraft::expire).orElse(false);
          case Change.Thin thin -> find(thin.table()).map(t -> t.thin(thin.splice())).orElse(false);
          case Change.Latest latest ->
              find(latest.table()).map(t -> t.setLatest(latest)).orElse(false);
          case Change.MarkErasure mark -> require(mark.table()).markErasure(mark);
          case Change.FenceErasures fence -> require(fence.table()).fenceErasures();
          case Change.SealErasure seal -> require(seal.table()).sealErasure(seal);
          case Change.EraseHistory erase -> {
            require(erase.table()).eraseHistory(erase);
            yield fence(erase.table());
          }
          case Change.OpenImport open -> openImport(open);
          case Change.CommitImport commit ->
              isOpen(commit.id()) && once(commit.once(), () -> commitImport(commit));
          case Change.AbortImport abort -> abortImport(abort.id());
          case Change.ClearImport clear -> clearImport(clear.id());
        };
  }

  /** Adds the cut, as one version, and gives the next head if anything has changed. */
  Optional<Next> finish(
      @Nullable Cut cut,
      List<Manifest> written,
      Merger.Merges merges,
      boolean publish,
      List<Peer> committers) {
    if (cut != null) {
      changed |=
          find(cut.table()).map(found -> found.addFlushes(cut, written, merges)).orElse(false);
    }
    return changed ? Optional.of(next(publish, committers)) : Optional.empty();
  }

  /** The next head, without a table whose files cannot be read. */
  Next dropUnread(Head.Table stored, boolean purge, String changeId) {
    drop(new TableRef(stored.uuid(), name), stored.progress(), false, purge);
    applied = applied.with(changeId, nowMs);
    return next(false, List.of());
  }

  private Next next(boolean publish, List<Peer> committers) {
    Head head =
        new Head(
            Head.FORMAT,
            uploads.counter() + (fenced ? Keys.LEASE : 0),
            uploads.nonce(),
            generation,
            table == null ? null : table.finish(publish, committers),
            dropped,
            purges,
            imports,
            cleared,
            applied,
            last.view(),
            null,
            last.arrivals());
    byte[] bytes = Json.write(head);
    return table == null
        ? new Next(head, bytes, uploads.objects(), null, null, null, Map.of())
        : new Next(
            head,
            bytes,
            uploads.objects(),
            table.definition(),
            table.newCheckpoint(),
            table.manifests(),
            table.appended());
  }

  private Optional<TableDraft> find(UUID uuid) {
    return Optional.ofNullable(table).filter(t -> !t.reserved() && t.uuid().equals(uuid));
  }

  private Optional<TableDraft> listed(UUID uuid) {
    return find(uuid).filter(t -> !t.progress().dropping());
  }

  private boolean fence(UUID uuid) {
    fenced |= find(uuid).isPresent();
    return fenced;
  }

  private TableDraft require(UUID uuid) {
    return listed(uuid).orElseThrow(this::noSuchTable);
  }

  private boolean once(Change.Once once, Runnable change) {
    requireNotWithdrawn(once.id());
    if (once.isMadeIn(applied)) {
      return false;
    }
    change.run();
    applied = applied.with(once.id(), nowMs);
    return true;
  }

  private void requireNotWithdrawn(String id) {
    if (applied.has(WITHDRAWN + id)) {
      throw new FirthException(ErrorCode.CONFLICT, "The commit has already been refused");
    }
  }

  private boolean withdraw(Change.Once once) {
    if (applied.has(WITHDRAWN + once.id()) || once.isMadeIn(applied)) {
      return false;
    }
    applied = applied.with(WITHDRAWN + once.id(), nowMs);
    return true;
  }

  private void commitOutside(Change.Outside outside) {
    UUID uuid = outside.table();
    boolean renamed =
        !uuid.equals(TableRules.uuid(name, generation - 1, uuid.getMostSignificantBits()));
    require(uuid).commitOutside(outside, anyOpen(), renamed);
  }

  private boolean create(Change.Create create, boolean reserved) {
    Metadata metadata = Metadata.parse(create.metadata().getBytes(UTF_8));
    if (table != null && table.uuid().equals(metadata.uuid())) {
      return false;
    }
    if (create.requestId() instanceof String id) {
      requireNotWithdrawn(id);
      if (applied.has(id)) {
        return false;
      }
    }
    if (last.view() != null) {
      throw Refusals.takenByView(name);
    }
    if (table != null || generation != create.generation()) {
      throw Refusals.taken(name, table != null && table.reserved());
    }
    long origin = dropped == null ? Progress.originAfter(generation) : dropped.nextOrigin();
    table = new TableDraft(uploads, nowMs, name, metadata, reserved, origin);
    dropped = null;
    generation++;
    if (create.requestId() != null) {
      applied =
          applied
              .with(create.requestId(), nowMs)
              .with(RequestIds.ofCreation(metadata.uuid(), create.requestId()), nowMs);
    }
    return true;
  }

  /** Files that stay must hold every acknowledged row, and a doubling commits those. */
  private void beginDrop(TableDraft found, boolean purge) {
    if (purge) {
      requirePurgeable(found.definition());
      drop(true);
      return;
    }
    requireNoErasure(name, found.erasures());
    if (found.progress().buckets() > 0) {
      found.beginDropping();
      abortImports();
    } else {
      dropKeepingFiles(found);
    }
  }

  private boolean finishDoubling(TableDraft found, int buckets) {
    boolean due = found.finishDoubling(buckets);
    return (due && found.progress().dropping()) ? dropKeepingFiles(found) : due;
  }

  private boolean dropKeepingFiles(TableDraft found) {
    found.writeLastMetadata();
    return drop(false);
  }

  /** A drop ends the table's erasures, so without a purge their rows would stay for good. */
  static void requireNoErasure(TableName name, Set<String> erasures) {
    if (!erasures.isEmpty()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "%s has the erasures %s under way, whose rows a drop would leave on the store. Drop it with a purge, wait for them, or cancel them"
              .formatted(name, erasures));
    }
  }

  static void requirePurgeable(Definition table) {
    if (!table.collectsGarbage()) {
      throw new FirthException(
          ErrorCode.INVALID,
          table.ref().name()
              + " cannot be purged while gc.enabled is false. Set it, or drop without a purge");
    }
  }

  private boolean drop(boolean purge) {
    TableDraft gone = requireNonNull(table);
    return drop(gone.definition().ref(), gone.progress(), gone.reserved(), purge);
  }

  private boolean drop(TableRef gone, Progress progress, boolean reserved, boolean purge) {
    if (purge) {
      String id = uploads.nonce();
      purges.put(id, gone.uuid());
      uploads.add(Keys.PURGES + id, Json.write(Purge.of(gone, uploads.counter(), id)));
    }
    abortImports();
    dropped =
        reserved
            ? new Head.Dropped(gone.uuid(), 0, progress.origin(), false)
            : new Head.Dropped(gone.uuid(), progress.bucketRecords(), progress.nextOrigin(), false);
    table = null;
    return true;
  }

  private void abortImports() {
    imports.replaceAll(
        (_, mark) -> mark.state() == State.OPEN ? new Mark(State.ABORTED, mark.table(), 0) : mark);
  }

  private boolean openImport(Change.OpenImport open) {
    if (imports.containsKey(open.id()) || cleared != open.cleared()) {
      return false;
    }
    if (imports.size() >= ImportTables.MAX_MARKS) {
      throw new FirthException(
          ErrorCode.OVERLOADED, name + " already has " + imports.size() + " imports under way");
    }
    if (open.create() != null) {
      create(open.create(), true);
    } else if (table == null || listed(table.uuid()).isEmpty()) {
      throw noSuchTable();
    }
    imports.put(open.id(), new Mark(State.OPEN, requireNonNull(table).uuid(), 0));
    return true;
  }

  private void commitImport(Change.CommitImport commit) {
    TableDraft target = requireNonNull(table);
    for (ManifestLayout layout : commit.layouts()) {
      ImportRules.requireFit(commit.id(), layout.spec(), target.definition());
    }
    if (!target.reserved()) {
      ImportRules.requireAdmitted(
          commit.id(),
          commit.terms().into(),
          target.definition(),
          target.imported(),
          requireNonNull(target.manifests()));
    }
    long version = target.addImport(commit);
    long replaced = commit.removal() == null ? 0 : commit.removal().rows();
    imports.put(
        commit.id(),
        new Mark(State.COMMITTED, target.uuid(), version, replaced, Mark.digestOf(commit.parts())));
  }

  private boolean abortImport(String id) {
    if (!isOpen(id)) {
      return false;
    }
    TableDraft target = requireNonNull(table);
    imports.put(id, new Mark(State.ABORTED, target.uuid(), 0));
    return !target.reserved() || drop(true);
  }

  private boolean clearImport(String id) {
    if (isOpen(id) || imports.remove(id) == null) {
      return false;
    }
    cleared++;
    return true;
  }

  private boolean anyOpen() {
    return imports.keySet().stream().anyMatch(this::isOpen);
  }

  private boolean isOpen(String id) {
    Mark mark = imports.get(id);
    return mark != null && mark.state() == State.OPEN;
  }

  private FirthException noSuchTable() {
    return Refusals.noSuchTable(name);
  }
}
