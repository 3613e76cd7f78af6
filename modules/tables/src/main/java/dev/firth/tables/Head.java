package dev.firth.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.ImportTables.Imported;
import dev.firth.tables.ImportTables.Mark;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.iceberg.Snap;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one object whose swap changes a table. It belongs to a name, outlives the tables that have
 * that name, and is never deleted.
 *
 * @param counter rises with every swap
 * @param generation how many tables have had this name
 * @param table null while the name is free
 * @param dropped the last table to have been dropped, while the name is free
 * @param purges the dropped tables whose files are yet to be deleted, by the ID of each purge
 * @param cleared how many import marks have been removed
 * @param view Iceberg's metadata of the view that has the name, if one has
 * @param departure a rename from this name that has begun. Only {@code Heads} ever sees one.
 * @param arrivals the IDs of the renames to this name whose sources may not know that they are made
 */
public record Head(
    int format,
    long counter,
    String nonce,
    long generation,
    @Nullable Table table,
    @Nullable Dropped dropped,
    Map<String, UUID> purges,
    Map<String, Mark> imports,
    long cleared,
    Applied applied,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewJson view,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Departure departure,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> arrivals) {
  /** A head of a lower format is migrated when it is read. */
  public static final int FORMAT = 6;

  /** What a name that was never used stands for. */
  public static final Head ABSENT =
      new Head(
          FORMAT,
          0,
          "",
          0,
          null,
          null,
          Map.of(),
          Map.of(),
          0,
          new Applied(0, List.of(), Map.of()),
          null,
          null,
          List.of());

  public Head {
    if (format < 1 || format > FORMAT) {
      throw new IllegalArgumentException("This Firth cannot read a head of format " + format);
    }
    purges = Objects.requireNonNullElse(purges, Map.of());
    arrivals = Objects.requireNonNullElse(arrivals, List.of());
  }

  /**
   * A table.
   *
   * @param reserved whether it waits for its import, unseen by readers
   * @param byName whether it has taken an import of files without field IDs
   * @param soundFrom the table's last number when its current version was found to have no bounds
   *     that mislead engines; null until a table of an earlier release has been looked through
   * @param definition the counter of the last head that may have changed schemas or properties, or
   *     brought in entries of an earlier release
   * @param imported what imports have done to it
   * @param hold keeps compaction and retention waiting for an engine
   * @param erasures those under way, by ID
   * @param latest null unless it keeps each key's latest row
   * @param committer the node that swaps this head; null until the table's first change
   * @param standIns the next committers, in order
   */
  public record Table(
      UUID uuid,
      boolean reserved,
      boolean byName,
      @Nullable Long soundFrom,
      long definition,
      Progress progress,
      History history,
      Imported imported,
      RewriteHold hold,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, ErasureMark> erasures,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LatestRows latest,
      @Nullable Peer committer,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Peer> standIns) {
    public Table {
      hold = Objects.requireNonNullElse(hold, RewriteHold.NONE);
      erasures = Objects.requireNonNullElse(erasures, Map.of());
      imported = Objects.requireNonNullElse(imported, Imported.NONE);
      standIns = Objects.requireNonNullElse(standIns, List.of());
    }

    public Table with(History newHistory) {
      return new Table(
          uuid,
          reserved,
          byName,
          soundFrom,
          definition,
          progress,
          newHistory,
          imported,
          hold,
          erasures,
          latest,
          committer,
          standIns);
    }

    /** This table, which takes no streams, in the head of another name that has this counter. */
    public Table renamed(long counter, long origin) {
      return new Table(
          uuid,
          false,
          byName,
          soundFrom,
          counter,
          Progress.start(0, origin, 0),
          history,
          imported,
          hold,
          erasures,
          null,
          null,
          List.of());
    }
  }

  /**
   * A table's versions: those of a metadata file, and Firth's own snapshots since.
   *
   * @param checkpoint the key of that file
   * @param manifestList the URI of the current snapshot's
   * @param metadata the key of a file that holds the checkpoint with the tail
   * @param published whether that file is known to exist. If not, whoever names it writes it first.
   */
  public record History(
      String checkpoint,
      List<Snap> tail,
      @Nullable String manifestList,
      String metadata,
      boolean published) {}

  /**
   * What is needed to close a dropped table's buckets.
   *
   * @param nextOrigin see {@link Progress#nextOrigin}
   * @param renamed whether the table only left for another name
   */
  public record Dropped(
      UUID uuid,
      int buckets,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long nextOrigin,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean renamed) {}

  /**
   * A table or a view on its way to another name.
   *
   * @param id names this try of the rename
   * @param request goes among the {@link Applied} changes if the rename is made
   * @param counter that of the other name's head when it was checked. Only the next may take it in.
   */
  public record Departure(
      String id,
      String request,
      TableName to,
      long counter,
      @Nullable Table table,
      @Nullable ViewJson view) {}

  /**
   * How many changes that must not be repeated have been made, and the IDs of the latest.
   *
   * @param requests see {@link RequestIds}
   */
  public record Applied(long count, List<String> latest, Map<String, Long> requests) {
    private static final int REMEMBERED = 32;

    public Applied {
      requests = Objects.requireNonNullElse(requests, Map.of());
    }

    public boolean has(String id) {
      return latest.contains(id) || requests.containsKey(id);
    }

    public Applied with(String id, long nowMs) {
      Stream<String> kept = latest.stream().skip(latest.size() < REMEMBERED ? 0 : 1);
      Map<String, Long> recent = RequestIds.recent(requests, nowMs);
      if (id.endsWith(RequestIds.SUFFIX)) {
        recent.put(id, nowMs);
      }
      return new Applied(count + 1, Stream.concat(kept, Stream.of(id)).toList(), recent);
    }

    public Applied withoutOldRequests(long nowMs) {
      return new Applied(count, latest, RequestIds.recent(requests, nowMs));
    }

    /** Whether every change since the count was {@code since} is still remembered. */
    public boolean reaches(long since) {
      return count - since <= latest.size();
    }
  }

  /** The table that clients find under this name. One that is being dropped has left already. */
  public Optional<Table> listed() {
    return visible().filter(t -> !t.progress().dropping());
  }

  /** The table that has versions under this name, and takes flushes. */
  public Optional<Table> visible() {
    return Optional.ofNullable(table).filter(t -> !t.reserved());
  }

  /** The visible table, if it is this very one. */
  public Optional<Table> visible(UUID uuid) {
    return visible().filter(t -> t.uuid().equals(uuid));
  }

  /** The tables of this name whose files a collector may delete. */
  public Stream<UUID> deletesIn() {
    return Stream.concat(Stream.ofNullable(table).map(Table::uuid), purges.values().stream());
  }

  /** The committer of the table that readers see. */
  public @Nullable Peer committer() {
    return visible().map(Table::committer).orElse(null);
  }

  /** The committer and its stand-ins, in order. */
  public List<Peer> committers() {
    return visible().stream()
        .flatMap(t -> Stream.concat(Stream.ofNullable(t.committer()), t.standIns().stream()))
        .toList();
  }

  /** Whether a node is the first to swap this head. One that shows no table is open to all. */
  public boolean openTo(Peer node) {
    return visible().isEmpty() || node.equals(committer());
  }

  /** A much smaller head, which still tells the table's offsets, definition and committer. */
  public Head withoutSnapshots() {
    if (table == null) {
      return this;
    }
    History all = table.history();
    History none =
        new History(
            all.checkpoint(), List.of(), all.manifestList(), all.metadata(), all.published());
    Table bare = table.with(none);
    return new Head(
        format,
        counter,
        nonce,
        generation,
        bare,
        dropped,
        purges,
        imports,
        cleared,
        applied,
        view,
        departure,
        arrivals);
  }
}
