package dev.firth.standin.disk;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;

/** A numbered file whose first {@link #size} bytes are an object, or a part of one. */
public final class BodyFile {
  final long id;

  /** The file's length, which is more than the size when it once held something larger. */
  final long capacity;

  private final BodyFiles files;
  private final long size;
  private final AtomicInteger references = new AtomicInteger(1);
  private volatile boolean reusable = true;

  BodyFile(BodyFiles files, long id, long size, long capacity) {
    this.files = files;
    this.id = id;
    this.size = size;
    this.capacity = capacity;
  }

  public long size() {
    return size;
  }

  public Path path() {
    return files.path(id);
  }

  /**
   * The path, for sendfile. A socket goes on pointing at the file's pages after the send returns,
   * so a file that was lent is never overwritten.
   */
  public Path lend() {
    forbidReuse();
    return path();
  }

  void forbidReuse() {
    reusable = false;
  }

  /** Fails if the last reference has gone. */
  boolean tryRetain() {
    return references.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (references.decrementAndGet() == 0) {
      files.discard(this, reusable);
    }
  }
}
