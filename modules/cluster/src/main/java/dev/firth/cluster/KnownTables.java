package dev.firth.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.SharedReads;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The streaming tables that this process has met, by name and by UUID. Used on the loop. */
public final class KnownTables {
  private final StreamTables streams;
  private final LongSupplier clock;
  private final SchemaRoom room;
  private final List<Consumer<StreamTable>> listeners = new ArrayList<>();
  private final List<Consumer<TableRef>> forgetters = new ArrayList<>();
  private final Consumer<KnownTable> onDrop;
  private final Map<TableRef, KnownTable> byRef = new HashMap<>();
  private final Map<TableName, KnownTable> byName = new HashMap<>();
  private final SharedReads<TableName, StreamTable> loads;
  private final SharedReads<TableRef, Optional<StreamTable>> refreshes;

  KnownTables(
      StreamTables streams, LongSupplier clock, long schemaBytes, Consumer<KnownTable> onDrop) {
    this.room = new SchemaRoom(schemaBytes);
    this.clock = clock;
    this.streams = streams;
    this.onDrop = onDrop;
    this.loads = new SharedReads<>(this::load);
    this.refreshes = new SharedReads<>(streams::load);
  }

  long schemaBytes() {
    return room.used();
  }

  void listen(Consumer<StreamTable> listener) {
    listeners.add(listener);
  }

  void onSchemasGivenUp(Consumer<TableRef> listener) {
    forgetters.add(listener);
  }

  /** Renews what is known of a table, if anything is, from a head read after this call. */
  public CompletableFuture<Void> refresh(TableRef ref) {
    return byRef.get(ref) instanceof KnownTable known
        ? refreshes.read(ref).thenAccept(known::learn)
        : Futures.done();
  }

  CompletableFuture<StreamTable> named(TableName name) {
    KnownTable known = byName.get(name);
    if (known == null || !known.hasSchemas()) {
      return reloadToWrite(name);
    }
    known.use();
    return completedFuture(known.current());
  }

  /** As {@link #reload}, but fails unless the table's schemas can stay in memory. */
  CompletableFuture<StreamTable> reloadToWrite(TableName name) {
    if (byName.get(name) instanceof KnownTable known && !known.hasRoom()) {
      return CompletableFuture.failedFuture(noRoom(name));
    }
    return reload(name)
        .thenApply(
            head -> {
              if (byRef.get(head.ref()) instanceof KnownTable known) {
                if (!known.hasSchemas()) {
                  throw noRoom(name);
                }
                known.use();
              }
              return head;
            });
  }

  private static FirthException noRoom(TableName name) {
    return new FirthException(
        ErrorCode.OVERLOADED, name + " takes no writes here for now: " + KnownTable.NO_ROOM);
  }

  public CompletableFuture<StreamTable> reload(TableName name) {
    return loads.read(name);
  }

  public @Nullable KnownTable cached(TableRef ref) {
    return byRef.get(ref);
  }

  /** The table, read from its head if it is new here. Fails if it has been dropped. */
  public CompletableFuture<KnownTable> find(TableRef ref) {
    KnownTable known = byRef.get(ref);
    return known != null
        ? completedFuture(known)
        : streams.find(ref).thenApply(head -> learn(head.orElseThrow(() -> gone(ref))));
  }

  /** The table's whole description, from its head if the schemas are not in memory. */
  public CompletableFuture<StreamTable> withSchemas(KnownTable table) {
    return table.hasSchemas()
        ? completedFuture(table.current())
        : refreshes.read(table.ref()).thenApply(head -> head.orElseThrow(() -> gone(table.ref())));
  }

  public static FirthException gone(TableRef ref) {
    return new FirthException(ErrorCode.STALE_TABLE, "The table " + ref + " has been dropped");
  }

  private CompletableFuture<StreamTable> load(TableName name) {
    return streams
        .load(name)
        .whenComplete((_, _) -> byName.remove(name))
        .thenApply(
            head -> {
              KnownTable known = learn(head);
              byName.put(name, known);
              return known.hasSchemas() && head.hasLayoutOf(known.current())
                  ? head.with(known.current().layout())
                  : head;
            });
  }

  private KnownTable learn(StreamTable head) {
    KnownTable known =
        byRef.computeIfAbsent(head.ref(), _ -> new KnownTable(head, clock, room, this::changed));
    known.learn(Optional.of(head));
    return known;
  }

  private void changed(KnownTable table) {
    if (table.dropped()) {
      forget(table);
    } else if (table.hasSchemas()) {
      listeners.forEach(listener -> listener.accept(table.current()));
    } else {
      forgetters.forEach(listener -> listener.accept(table.ref()));
    }
  }

  private void forget(KnownTable table) {
    byRef.remove(table.ref());
    byName.remove(table.ref().name(), table);
    onDrop.accept(table);
  }
}
