package dev.firth.standin.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A body that is kept in its entry, and so costs no file and no sync of its own. */
final class InlineUpload implements Upload {
  static final int MAX_BYTES = 2048;

  private final ByteBuffer body;

  InlineUpload(int size) {
    body = ByteBuffer.allocate(size);
  }

  @Override
  public void write(ByteBuffer bytes) {
    body.put(bytes);
  }

  @Override
  public CompletableFuture<Entry> finish(String etag, Map<String, String> headers) {
    byte[] bytes = new byte[body.position()];
    body.get(0, bytes);
    return CompletableFuture.completedFuture(
        new Entry(List.of(), etag, System.currentTimeMillis(), Entry.withInline(headers, bytes)));
  }

  @Override
  public void abort() {}
}
