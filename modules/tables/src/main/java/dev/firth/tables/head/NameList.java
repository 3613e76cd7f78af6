package dev.firth.tables.head;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.Owners;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The names that have a head, for background work. One node lists the heads and stores the result,
 * so each of the others pays one conditional read however many tables there are. It is a hint: a
 * new name is missing until that node next looks.
 */
public final class NameList {
  private static final String KEY = "catalog/names";
  private static final int FORMAT = 1;

  record Body(int format, long counter, String nonce, List<TableName> names) {
    Body {
      if (format != FORMAT) {
        throw new IllegalArgumentException("Unknown format " + format + " of the list of names");
      }
    }
  }

  private final Loop loop;
  private final Storage storage;
  private final Heads heads;
  private final Owners owners;
  private Optional<Blob> blob = Optional.empty();
  private Body body = new Body(FORMAT, 0, "", List.of());

  public NameList(Loop loop, Storage storage, Heads heads, Owners owners) {
    this.loop = loop;
    this.storage = storage;
    this.heads = heads;
    this.owners = owners;
  }

  public CompletableFuture<List<TableName>> read() {
    return blob.map(known -> storage.refresh(KEY, known))
        .orElseGet(() -> storage.get(KEY))
        .thenAccept(this::learn)
        .thenCompose(
            _ ->
                owners.tends(KEY)
                    ? heads.names(Keys.HEADS).thenCompose(this::store)
                    : Futures.done())
        .thenApply(_ -> body.names());
  }

  private CompletableFuture<Void> store(List<TableName> names) {
    if (names.equals(body.names())) {
      return Futures.done();
    }
    Body next = new Body(FORMAT, body.counter() + 1, loop.nonce(), names);
    return storage
        .swap(KEY, blob.map(Blob::etag).orElse(null), Json.write(next))
        .thenAccept(swap -> learn(swap.current()));
  }

  private void learn(Optional<Blob> found) {
    if (found.isPresent() && !found.map(Blob::etag).equals(blob.map(Blob::etag))) {
      body = Stored.require(KEY, found, Body.class).value();
      heads.exist(body.names());
      blob = found;
    }
  }
}
