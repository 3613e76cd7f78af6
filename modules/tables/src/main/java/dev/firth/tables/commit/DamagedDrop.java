package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops a table that damage keeps from being changed, or from committing its last rows. A drop
 * needs only the head, so this node swaps that itself.
 */
final class DamagedDrop {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedDrop.class);

  private final Context context;
  private final TableName name;
  private final UUID uuid;
  private final boolean purgeAsked;
  private final String changeId;

  DamagedDrop(Context context, TableRef table, boolean purge, String changeId) {
    this.changeId = changeId;
    this.context = context;
    this.name = table.name();
    this.uuid = table.uuid();
    this.purgeAsked = purge;
  }

  /** Answers with a head that no longer has the table. */
  CompletableFuture<Head> run() {
    return context.heads().marked(name, attempt());
  }

  private CompletableFuture<Head> attempt() {
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored ->
                stored
                    .head()
                    .visible(uuid)
                    .map(table -> mayPurge(table).thenCompose(purge -> swap(stored, table, purge)))
                    .orElseGet(() -> completedFuture(stored.head())));
  }

  /** Files stay if it cannot be known whether {@code gc.enabled} protects them. */
  private CompletableFuture<Boolean> mayPurge(Head.Table table) {
    if (!purgeAsked) {
      if (!table.progress().dropping()) {
        Draft.requireNoErasure(name, table.erasures().keySet());
      }
      return completedFuture(false);
    }
    return context
        .heads()
        .definition(name, table)
        .thenAccept(Draft::requirePurgeable)
        .thenApply(_ -> true)
        .exceptionallyCompose(
            Futures.catching(
                DamagedException.class,
                _ -> {
                  String folder = context.storage().uri(Keys.table(table.uuid()));
                  LOG.warn("{} cannot be read, so its drop leaves the files in {}", name, folder);
                  return completedFuture(false);
                }));
  }

  private CompletableFuture<Head> swap(StoredHead stored, Head.Table table, boolean purge) {
    Head head = stored.head();
    Storage storage = context.storage();
    Uploads uploads =
        new Uploads(context.root(), head.counter() + 1, context.loop().random().nextLong(), false);
    Draft.Next next =
        new Draft(name, head, null, uploads, context.loop().wallMs())
            .dropUnread(table, purge, changeId);
    return storage
        .putAll(next.uploads())
        .thenCompose(_ -> storage.swap(Keys.head(name), stored.etag(), next.bytes()))
        .thenCompose(_ -> attempt());
  }
}
