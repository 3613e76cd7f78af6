package dev.firth.tables;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.store.Storage;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A node's tables. It lives as long as the process, and is used on the loop. */
public final class Tables {
  public Tables(
      Loop loop,
      Storage storage,
      Peers peers,
      Owners owners,
      Map<String, String> readerConfig,
      long graceMs) {}

  public StreamTables streams() {
    throw new UnsupportedOperationException();
  }

  public ImportTables imports() {
    throw new UnsupportedOperationException();
  }

  public TableFiles files() {
    throw new UnsupportedOperationException();
  }

  public ApiHandler catalog() {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<List<TableName>> list() {
    throw new UnsupportedOperationException();
  }

  public Map<String, Long> counters() {
    throw new UnsupportedOperationException();
  }

  public void start() {}

  public void stop() {}
}
