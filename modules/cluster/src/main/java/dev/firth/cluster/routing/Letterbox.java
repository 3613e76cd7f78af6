package dev.firth.cluster.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.Membership;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries frames between incarnations through the store, as objects called letters. Like a
 * connection to a peer, it may lose, delay or repeat them. A sender also changes the recipient's
 * <i>bell</i>, a small object that each node polls, and only then does the recipient list its
 * letters. So a healthy node pays only for that poll.
 */
public final class Letterbox {
  private static final Logger LOG = LoggerFactory.getLogger(Letterbox.class);

  /** A frame that has not left by then is dropped. */
  static final long PATIENCE_MS = 5_000;

  private static final String PREFIX = "letters/";
  private static final long BELL_MS = 400;
  private static final long RING_AGAIN_MS = 2_000;
  private static final long ATTENTION_MS = 4_000;
  private static final long LIST_PAUSE_MS = 20;
  private static final long SWEEP_MS = 60_000;
  private static final long LETTER_BYTES = 8 << 20;

  private record Queued(Letter.Frame frame, long atMs) {}

  /** What waits for one recipient. One letter leaves at a time, so they are listed in order. */
  private static final class Outbox {
    final Queue<Queued> queue = new ArrayDeque<>();
    boolean sending;
    long ringAtMs = Long.MIN_VALUE;
  }

  private final Context context;
  private final Loop loop;
  private final Storage storage;
  private final BiConsumer<String, ByteBuffer> receiver;
  private final Map<String, Outbox> outboxes = new HashMap<>();

  /** The letters that have been read, and may still be listed. */
  private final Set<String> opened = new HashSet<>();

  /** Completes once all the letters that are being read have been delivered. */
  private CompletableFuture<Void> delivered = Futures.done();

  private long readingBytes;
  private Optional<String> lastRing = Optional.empty();
  private long attentiveUntilMs = Long.MIN_VALUE;
  private boolean listing;
  private long sent;

  /** What the last sweep listed. That is old by the next one, even if it is dated ahead. */
  private Set<Listed> lastSwept = Set.of();

  /** The receiver is given each frame, with the incarnation that sent it. */
  Letterbox(Context context, Membership owners, BiConsumer<String, ByteBuffer> receiver) {
    this.context = context;
    this.loop = context.loop();
    this.storage = context.storage();
    this.receiver = receiver;
    context.life().repeat(BELL_MS, "Listening for letters", this::listen);
    context
        .life()
        .repeat(
            SWEEP_MS,
            "Deleting old letters",
            () -> owners.tends(PREFIX) ? sweep() : Futures.done());
  }

  void send(String to, Letter.Frame frame) {
    Outbox outbox = outboxes.computeIfAbsent(to, _ -> new Outbox());
    outbox.queue.add(new Queued(frame, loop.nowMs()));
    while (loop.nowMs() - outbox.queue.element().atMs() > PATIENCE_MS) {
      outbox.queue.remove();
    }
    if (!outbox.sending) {
      outbox.sending = true;
      // Others that are sent in this turn of the loop go with it.
      loop.execute(() -> post(to, outbox));
    }
  }

  private void post(String to, Outbox outbox) {
    if (outbox.queue.isEmpty() || context.life().over()) {
      outbox.sending = false;
      return;
    }
    List<Letter.Frame> frames = new ArrayList<>();
    for (long bytes = 0;
        bytes < LETTER_BYTES / context.loop().scale() && !outbox.queue.isEmpty(); ) {
      frames.add(outbox.queue.remove().frame());
      bytes += frames.getLast().bytes();
    }
    if (loop.nowMs() >= outbox.ringAtMs) {
      outbox.ringAtMs = loop.nowMs() + RING_AGAIN_MS;
      Futures.logFailure(storage.touch(bell(to), loop.nonce().getBytes(UTF_8)), "Ringing " + to);
    }
    String key = folder(to) + context.self().id() + "." + HexFormat.of().toHexDigits(sent++);
    Futures.logFailure(
        storage.put(key, Letter.write(frames)).whenComplete((_, _) -> post(to, outbox)),
        "Writing to " + to);
    attend();
  }

