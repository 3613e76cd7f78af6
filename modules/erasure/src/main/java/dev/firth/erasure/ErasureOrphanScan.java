package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.compaction.ObstacleException;
import dev.firth.compaction.Orphans;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One search of a table's folder for objects that no version reaches and that may still hold an
 * erasure's rows, or bounds from them. It deletes nothing itself: what the collector would not find
 * soon is handed to it, and goes after the grace period.
 */
final class ErasureOrphanScan {
  /** So many keys are checked against the manifests at once. */
  private static final int KEYS_AT_ONCE = 100_000;

  private static final int FILES_AT_ONCE = 32;

  /** How Iceberg's libraries name a commit's manifest list and manifests. */
  private static final Pattern COMMITS_AVRO =
      Pattern.compile(".*/(snap-[^/]*|optimized-m-[^/]*|[^/]*-m[0-9]+)\\.avro");

  private final ErasureTools tools;
  private final Storage storage;
  private final Definition table;
  private final List<Long> committed;
  private final Erasure erasure;
  private final Erasure.Expired expired;
  private final ErasedRows rows;
  private final Set<String> discarded;
  private final Set<String> datedAhead;
  private final List<String> found = new ArrayList<>();
  private final Set<String> unreadable = new HashSet<>();

  /** Copies for followers that lack the rows. Another erasure may be about to commit them. */
  private final Set<String> harmlessCopies = new HashSet<>();

  /** {@code discarded} has the keys that earlier searches have handed over, and is added to. */
  ErasureOrphanScan(
      ErasureTools tools,
      Version version,
      Erasure erasure,
      ErasedRows rows,
      Set<String> discarded,
      Set<String> datedAhead) {
    this.tools = tools;
    this.storage = tools.context().storage();
    this.table = version.table();
    this.committed = version.committed();
    this.erasure = erasure;
    this.expired = requireNonNull(erasure.stage().expired());
    this.rows = rows;
    this.discarded = discarded;
    this.datedAhead = datedAhead;
  }

  /** Answers with what is left, or with nothing if the folder is free of the rows. */
  CompletableFuture<Optional<Erasure.Report>> search() {
    // Expired versions' files go with their manifests, so they need not be read.
    return Batched.each(
            metaFolders(),
            1,
            folder -> search(folder, "", new ArrayList<>(), this::isEarlierMetadata))
        .thenCompose(
            _ ->
                found.isEmpty()
                    ? search(table.prefix(), "", new ArrayList<>(), this::isEarlierFile)
                        .thenCompose(_ -> discard())
                    : endLeases().thenApply(_ -> List.<String>of()))
        .thenApply(
            obstacles ->
                found.isEmpty()
                    ? Optional.empty()
                    : Optional.of(
                        obstacles.isEmpty()
                            ? Erasure.Report.of(
                                "Waiting for the grace period, after which the old files are deleted")
                            : Erasure.Report.blocked(obstacles)));
  }

  /** The keys of the collector's notes that name a file in a folder such as {@code robot=17}. */
  CompletableFuture<List<String>> notesWithValues() {
    return Batched.flatMap(metaFolders(), 1, storage::list)
        .thenCompose(
            listed ->
                Batched.flatMap(
                    listed.stream()
                        .map(Listed::key)
                        .filter(key -> key.endsWith(Keys.TRASH) || key.endsWith(Keys.RELEASED))
                        .toList(),
                    1,
                    key ->
                        storage
                            .get(key)
                            .thenApply(
                                note ->
                                    note
                                        .filter(
                                            blob -> new String(blob.bytes(), UTF_8).contains("="))
                                        .map(_ -> key)
                                        .stream()
                                        .toList())));
  }

  /** The collector spares metadata until the head has passed its deadline. A discard does that. */
  private CompletableFuture<Void> endLeases() {
    List<String> leased =
        found.stream()
            .filter(key -> Keys.deadline(key) > expired.counter() && !discarded.contains(key))
            .toList();
    return leased.isEmpty()
        ? Futures.done()
        : tools
            .context()
            .files()
            .discard(table.ref(), leased)
            .thenRun(() -> discarded.addAll(leased));
  }

  /** Work that began before the expiry may have ended after it, and is known by its deadline. */
  private boolean isEarlierMetadata(Listed object) {
    if (StoredEntries.isOne(object.key())) {
      // The others are of rows that came after the erasure began.
      return mayPrecedeExpiry(object) && StoredEntries.areSpent(object.key(), committed);
    }
    return Keys.isMeta(object.key())
        && (Keys.deadline(object.key()) <= expired.counter() || mayPrecedeExpiry(object));
  }

  /** Nodes' files say by their offsets whether they are earlier. Firth's records hold no rows. */
  private boolean isEarlierFile(Listed object) {
    String key = object.key();
    boolean ownRecord =
        key.startsWith(table.prefix() + "_")
            ? !isFollowed(key)
                && !(isImported(key) && !key.endsWith(".json") && !key.endsWith(".claim"))
            : metaFolders().stream().anyMatch(key::startsWith)
                || key.equals(Orphans.key(table))
                || key.equals(Keys.announcedRevision(table.ref().uuid()));
    return object.size() > 0
        && !ownRecord
        && (isNodes(key) || isFollowed(key) || mayPrecedeExpiry(object));
  }

