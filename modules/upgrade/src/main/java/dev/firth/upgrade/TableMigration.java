package dev.firth.upgrade;

import static dev.firth.store.DamagedException.onDamage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.Head;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.iceberg.Progress;
import dev.firth.tables.rules.HistoryCut;
import dev.firth.wire.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Migrates one table. Its head is swapped last, so a head in today's format shows that all is done.
 * An earlier release refuses such a head, and it is all that its nodes read before a change.
 */
public final class TableMigration implements Heads.Migrator {
  private static final String ERASURES = "_erasures/";

  /** Up to 0.4.0 these lay in the table's own folder, where a search for orphans deletes them. */
  private static final List<String> FOLDERS = List.of(ERASURES, "_consumers/", "_loaded/");

  private final Loop loop;
  private final Storage storage;

  public TableMigration(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  @Override
  public CompletableFuture<Boolean> migrate(Heads heads, TableName name, StoredHead stored) {
    HeadEdit edit = new HeadEdit(name, stored);
    // Release 0.4.0 kept no origin, so the successor of its streaming table takes the lowest.
    if (stored.head().dropped() instanceof Head.Dropped last && last.buckets() > 0) {
      edit.json()
          .withObject("/dropped")
          .put("next_origin", Math.max(last.nextOrigin(), Progress.ORIGIN_STEP));
    }
    return (stored.head().table() instanceof Head.Table table
            ? moveRecords(edit, table)
                .thenCompose(
                    _ ->
                        Futures.each(table.erasures().keySet(), id -> seal(heads, edit, table, id)))
            : Futures.done())
        .thenCompose(_ -> edit.swap(loop, storage))
        .thenApply(_ -> true);
  }

  private CompletableFuture<Void> moveRecords(HeadEdit edit, Head.Table table) {
    if (table.imported().loadedFiles() instanceof String key) {
      edit.json().withObject("/table/imported").put("loaded_files", moved(table.uuid(), key));
    }
    return Batched.flatMap(
            FOLDERS, Batched.FILES, folder -> storage.list(Keys.table(table.uuid()) + folder))
        // The oldest go first, since leases and erasures are ranked by their times.
        .thenApply(
            all -> all.stream().sorted(Comparator.comparingLong(Listed::modifiedMs)).toList())
        .thenCompose(all -> Batched.each(all, Batched.FILES, old -> move(table.uuid(), old)));
  }

  /**
   * It replaces nothing. A read by range skips the checksum, so a corrupt record moves as it is,
   * and stops no other.
   */
  private CompletableFuture<Void> move(UUID table, Listed old) {
    return storage
        .getRange(old.key(), 0, Math.toIntExact(old.size() + 1))
        .thenCompose(
            found ->
                found.isEmpty()
                    ? Futures.done()
                    : storage
                        .put(moved(table, old.key()), found.get().bytes())
                        .thenCompose(_ -> storage.delete(List.of(old.key()))));
  }

  private static String moved(UUID table, String key) {
    String folder = Keys.table(table);
    return key.startsWith(folder) ? Keys.records(table) + key.substring(folder.length()) : key;
  }

  /**
   * Up to 0.4.0 an erasure had no seal. Its record named a clean version, which stood unless the
   * head had counted a rollback since. Without a seal it would search again, and also erase the
   * rows that have been imported since. It does so if the record or the history is damaged.
   */
  private CompletableFuture<Void> seal(Heads heads, HeadEdit edit, Head.Table table, String id) {
    ObjectNode mark = edit.json().withObject("/table/erasures").withObjectProperty(id);
    if (!mark.hasNonNull("rollbacks")) {
      return Futures.done();
    }
    String key = Keys.records(table.uuid()) + ERASURES + id;
    return storage
        .get(key)
        .thenApply(found -> Stored.require(key, found, JsonNode.class).value().at("/stage/clean"))
        .thenCompose(
            clean -> {
              if (!clean.path("rollbacks").equals(mark.get("rollbacks"))) {
                return Futures.done();
              }
              long sequence = clean.path("sequence").asLong();
              return heads
                  .checkpoint(edit.name(), table)
                  .thenAccept(
                      base -> {
                        if (!HistoryCut.publishedAcross(
                            base.append(table.history().tail()), sequence)) {
                          mark.put("sealed", sequence);
                        }
                      });
            })
        .exceptionallyCompose(onDamage(Futures::done));
  }
}
