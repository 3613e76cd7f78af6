package dev.firth.sim.load;

import dev.firth.sim.check.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A write of several keys: some rows on each of some streams, sent as one. */
public final class WholeWrite {
  private static final long RETRY_AFTER_MS = 1_000;

  private WholeWrite() {}

  /** The streams began under the same N, and belong to one client from now on. */
  public static List<Write> send(List<Stream> streams, String id) {
    return send(streams, stream -> stream.begin(id));
  }

  public static List<Write> send(List<Stream> streams, String id, int rowsOnEach) {
    return send(streams, stream -> stream.begin(id, rowsOnEach));
  }

  private static List<Write> send(List<Stream> streams, Function<Stream, Write> share) {
    Sender sender = streams.getFirst().sender;
    streams.forEach(sender::adopt);
    Message message = begin(streams, share);
    sender.submit(message);
    return message.shares();
  }

  /** As over HTTP: it follows no other write, and after a refusal it is sent again. */
  public static List<Write> post(List<Stream> streams, String id) {
    Message message = begin(streams, id);
    post(message);
    return message.shares();
  }

  /** Sends a write of these streams once more, though it may not have been answered yet. */
  public static void repeat(List<Stream> streams, List<Write> shares, Consumer<Answer> then) {
    Stream first = streams.getFirst();
    Message message = new Message(streams, shares, first.schema());
    Share share = message.asOneShare(first.bucket(), true, Place.ALONE);
    first.sendOnce(first.node, message, share, Place.NO_TICKET, then);
  }

  /** Posts two writes under one ID at once, on streams of different buckets. One must win. */
  public static void race(List<Stream> some, List<Stream> others, String id) {
    Message one = begin(some, id);
    Message other = begin(others, id);
    one.shares().forEach(share -> share.racesWith(other.shares()));
    other.shares().forEach(share -> share.racesWith(one.shares()));
    post(one);
    post(other);
  }

  private static void post(Message message) {
    Stream first = message.streams().getFirst();
    first.sendOnce(
        first.node,
        message,
        message.asOneShare(first.bucket(), true, Place.ALONE),
        Place.NO_TICKET,
        answer -> {
          if (answer instanceof Answer.Refusal refusal
              && refusal.code() != ErrorCode.ID_REUSED
              && !first.dropped()) {
            first.node = first.clients.api().otherNode(first.node, "");
            first.world.after(RETRY_AFTER_MS, () -> post(message));
          }
        });
  }

  private static Message begin(List<Stream> streams, String id) {
    return begin(streams, stream -> stream.begin(id));
  }

  private static Message begin(List<Stream> streams, Function<Stream, Write> shareOf) {
    List<Write> shares = streams.stream().map(shareOf).toList();
    shares.forEach(share -> share.goesWith(shares));
    return new Message(List.copyOf(streams), shares, streams.getFirst().schema());
  }
}
