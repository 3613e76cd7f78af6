package dev.firth.upgrade;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Checksums;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;

/** A head as JSON, which also has the fields that today's {@link Head} lacks. */
record HeadEdit(TableName name, StoredHead stored, ObjectNode json) {
  HeadEdit(TableName name, StoredHead stored) {
    this(name, stored, Json.read(requireNonNull(stored.blob()).bytes(), ObjectNode.class));
  }

  /** Stores it in today's format. The swap may be lost, so the caller reads the head again. */
  CompletableFuture<?> swap(Loop loop, Storage storage) {
    json.put("format", Head.FORMAT).put("counter", stored.head().counter() + 1);
    json.put("nonce", loop.nonce()).remove(Checksums.JSON_FIELD);
    Head next = Json.read(Json.write(json), Head.class);
    return storage.swap(Keys.head(name), stored.etag(), Json.write(next));
  }
}
