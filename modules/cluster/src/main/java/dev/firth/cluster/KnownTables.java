package dev.firth.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.SharedReads;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The streaming tables that this process has met, by name and by UUID. Used on the loop. */
public final class KnownTables {
  private final StreamTables streams;
  private final Consumer<KnownTable> onDrop;
  private final Map<TableRef, KnownTable> byRef = new HashMap<>();
  private final Map<TableName, KnownTable> byName = new HashMap<>();
  private final SharedReads<TableName, StreamTable> loads;

  KnownTables(StreamTables streams, Consumer<KnownTable> onDrop) {
    this.streams = streams;
    this.onDrop = onDrop;
    this.loads = new SharedReads<>(this::load);
  }

  CompletableFuture<StreamTable> named(TableName name) {
    KnownTable known = byName.get(name);
    return known == null ? reload(name) : completedFuture(known.current());
  }

  public CompletableFuture<StreamTable> reload(TableName name) {
    return loads.read(name);
  }

  public @Nullable KnownTable cached(TableRef ref) {
    return byRef.get(ref);
  }

  public boolean knowsSchema(TableRef ref, int schemaId) {
    return byRef.get(ref) instanceof KnownTable known
        && known.current().layout().schemas().containsKey(schemaId);
  }

  /** The table, read from its head if it is new here. Fails if it has been dropped. */
  public CompletableFuture<KnownTable> find(TableRef ref) {
    KnownTable known = byRef.get(ref);
    return known != null
        ? completedFuture(known)
        : streams.find(ref).thenApply(head -> learn(head.orElseThrow(() -> gone(ref))));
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
              byName.put(name, learn(head));
              return head;
            });
  }

  private KnownTable learn(StreamTable head) {
    KnownTable known = byRef.computeIfAbsent(head.ref(), _ -> new KnownTable(head, this::forget));
    known.learn(Optional.of(head));
    return known;
  }

  private void forget(KnownTable table) {
    byRef.remove(table.ref());
    byName.remove(table.ref().name(), table);
    onDrop.accept(table);
  }
}
