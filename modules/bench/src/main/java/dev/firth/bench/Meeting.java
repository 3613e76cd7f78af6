package dev.firth.bench;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** How the processes of a run signal and send each other data, through a {@link Mailbox}. */
public final class Meeting {
  private static final ObjectMapper CBOR = new CBORMapper();
  private static final String FAILED = "failed";
  private static final int PAGE_BYTES = 16 << 20;
  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 250;

  /** Long enough for any step but the load itself, which nobody spends waiting here. */
  private static final Duration PATIENCE = Duration.ofMinutes(30);

  private final Mailbox mailbox;

  private record Page(List<byte[]> items, boolean last) {}

  public Meeting(Mailbox mailbox) {
    this.mailbox = mailbox;
  }

  public void post(String name, Object message) throws IOException {
    mailbox.put(name, CBOR.writeValueAsBytes(message));
  }

  /** Makes every process that waits here fail, for this reason. */
  public void abandon(String reason) throws IOException {
    if (mailbox.get(FAILED).isEmpty()) {
      post(FAILED, reason);
    }
  }

  /** The message, if it has been posted. */
  public <T> Optional<T> peek(String name, Class<T> type) throws IOException {
    Optional<byte[]> bytes = mailbox.get(name);
    return bytes.isEmpty() ? Optional.empty() : Optional.of(CBOR.readValue(bytes.get(), type));
  }

  /** Fails if the run has been abandoned. */
  public void checkAlive() throws IOException {
    Optional<String> reason = peek(FAILED, String.class);
    if (reason.isPresent()) {
      throw new IOException(reason.get());
    }
  }

  public <T> T await(String name, Class<T> type) throws IOException, InterruptedException {
    long start = System.nanoTime();
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      Optional<T> message = peek(name, type);
      if (message.isPresent()) {
        return message.get();
      }
      checkAlive();
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw new IOException("No process posted '" + name + "' in " + PATIENCE);
      }
      Thread.sleep(pauseMs);
    }
  }

  /** Waits for the message that each shard posts as {@code name-index}. */
  public <T> List<T> gather(String name, int shards, Class<T> type) {
    return Parallel.map(indexes(shards), shard -> await(name + "-" + shard, type));
  }

  /** Sends each item to the shard that it belongs to, and returns what all shards sent here. */
  public <T> List<T> shuffle(
      String step, Slice self, List<T> items, ToIntFunction<T> shardOf, Class<T> type) {
    List<List<T>> outgoing = new ArrayList<>();
    indexes(self.count()).forEach(shard -> outgoing.add(new ArrayList<>()));
    items.forEach(item -> outgoing.get(shardOf.applyAsInt(item)).add(item));
    JavaType itemType = CBOR.constructType(type);
    return Parallel.<Integer, List<T>>map(
            indexes(self.count()),
            self.count(),
            other -> {
              if (other == self.index()) {
                return outgoing.get(other);
              }
              send(step + "-" + self.index() + "-" + other, outgoing.get(other));
              return receive(step + "-" + other + "-" + self.index(), itemType);
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private void send(String name, List<?> items) throws IOException {
    List<byte[]> page = new ArrayList<>();
    int pages = 0;
    long bytes = 0;
    for (Object item : items) {
      page.add(CBOR.writeValueAsBytes(item));
      bytes += page.getLast().length;
      if (bytes >= PAGE_BYTES) {
        post(name + "-" + pages++, new Page(page, false));
        page.clear();
        bytes = 0;
      }
    }
    post(name + "-" + pages, new Page(page, true));
  }

  private <T> List<T> receive(String name, JavaType type) throws IOException, InterruptedException {
    List<T> items = new ArrayList<>();
    for (int pages = 0; ; pages++) {
      Page page = await(name + "-" + pages, Page.class);
      for (byte[] item : page.items) {
        items.add(CBOR.readValue(item, type));
      }
      if (page.last) {
        return items;
      }
    }
  }

  private static List<Integer> indexes(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