  private boolean mayPrecedeExpiry(Listed object) {
    return object.modifiedMs() <= expired.storeMs() || datedAhead.contains(object.key());
  }

  private List<String> metaFolders() {
    return Keys.metaFolders(table.ref().uuid());
  }

  private boolean isNodes(String key) {
    return DataKey.parse(table.dataPrefix(), key).isPresent();
  }

  /** A node that tests the store puts zeros under the name of a data file. */
  private boolean isTrial(Listed unreadableFile) {
    return isNodes(unreadableFile.key()) && unreadableFile.size() == Storage.TRIAL_BYTES;
  }

  private boolean isFollowed(String key) {
    return key.startsWith(Keys.followed(table.ref().uuid())) && key.endsWith(".parquet");
  }

  private boolean isImported(String key) {
    return key.startsWith(table.prefix() + "_import");
  }

  /**
   * An engine writes these for one try of a commit. Other manifests may be all that a stopped sink
   * has of the rows that it has yet to commit.
   */
  private boolean isOfAFailedCommit(String key) {
    return key.startsWith(table.prefix() + "metadata/")
        && (!key.endsWith(".avro") || COMMITS_AVRO.matcher(key).matches());
  }

  private CompletableFuture<Void> search(
      String prefix, String after, List<Listed> listed, Predicate<Listed> wanted) {
    return storage
        .listPage(prefix, after)
        .thenCompose(
            page -> {
              page.stream().filter(wanted).forEach(listed::add);
              if (page.size() < Store.PAGE) {
                return inspect(listed);
              }
              return (listed.size() < KEYS_AT_ONCE
                      ? Futures.done()
                      : inspect(listed).thenRun(listed::clear))
                  .thenCompose(_ -> search(prefix, page.getLast().key(), listed, wanted));
            });
  }

  private CompletableFuture<Void> inspect(List<Listed> listed) {
    Map<String, Listed> byUri =
        listed.stream()
            .collect(Collectors.toMap(object -> storage.uri(object.key()), object -> object));
    return tools
        .history()
        .unreached(table.ref(), byUri.keySet())
        .thenCompose(
            uris ->
                Batched.flatMap(
                    uris, FILES_AT_ONCE, uri -> keyIfSuspect(requireNonNull(byUri.get(uri)))))
        .thenAccept(found::addAll);
  }

  /** What cannot be read as Parquet, such as a manifest, is taken to hold the rows. */
  private CompletableFuture<List<String>> keyIfSuspect(Listed object) {
    List<String> key = List.of(object.key());
    return Keys.isMeta(object.key())
        ? completedFuture(key)
        : tools
            .eraser()
            .holdsAny(object, rows)
            .thenApply(
                holds -> {
                  if (!holds && isFollowed(object.key())) {
                    harmlessCopies.addAll(key);
                  }
                  return holds ? key : List.<String>of();
                })
            .exceptionallyCompose( // It may only have been deleted since it was listed.
                Futures.catching(
                    ObstacleException.class,
                    _ ->
                        storage
                            .listPage(object.key(), "")
                            .thenApply(
                                page -> {
                                  unreadable.addAll(key);
                                  return page.isEmpty() || isTrial(object) ? List.of() : key;
                                })));
  }

  /**
   * Hands over what nobody can commit any more, and answers with the obstacles among the rest.
   *
   * <p>A flush that has erased rows lies below the head's offsets, a compaction that has them has
   * lost its inputs, and other erasures are fenced. An import's files wait until none is open. The
   * catalog reads an engine's manifests before it commits them, but not its data files.
   */
  private CompletableFuture<List<String>> discard() {
    return tools
        .context()
        .files()
        .current(table.ref().name())
        .thenCompose(
            version -> {
              if (version.orElseThrow().erasures().size() == 1) {
                found.addAll(harmlessCopies);
              }
              List<String> fresh = found.stream().filter(key -> !discarded.contains(key)).toList();
              List<String> imports = version.orElseThrow().openImports();
              List<String> keys = new ArrayList<>();
              List<String> obstacles = new ArrayList<>();
              if (fresh.stream().anyMatch(this::isImported)) {
                obstacles.addAll(Erasure.Report.openImports(imports));
              }
              for (String key : fresh) {
                if (isImported(key)
                    ? imports.isEmpty()
                    : (isNodes(key) && !unreadable.contains(key))
                        || isFollowed(key)
                        || isOfAFailedCommit(key)
                        || erasure.force()) {
                  keys.add(key);
                } else if (!isImported(key)) {
                  obstacles.add(
                      storage.uri(key)
                          + " may have such rows, and is in no version. Unless an engine is about to commit it, delete it or use force");
                }
              }
              return (keys.isEmpty()
                      ? Futures.done()
                      : tools
                          .history()
                          .fence(table.ref())
                          .thenCompose(_ -> tools.context().files().discard(table.ref(), keys)))
                  .thenRun(() -> discarded.addAll(keys))
                  .thenApply(_ -> obstacles);
            });
  }
}
