package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Carries an {@link Offer} that is too large for one call. Its JSON goes in parts, one after
 * another, and the sender then asks for the answer by its ticket, as often as it needs to.
 */
final class OfferParts {
  static final String PART = "tables.offer-part";
  static final String ASK = "tables.offer-ask";

  private static final int PART_BYTES = 3 << 20;

  /** The bytes of an offer from {@code start} on. */
  record Part(String ticket, int start, byte[] bytes) {}

  /** Asks what has become of an offer whose parts have all been sent. */
  record Ask(Offer.Envelope offer, int length) {}

  private static final class Arriving {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Loop.Timer expiry = () -> {};
  }

  private final Loop loop;
  private final Map<String, Arriving> byTicket = new HashMap<>();

  OfferParts(Loop loop) {
    this.loop = loop;
  }

  /** Sends each part once {@code call} has had the answer to the one before. */
  static CompletableFuture<Void> send(
      String ticket, byte[] offer, Function<byte[], CompletableFuture<byte[]>> call) {
    CompletableFuture<Void> sent = Futures.done();
    for (int start = 0; start < offer.length; start += PART_BYTES) {
      int from = start;
      int to = Math.min(offer.length, start + PART_BYTES);
      sent =
          sent.thenApply(_ -> new Part(ticket, from, Arrays.copyOfRange(offer, from, to)))
              .thenCompose(part -> call.apply(Json.write(part)))
              .thenAccept(_ -> {});
    }
    return sent;
  }

  /** Keeps a part that continues those before it. Any other is a repeat, or follows a lost one. */
  void add(Part part) {
    Arriving offer = byTicket.computeIfAbsent(part.ticket(), _ -> new Arriving());
    if (part.start() == offer.bytes.size()) {
      offer.bytes.writeBytes(part.bytes());
    }
    offer.expiry.cancel();
    offer.expiry = loop.schedule(Timing.VISIBLE_MS, () -> byTicket.remove(part.ticket()));
  }

  /** Gives the offer and forgets its parts. It fails if any is missing, so that all come again. */
  Offer take(Ask ask) {
    Arriving offer = byTicket.remove(ask.offer().ticket());
    if (offer != null) {
      offer.expiry.cancel();
    }
    if (offer == null || offer.bytes.size() != ask.length()) {
      throw new FirthException(ErrorCode.UNAVAILABLE, "Parts of the offer are missing");
    }
    return Json.read(offer.bytes.toByteArray(), Offer.class);
  }
}
