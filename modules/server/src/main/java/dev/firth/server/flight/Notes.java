package dev.firth.server.flight;

import dev.firth.runtime.Json;
import dev.firth.server.auth.RateLimiter;
import dev.firth.server.ingest.Intake;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import io.netty.util.concurrent.EventExecutor;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * What an {@link UpgradedCall} carries besides batches and their results: asks and grants, as in
 * the stream protocol, and signs of life. Each is JSON in {@code app_metadata}.
 */
final class Notes {
  /** A sender's {@link dev.firth.wire.Ask}. The bucket is its guess, for a call that is new. */
  record Ask(int bucket, int writes, long bytes, int firstBytes, int waitedMs) {
    static Ask parse(ByteBuffer metadata) {
      byte[] json = new byte[metadata.remaining()];
      metadata.duplicate().get(json);
      Ask ask;
      try {
        ask = Json.read(json, Ask.class);
      } catch (RuntimeException e) {
        throw new FirthException(ErrorCode.INVALID, "A message without a batch must be an ask", e);
      }
      if (ask.bucket < 0 || ask.waitedMs < 0 || ask.writes < 1 || ask.firstBytes < 1) {
        throw new FirthException(ErrorCode.INVALID, "An ask needs a bucket and a first write");
      }
      return ask;
    }
  }

  /**
   * What a sender says with a schema: its table's UUID and, after a space, the revision for which
   * it has converted its values. The first may be empty and the second 0.
   *
   * @param checksum that of the revision's schema, which may follow it after a dot, or 0
   * @param isFinal whether the sender gives up a batch that is outdated, as it cannot convert it
   * @param compareOnly whether batches are taken only as duplicates
   */
  record Meant(String uuid, int revision, int checksum, boolean isFinal, boolean compareOnly) {
    static final Meant ANY = new Meant("", 0, 0, false, false);

    static Meant parse(ByteBuffer metadata) {
      String[] words = StandardCharsets.UTF_8.decode(metadata).toString().split(" ", -1);
      List<String> flags = Arrays.stream(words).skip(2).toList();
      if (!List.of("final", "compare").containsAll(flags)) {
        throw new FirthException(
            ErrorCode.INVALID, "Only 'final' and 'compare' may follow a schema's revision");
      }
      try {
        String[] numbers = (words.length == 1 ? "0" : words[1]).split("\\.", 2);
        int checksum = numbers.length == 1 ? 0 : Integer.parseUnsignedInt(numbers[1]);
        return new Meant(
            words[0],
            Integer.parseUnsignedInt(numbers[0]),
            checksum,
            flags.contains("final"),
            flags.contains("compare"));
      } catch (NumberFormatException e) {
        throw new FirthException(ErrorCode.INVALID, "A schema's revision must be a number", e);
      }
    }

    boolean is(TableRef table) {
      return uuid.isEmpty() || uuid.equals(table.uuid().toString());
    }
  }

  private static final int MOST_NODES = 32;

  private final Results results;
  private final Intake intake;
  private final EventExecutor home;
  private final Inbox inbox;
  private final Supplier<List<String>> nodes;
  private List<String> toldNodes = List.of();
  private boolean hasToldOfLimit;

  Notes(
      Results results,
      Intake intake,
      EventExecutor home,
      Inbox inbox,
      Supplier<List<String>> nodes) {
    this.nodes = nodes;
    this.results = results;
    this.intake = intake;
    this.home = home;
    this.inbox = inbox;
    var _ = home.schedule(this::watch, Timeouts.REASSURE_MS, TimeUnit.MILLISECONDS);
  }

  void grant(long bytes) {
    results.note(Map.of("grant", bytes));
  }

  /** Names the rate that slows the call, for a sender that ends up giving writes up. */
  void heldBack(RateLimiter.Excess excess) {
    if (!hasToldOfLimit) {
      hasToldOfLimit = true;
      results.note(Map.of("alive", true, "limit", excess.reason()));
    }
  }

  /** A sender cannot ping within a call, so the node speaks whenever it may be kept waiting. */
  private void watch() {
    if (results.isClosed()) {
      return;
    }
    hasToldOfLimit = false;
    boolean awaited = inbox.takeArrivals() || results.isOwing();
    if ((!results.takeSpoken() && awaited) || !nodes.get().equals(toldNodes)) {
      intake.ping(this::reassure, home);
    }
    var _ = home.schedule(this::watch, Timeouts.REASSURE_MS, TimeUnit.MILLISECONDS);
  }

  private void reassure(Answer answer) {
    if (answer instanceof Answer.Refusal refusal) {
      results.abort(new FirthException(refusal.code(), refusal.message()));
    } else if (nodes.get().equals(toldNodes)) {
      results.note(Map.of("alive", true));
    } else {
      toldNodes = nodes.get();
      List<String> some = new ArrayList<>(toldNodes);
      Collections.shuffle(some);
      results.note(Map.of("alive", true, "nodes", some.stream().limit(MOST_NODES).toList()));
    }
  }
}
