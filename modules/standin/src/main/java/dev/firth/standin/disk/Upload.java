package dev.firth.standin.disk;

import dev.firth.runtime.Futures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A body on its way to the disk. It ends in one call of {@link #finish} or {@link #abort}. */
public final class Upload {
  private final BodyFile file;
  private final boolean newFile;
  private final Executor blocking;
  private final FileChannel channel;

  Upload(BodyFile file, boolean newFile, Executor blocking) throws IOException {
    this.file = file;
    this.newFile = newFile;
    this.blocking = blocking;
    this.channel =
        FileChannel.open(file.path(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  public void write(ByteBuffer bytes) {
    try {
      DurableFiles.writeFully(channel, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Makes the body durable. The caller releases the entry. */
  public CompletableFuture<Entry> finish(String etag, Map<String, String> headers) {
    return Futures.callOn(
        blocking,
        () -> {
          try (channel) {
            channel.force(false);
            if (newFile) {
              DurableFiles.syncParent(file.path());
            }
          } catch (IOException e) {
            abort();
            throw e;
          }
          return new Entry(List.of(file), etag, System.currentTimeMillis(), headers);
        });
  }

  public void abort() {
    // A spare's name must be durable, and this file's may not be.
    file.forbidReuse();
    file.release();
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
