package dev.firth.standin.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of bodies. Files that nothing names any more are kept as spares and overwritten in
 * place, which saves the kernel freeing and allocating every page.
 */
final class BodyFiles {
  private static final Logger LOG = LoggerFactory.getLogger(BodyFiles.class);
  private static final int FOLDERS = 64;
  private static final int MAX_SPARES = 20_000;
  private static final long MAX_SPARE_BYTES = 8L << 30;
  private static final int PAGE_BYTES = 4096;

  private record Spare(long capacity, long id) {}

  /** A file for some of a body. The name of one that is new is not yet durable. */
  record Room(BodyFile file, boolean isNew) {}

  private final Path root;
  private final Executor blocking;
  private final long spareLimitBytes;
  private final AtomicLong lastId = new AtomicLong();
  private final TreeSet<Spare> spares =
      new TreeSet<>(Comparator.comparingLong(Spare::capacity).thenComparingLong(Spare::id));
  private final SequencedSet<Spare> sparesByAge = new LinkedHashSet<>();
  private final Slabs slabs;
  private final List<Path> leftovers = new ArrayList<>();
  private long spareBytes;

  BodyFiles(Path root, Executor blocking) throws IOException {
    this.root = root;
    this.blocking = blocking;
    slabs = new Slabs(this::path, blocking);
    DurableFiles.createDirectories(root);
    for (int folder = 0; folder < FOLDERS; folder++) {
      Files.createDirectories(folder(folder));
    }
    DurableFiles.sync(root);
    spareLimitBytes = Math.min(MAX_SPARE_BYTES, Files.getFileStore(root).getUsableSpace() / 8);
  }

  /**
   * Fails if a file that is needed has gone, and notes what a crash has left behind.
   *
   * @param keptThrough no file up to this number counts as left behind
   * @return the highest number of a file that is not needed, or 0
   */
  long survey(Set<Long> needed, long keptThrough) throws IOException {
    int found = 0;
    long lastUnnamed = 0;
    for (int folder = 0; folder < FOLDERS; folder++) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder(folder))) {
        for (Path file : files) {
          long id = Long.parseLong(file.getFileName().toString());
          lastId.accumulateAndGet(id, Math::max);
          if (needed.contains(id)) {
            found++;
          } else {
            lastUnnamed = Math.max(lastUnnamed, id);
            if (id > keptThrough) {
              leftovers.add(file);
            }
          }
        }
      }
    }
    if (found < needed.size()) {
      throw new IOException((needed.size() - found) + " objects' files are missing from " + root);
    }
    return lastUnnamed;
  }

  void deleteLeftovers() throws IOException {
    for (Path file : leftovers) {
      Files.delete(file);
    }
    leftovers.clear();
  }

  CompletableFuture<?> reserve(long bytes) {
    return slabs.add(
        Stream.generate(lastId::incrementAndGet).limit(Math.ceilDiv(bytes, Slabs.BYTES)).toList());
  }

  Upload upload(long size) throws IOException {
    return new FileUpload(this, size, blocking);
  }

  /** A file for the start of this many bytes: a slab while they half fill one, or else for all. */
  Room roomFor(long size) {
    Long slab = size > Slabs.BYTES / 2 ? slabs.take() : null;
    if (slab != null) {
      return new Room(new BodyFile(this, slab, Math.min(size, Slabs.BYTES), Slabs.BYTES), false);
    }
    Spare spare = takeSpare(size);
    return spare == null
        ? new Room(new BodyFile(this, lastId.incrementAndGet(), size, size), true)
        : new Room(new BodyFile(this, spare.id(), size, Math.max(size, spare.capacity())), false);
  }

  Path path(long id) {
    return folder(id % FOLDERS).resolve(Long.toString(id));
  }

  void discard(BodyFile file, boolean reusable) {
    if (!reusable) {
      delete(file.id);
    } else if (file.capacity != Slabs.BYTES || !slabs.giveBack(file.id)) {
      addSpare(new Spare(file.capacity, file.id));
    }
  }

  synchronized void dropSpares() {
    for (Long slab = slabs.take(); slab != null; slab = slabs.take()) {
      delete(slab);
    }
    while (!spares.isEmpty()) {
      delete(remove(spares.first()).id());
    }
  }

  private void delete(long id) {
    blocking.execute(
        () -> {
          try {
            Files.deleteIfExists(path(id));
          } catch (IOException e) {
            LOG.warn("Could not delete {}", path(id), e);
          }
        });
  }

  private Path folder(long number) {
    return root.resolve(Long.toString(number));
  }

  private synchronized void addSpare(Spare spare) {
    spares.add(spare);
    sparesByAge.add(spare);
    spareBytes += spare.capacity();
    while (spares.size() > MAX_SPARES || spareBytes > spareLimitBytes) {
      delete(remove(sparesByAge.getFirst()).id());
    }
  }

  /** The closest fit: at most a quarter too large, or else at least half as large. */
  private synchronized @Nullable Spare takeSpare(long size) {
    Spare wanted = new Spare(size, 0);
    Spare spare = spares.ceiling(wanted);
    if (spare == null || spare.capacity() > size + size / 4 + PAGE_BYTES) {
      spare = spares.floor(wanted);
    }
    if (spare == null || spare.capacity() < size / 2) {
      return null;
    }
    return remove(spare);
  }

  private Spare remove(Spare spare) {
    spares.remove(spare);
    sparesByAge.remove(spare);
    spareBytes -= spare.capacity();
    return spare;
  }
}
