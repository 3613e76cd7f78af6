package dev.firth.standin.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A durable, sorted map from names to entries, in one folder.
 *
 * <p>One thread runs all transactions, a batch to each fsync. Nothing is readable, and no
 * transaction is answered (not even one that was refused), until what it saw is durable.
 */
public final class Disk implements AutoCloseable {
  /** The order of names' UTF-8 bytes, which is the order of an S3 list. */
  public static final Comparator<String> ORDER = Disk::compare;

  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final int BLOCKING_THREADS = 32;

  /** The queue is bounded by the connections, which each have one request at a time. */
  private final BlockingQueue<Transaction> queue = new LinkedBlockingQueue<>();

  private final NavigableMap<String, Entry> index = new ConcurrentSkipListMap<>(ORDER);
  private final ExecutorService blocking =
      Executors.newFixedThreadPool(
          BLOCKING_THREADS, Thread.ofPlatform().name("disk-", 0).daemon().factory());
  private final FileChannel lock;
  private final BodyFiles bodies;
  private final Journal journal;
  private final Thread writer;
  private volatile boolean closed;
  private @Nullable IOException broken;

  private static final class Transaction {
    final Consumer<Batch> work;
    final CompletableFuture<Void> done = new CompletableFuture<>();
    @Nullable RuntimeException refusal;

    Transaction(Consumer<Batch> work) {
      this.work = work;
    }
  }

  public Disk(Path folder) throws IOException {
    DurableFiles.createDirectories(folder);
    lock =
        FileChannel.open(
            folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("Another store is using " + folder);
      }
      if (Files.exists(folder.resolve("bodies")) && !Files.exists(folder.resolve("journal"))) {
        throw new IOException("The journal is missing from " + folder);
      }
      DurableFiles.createDirectories(folder.resolve("journal"));
      bodies = new BodyFiles(folder.resolve("bodies"), blocking);
      journal = new Journal(folder.resolve("journal"), bodies, index, blocking);
      bodies.keepOnly(
          index.values().stream()
              .flatMap(entry -> entry.files().stream())
              .map(file -> file.id)
              .collect(Collectors.toSet()));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
    writer = Thread.ofPlatform().name("journal").daemon().start(this::writeUntilClosed);
  }

  /** The entries, for their descriptions. To read one's bytes, {@link #open} it. */
  public NavigableMap<String, Entry> view() {
    return Collections.unmodifiableNavigableMap(index);
  }

  /** An entry whose files stay as they are until the caller releases it. */
  public Optional<Entry> open(String name) {
    while (true) {
      Entry entry = index.get(name);
      if (entry == null || entry.tryRetain()) {
        return Optional.ofNullable(entry);
      }
    }
  }

  /** Takes this much room now, so that storing large bodies later costs less. */
  public CompletableFuture<?> reserve(long bytes) {
    return bodies.reserve(bytes);
  }

  public Upload upload(long size) {
    try {
      return bodies.upload(size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs the work atomically. Work that throws must do so before it changes anything. */
  public CompletableFuture<Void> commit(Consumer<Batch> work) {
    Transaction transaction = new Transaction(work);
    queue.add(transaction);
    return transaction.done;
  }

  /** A number that rises with every change, by which an old copy of the folder can be told. */
  public long sequence() {
    return journal.sequence();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    var _ = commit(_ -> {});
    try (lock;
        blocking;
        journal) {
      writer.join();
      bodies.dropSpares();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void writeUntilClosed() {
    try {
      while (!closed) {
        List<Transaction> transactions = new ArrayList<>(List.of(queue.take()));
        queue.drainTo(transactions);
        run(transactions);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(List<Transaction> transactions) {
    Batch batch = new Batch(index);
    for (Transaction transaction : transactions) {
      try {
        transaction.work.accept(batch);
      } catch (RuntimeException e) {
        transaction.refusal = e;
      }
    }
    if (broken == null && !batch.changes.isEmpty()) {
      persist(batch.changes);
    }
    for (Transaction transaction : transactions) {
      Exception failure = broken != null ? broken : transaction.refusal;
      if (failure == null) {
        transaction.done.complete(null);
      } else {
        transaction.done.completeExceptionally(failure);
      }
    }
  }

  private void persist(List<Change> changes) {
    // Held first: if the append fails, the journal may yet name these files after a restart.
    for (Change change : changes) {
      if (change.entry() != null && !change.entry().tryRetain()) {
        throw new IllegalStateException(change.name() + " was released before its commit");
      }
    }
    try {
      journal.append(changes);
      changes.forEach(this::apply);
      journal.maybeCompact();
    } catch (IOException e) {
      LOG.error("The journal failed. The store takes no more writes until it is restarted.", e);
      broken = e;
    }
  }

  private void apply(Change change) {
    Entry old =
        change.entry() == null
            ? index.remove(change.name())
            : index.put(change.name(), change.entry());
    if (old != null) {
      old.release();
    }
  }

  private static int compare(String a, String b) {
    for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return rank(a.charAt(i)) - rank(b.charAt(i));
      }
    }
    return a.length() - b.length();
  }

  private static int rank(char c) {
    return Character.isSurrogate(c) ? c + 0x10000 : c;
  }
}
