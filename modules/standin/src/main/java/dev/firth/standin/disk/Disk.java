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
import java.util.Objects;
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
 * transaction is answered (not even one that was refused), until what it saw is durable and
 * confirmed. A confirmed frame is noted apart from the journal, so that its loss cannot pass for a
 * write that a crash cut short.
 */
public final class Disk implements AutoCloseable {
  /** The order of names' UTF-8 bytes, which is the order of an S3 list. */
  public static final Comparator<String> ORDER = Disk::compare;

  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final int BLOCKING_THREADS = 32;
  private static final long RETRY_MS = 200;

  /** The queue is bounded by the connections, which each have one request at a time. */
  private final BlockingQueue<Transaction> queue = new LinkedBlockingQueue<>();

  private final NavigableMap<String, Entry> index = new ConcurrentSkipListMap<>(ORDER);
  private final ExecutorService blocking =
      Executors.newFixedThreadPool(
          BLOCKING_THREADS, Thread.ofPlatform().name("disk-", 0).daemon().factory());
  private final FileChannel lock;
  private final BodyFiles bodies;
  private final Journal journal;
  private final SequenceFile confirmed;
  private final Thread writer;
  private volatile Confirmation confirmation = _ -> {};
  private volatile boolean closed;

  /** Changes whose append failed. The journal may name their files until its end is dropped. */
  private List<Change> torn = List.of();

  /** Someone who notes how far the journal has got, before that is answered. */
  public interface Confirmation {
    /** Throws if the number has not been noted yet. It is then asked again. */
    void await(long sequence) throws IOException, InterruptedException;
  }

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
      if (!Files.exists(folder.resolve("bodies"))) {
        Journal.create(folder.resolve("journal"));
      }
      confirmed = new SequenceFile(folder.resolve("confirmed"));
      bodies = new BodyFiles(folder.resolve("bodies"), blocking);
      journal = new Journal(folder.resolve("journal"), confirmed.value(), bodies, index, blocking);
      survey(folder.resolve("inherited"));
      confirmed.raise(journal.sequence());
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
    writer = Thread.ofPlatform().name("journal").daemon().start(this::writeUntilClosed);
  }

  /**
   * Call once the disk is known not to be stale. Until then its files that the journal does not
   * name may be the only copies of later objects.
   */
  public void accept(Confirmation confirmation) throws IOException {
    this.confirmation = confirmation;
    bodies.deleteLeftovers();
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

  /** For a body after so many zeros. A test may put millions of hollow objects. */
  public Upload upload(long zeros, long size) {
    return zeros > 0 && size <= InlineUpload.MAX_BYTES
        ? new InlineUpload((int) size)
        : upload(size);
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

  /**
   * A folder of 0.2.0 has no record of its journal's end, so files that the journal does not name
   * may be objects that it has lost. They stay for as long as the marker does.
   */
  private void survey(Path marker) throws IOException {
    SequenceFile inherited = new SequenceFile(marker);
    boolean unproven = confirmed.value() == 0;
    long lastUnnamed =
        bodies.survey(
            index.values().stream()
                .flatMap(entry -> entry.files().stream())
                .map(file -> file.id)
                .collect(Collectors.toSet()),
            unproven ? Long.MAX_VALUE : inherited.value());
    if (unproven && lastUnnamed > 0) {
      inherited.raise(lastUnnamed);
      LOG.warn(
          "Keeping files that the journal does not name. If no object is missing, delete {} to free them at the next start",
          marker);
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

  private void run(List<Transaction> transactions) throws InterruptedException {
    Batch batch = new Batch(index);
    for (Transaction transaction : transactions) {
      try {
        transaction.work.accept(batch);
      } catch (RuntimeException e) {
        transaction.refusal = e;
      }
    }
    try {
      if (!batch.changes.isEmpty()) {
        persist(batch.changes);
      }
    } catch (IOException e) {
      fail(transactions, e);
      return;
    }
    for (Transaction transaction : transactions) {
      if (transaction.refusal == null) {
        transaction.done.complete(null);
      } else {
        transaction.done.completeExceptionally(transaction.refusal);
      }
    }
  }

  private void persist(List<Change> changes) throws IOException, InterruptedException {
    if (!torn.isEmpty()) {
      journal.dropTornEnd();
      torn.stream().map(Change::entry).filter(Objects::nonNull).forEach(Entry::release);
      torn = List.of();
    }
    for (Change change : changes) {
      if (change.entry() != null && !change.entry().tryRetain()) {
        throw new IllegalStateException(change.name() + " was released before its commit");
      }
    }
    torn = changes;
    journal.append(changes);
    torn = List.of();
    confirm();
    changes.forEach(this::apply);
    try {
      journal.maybeCompact();
    } catch (IOException e) {
      LOG.warn("Could not begin to compact the journal", e);
    }
  }

  /** The last frame is durable and cannot be taken back, so later work is refused meanwhile. */
  private void confirm() throws IOException, InterruptedException {
    while (true) {
      try {
        confirmation.await(journal.sequence());
        confirmed.raise(journal.sequence());
        return;
      } catch (IOException e) {
        if (closed) {
          throw e;
        }
        List<Transaction> waiting = new ArrayList<>();
        queue.drainTo(waiting);
        fail(waiting, e);
        Thread.sleep(RETRY_MS);
      }
    }
  }

  private static void fail(List<Transaction> transactions, IOException cause) {
    if (!transactions.isEmpty()) {
      LOG.error("{} writes failed: {}", transactions.size(), cause.toString());
    }
    transactions.forEach(
        transaction -> transaction.done.completeExceptionally(new WriteFailedException(cause)));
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
