package dev.firth.tables.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.store.StoredRecord;
import dev.firth.tables.commit.Context;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Stores each {@link Lease} as an object of its own, so that polls never compete with commits for
 * the table's head. A lost or corrupt lease can make its consumer fail, but never miss a row.
 */
public final class Leases {
  /** Every leased version makes the table's metadata larger, so both kinds of lease are limited. */
  private static final int MAX_NAMED = 64;

  /** So that no one reader can use them up. */
  private static final int MAX_PER_OWNER = 32;

  private static final int MAX_UNNAMED = 8;

  private static final int FORMAT = 1;
  private static final int MAX_BYTES = 64 << 10;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

  /** {@code owner} is the subject of the first token that used a named lease. */
  private record Stored(int format, String nonce, @Nullable Lease lease, @Nullable String owner) {}

  /** Who asks for a change of a lease. */
  public record Caller(@Nullable String subject, boolean admin) {
    public static Caller of(Access access, TableName table) {
      return new Caller(access.subject(), access.allows(Access.Scope.ADMIN, table));
    }
  }

  /** A consumer with a name, and when its lease last changed. */
  public record Consumer(String name, long updatedMs) {}

  private final Context context;
  private final Storage storage;
  private final String folder;
  private final String named;
  private final String ofTokens;

  public Leases(Context context, UUID table) {
    this.context = context;
    this.storage = context.storage().at(Priority.READER);
    this.folder = Keys.records(table) + "_consumers/";
    this.named = folder + "name-";
    this.ofTokens = folder + "token-";
  }

  /** The key of the lease of a consumer that has this name. */
  public String keyOfName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "A consumer's name has up to 128 ASCII letters, digits, '.', '_' and '-', and starts with a letter or digit");
    }
    return named + name;
  }

  /** The key of the lease that the consumers without a name share if they have one token. */
  public String keyOfToken(String token) {
    return ofTokens + UUID.nameUUIDFromBytes(token.getBytes(UTF_8));
  }

  /** The key of the lease that all statements share which delete or update rows. */
  public String keyOfStatements() {
    return folder + "statements";
  }

  /** Changes a lease, or creates it. Nothing is written if the change leaves it as it is. */
  public CompletableFuture<Void> update(String key, Caller caller, UnaryOperator<Lease> change) {
    return read(key)
        .thenCompose(
            found ->
                (found.isEmpty() && key.startsWith(named)
                        ? requireRoom(key, caller)
                        : Futures.done())
                    .thenCompose(
                        _ ->
                            new StoredRecord<>(storage, key, Leases::stored)
                                .update(found, stored -> changed(stored, caller, change))))
        .thenAccept(_ -> {});
  }

  public CompletableFuture<Void> delete(String key, Caller caller) {
    return read(key)
        .thenAccept(found -> requireOwner(stored(found), caller))
        .thenCompose(_ -> storage.delete(List.of(key)));
  }

  public CompletableFuture<List<Consumer>> consumers() {
    return listNamed()
        .thenApply(
            all ->
                all.stream()
                    .map(one -> new Consumer(one.key().substring(named.length()), one.modifiedMs()))
                    .toList());
  }

  /**
   * Reads the leases that count, and deletes the others: those that have not changed since the
   * table's age limit, and the least recently changed of too many without a name.
   */
  CompletableFuture<List<Lease>> pruneAndRead(long horizonMs) {
    return storage
        .list(folder)
        .thenCompose(
            listed -> {
              List<String> live = new ArrayList<>();
              List<String> ended = new ArrayList<>();
              int unnamed = 0;
              for (Listed one :
                  listed.stream()
                      .sorted(Comparator.comparingLong(Listed::modifiedMs).reversed())
                      .toList()) {
                boolean surplus = one.key().startsWith(ofTokens) && ++unnamed > MAX_UNNAMED;
                (surplus || one.modifiedMs() < horizonMs ? ended : live).add(one.key());
              }
              Futures.logFailure(storage.delete(ended), "Deleting leases");
              return Futures.map(live, key -> read(key).thenApply(Leases::parse));
            });
  }

  private Optional<Stored> changed(
      Optional<Stored> stored, Caller caller, UnaryOperator<Lease> change) {
    requireOwner(stored, caller);
    Lease before = stored.map(Stored::lease).orElse(Lease.EMPTY);
    Lease after = change.apply(before);
    String owner = stored.map(Stored::owner).orElse(caller.subject());
    return after.equals(before)
        ? stored
        : Optional.of(new Stored(FORMAT, context.loop().nonce(), after, owner));
  }

  private static void requireOwner(Optional<Stored> stored, Caller caller) {
    String owner = stored.map(Stored::owner).orElse(null);
    if (!caller.admin() && owner != null && !Access.owns(caller.subject(), owner)) {
      throw new FirthException(
          ErrorCode.FORBIDDEN,
          "That consumer belongs to the subject '%s'. Use another name or a token with that --subject, or have an admin delete it"
              .formatted(owner));
    }
  }

  private CompletableFuture<Void> requireRoom(String key, Caller caller) {
    return listNamed()
        .thenCompose(
            all -> {
              List<String> others =
                  all.stream().map(Listed::key).filter(other -> !other.equals(key)).toList();
              requireFewer(others.size(), MAX_NAMED, "in all");
              return others.size() < MAX_PER_OWNER
                  ? Futures.done()
                  : Futures.map(others, other -> read(other).thenApply(Leases::owner))
                      .thenAccept(
                          owners ->
                              requireFewer(
                                  Collections.frequency(
                                      owners, Optional.ofNullable(caller.subject())),
                                  MAX_PER_OWNER,
                                  "of this subject"));
            });
  }

  private static void requireFewer(int count, int limit, String whose) {
    if (count >= limit) {
      throw new FirthException(
          ErrorCode.INVALID,
          "The table already has %d named consumers %s. Delete one that is no longer used"
              .formatted(limit, whose));
    }
  }

  /** A read by range skips the checksum, so that a corrupt lease has an ETag and is replaced. */
  private CompletableFuture<Optional<Blob>> read(String key) {
    return storage.getRange(key, 0, MAX_BYTES);
  }

  private CompletableFuture<List<Listed>> listNamed() {
    return storage.list(named);
  }

  private static Lease parse(Optional<Blob> found) {
    return stored(found).map(Stored::lease).orElse(Lease.EMPTY);
  }

  private static Optional<String> owner(Optional<Blob> found) {
    return stored(found).map(Stored::owner);
  }

  private static Optional<Stored> stored(Optional<Blob> found) {
    try {
      return found.map(blob -> Json.read(blob.bytes(), Stored.class));
    } catch (FirthException corrupt) {
      return Optional.empty();
    }
  }
}
