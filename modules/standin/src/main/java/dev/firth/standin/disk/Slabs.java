package dev.firth.standin.disk;

import dev.firth.runtime.Futures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Files of one size that are written ahead of need, and that large bodies are then spread over. A
 * store that grows quickly would otherwise spend most of its CPU on getting pages from the kernel.
 */
final class Slabs {
  static final int BYTES = 2 << 20;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(BYTES);

  private final LongFunction<Path> paths;
  private final Executor blocking;
  private final Deque<Long> free = new ConcurrentLinkedDeque<>();

  /** How many are out with bodies, and so how many may come back. */
  private final AtomicInteger taken = new AtomicInteger();

  Slabs(LongFunction<Path> paths, Executor blocking) {
    this.paths = paths;
    this.blocking = blocking;
  }

  /** Makes a slab under each of these unused numbers. */
  CompletableFuture<?> add(List<Long> ids) {
    return Futures.map(ids, id -> Futures.callOn(blocking, () -> create(id)));
  }

  /** The number of a free slab, if there is one. */
  @Nullable Long take() {
    Long id = free.pollLast();
    if (id != null) {
      taken.incrementAndGet();
    }
    return id;
  }

  /** Takes back a file of a slab's size, unless that would make more than were added. */
  boolean giveBack(long id) {
    return taken.getAndUpdate(count -> Math.max(0, count - 1)) > 0 && free.add(id);
  }

  private boolean create(long id) throws IOException {
    Path path = paths.apply(id);
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      DurableFiles.writeFully(file, ZEROS.duplicate());
    }
    DurableFiles.syncParent(path);
    return free.add(id);
  }
}
