package dev.firth.standin.disk;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A body on its way to the disk. It ends in one call of {@link #finish} or {@link #abort}. */
public interface Upload {
  void write(ByteBuffer bytes);

  /** Gives an entry whose body is durable once it is committed. The caller releases it. */
  CompletableFuture<Entry> finish(String etag, Map<String, String> headers);

  void abort();
}