  private CompletableFuture<Void> listen() {
    outboxes.values().removeIf(outbox -> !outbox.sending && loop.nowMs() >= outbox.ringAtMs);
    return storage
        .get(bell(context.self().id()))
        .thenAccept(
            found -> {
              Optional<String> ring = found.map(Blob::etag);
              if (ring.isPresent() && !ring.equals(lastRing)) {
                attend();
              }
              lastRing = ring;
            });
  }

  private void attend() {
    attentiveUntilMs = loop.nowMs() + ATTENTION_MS;
    if (!listing) {
      collect();
    }
  }

  private void collect() {
    listing = loop.nowMs() < attentiveUntilMs;
    if (listing) {
      Futures.logFailure(
          storage
              .listPage(folder(context.self().id()), "")
              .thenAccept(this::open)
              .whenComplete((_, _) -> context.life().after(LIST_PAUSE_MS, this::collect)),
          "Listing letters");
    }
  }

  /** Begins to read the oldest letters, as many as fit in an eighth of the buffer. */
  private void open(List<Listed> listed) {
    opened.retainAll(listed.stream().map(Listed::key).collect(Collectors.toSet()));
    List<Listed> letters = new ArrayList<>();
    for (Listed letter :
        listed.stream().sorted(Comparator.comparing(Listed::modifiedMs)).toList()) {
      if (readingBytes < context.bufferBytes() / 8 && opened.add(letter.key())) {
        letters.add(letter);
        readingBytes += letter.size();
      }
    }
    if (letters.isEmpty()) {
      return;
    }
    CompletableFuture<List<Optional<Blob>>> read =
        Futures.map(letters, letter -> storage.getRange(letter.key(), 0, (int) letter.size()));
    CompletableFuture<Void> done =
        delivered
            .thenCompose(_ -> read)
            .thenAccept(blobs -> deliver(letters.stream().map(Listed::key).toList(), blobs))
            .whenComplete((_, _) -> letters.forEach(letter -> readingBytes -= letter.size()));
    Futures.logFailure(done, "Reading letters");
    delivered = done.exceptionally(_ -> null);
  }

  private void deliver(List<String> keys, List<Optional<Blob>> letters) {
    Futures.logFailure(storage.delete(keys), "Deleting letters");
    for (int i = 0; i < keys.size() && !context.life().over(); i++) {
      if (letters.get(i).orElse(null) instanceof Blob letter) {
        deliver(keys.get(i), letter);
      }
    }
  }

  private void deliver(String key, Blob letter) {
    String from = key.substring(key.lastIndexOf('/') + 1, key.lastIndexOf('.'));
    try {
      Letter.read(letter.bytes()).forEach(frame -> receiver.accept(from, frame));
    } catch (IllegalArgumentException e) {
      LOG.error("{} is passed over, as {}. Its writes will be sent again.", key, e.getMessage());
    }
  }

  /** Deletes bells, and letters to the dead. A wrong clock can only cost a sender a retry. */
  private CompletableFuture<Void> sweep() {
    return storage
        .list(PREFIX)
        .thenCompose(
            all -> {
              List<String> old = all.stream().filter(this::isOld).map(Listed::key).toList();
              lastSwept = Set.copyOf(all);
              return storage.delete(old);
            });
  }

  private boolean isOld(Listed object) {
    return lastSwept.contains(object) || object.modifiedMs() < loop.wallMs() - SWEEP_MS;
  }

  /** Lists the letters to all nodes, without the bells. */
  public static CompletableFuture<List<Listed>> letters(Storage storage) {
    return storage
        .list(PREFIX)
        .thenApply(all -> all.stream().filter(object -> !object.key().endsWith(".bell")).toList());
  }

  private static String folder(String incarnation) {
    return PREFIX + incarnation + "/";
  }

  private static String bell(String incarnation) {
    return PREFIX + incarnation + ".bell";
  }
}
