package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.store.Swap;
import dev.firth.tables.ImportTables.Target;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Keys;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The aliases of files that were sent to a table as streaming writes. Each has a note, which is an
 * object of its own, outside the table's record. Those that are being added are in {@link Latest}.
 */
record SentFiles(Storage storage, UUID table) {
  static final int MOST_AT_ONCE = 1_000;
  private static final int REQUESTS_AT_ONCE = 128;

  /**
   * The one object by whose swaps {@link Claims} are decided.
   *
   * @param imports those that have begun to commit, and may still be open
   * @param notes the names of those of the last claims, until their objects are known to be stored
   */
  record Latest(int format, String nonce, List<String> imports, List<String> notes)
      implements Versioned {}

  /** The ETag is null if there is no such object yet. */
  record Seen(Latest latest, @Nullable String etag) {}

  static SentFiles of(Storage storage, Target head) {
    Definition table = requireNonNull(LoadedFiles.requireTable(head).table());
    return new SentFiles(storage, table.ref().uuid());
  }

  CompletableFuture<Seen> latest() {
    Seen none = new Seen(new Latest(Versioned.FORMAT, "", List.of(), List.of()), null);
    return storage
        .get(latestKey())
        .thenApply(
            found ->
                found
                    .map(
                        blob ->
                            new Seen(Versioned.parse(latestKey(), blob, Latest.class), blob.etag()))
                    .orElse(none))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  /** Empty unless the swap is known to have won. */
  CompletableFuture<Optional<Seen>> swap(
      Seen from, String nonce, List<String> imports, List<String> notes) {
    Latest next = new Latest(Versioned.FORMAT, nonce, imports, notes);
    return storage
        .swap(latestKey(), from.etag(), Json.write(next))
        .thenApply(
            swap ->
                swap instanceof Swap.Won(Blob written)
                    ? Optional.of(new Seen(next, written.etag()))
                    : Optional.empty());
  }

  CompletableFuture<Void> add(List<String> aliases) {
    return put(aliases.stream().map(SentFiles::note).toList());
  }

  CompletableFuture<Void> put(List<String> notes) {
    byte[] body = Json.write(Map.of("format", Versioned.FORMAT));
    return Batched.each(notes, REQUESTS_AT_ONCE, note -> storage.put(folder() + note, body));
  }

  /** Those of the aliases that have been added. It looks in the order in which a note moves. */
  CompletableFuture<List<String>> find(List<String> aliases) {
    return latest()
        .thenApply(seen -> Set.copyOf(seen.latest().notes()))
        .thenCompose(
            recent ->
                findStored(aliases)
                    .thenApply(Set::copyOf)
                    .thenApply(
                        stored ->
                            aliases.stream()
                                .filter(
                                    one ->
                                        stored.contains(one)
                                            || (!recent.isEmpty() && recent.contains(note(one))))
                                .toList()));
  }

  private CompletableFuture<List<String>> findStored(List<String> aliases) {
    return storage
        .listPage(folder(), "")
        .thenCompose(
            page -> {
              if (page.isEmpty()) {
                return completedFuture(List.of());
              } else if (page.size() < Store.PAGE) {
                Set<String> keys = page.stream().map(Listed::key).collect(Collectors.toSet());
                return completedFuture(
                    aliases.stream().filter(alias -> keys.contains(key(alias))).toList());
              }
              return Batched.flatMap(
                  aliases,
                  REQUESTS_AT_ONCE,
                  alias ->
                      storage
                          .get(key(alias))
                          .thenApply(found -> found.map(_ -> alias).stream().toList()));
            });
  }

  private String folder() {
    return Keys.records(table) + "_sent/";
  }

  private String latestKey() {
    return Keys.records(table) + "_claims";
  }

  private String key(String alias) {
    return folder() + note(alias);
  }

  /** The name of an alias's note. */
  static String note(String alias) {
    return UUID.nameUUIDFromBytes(alias.getBytes(UTF_8)).toString();
  }
}
