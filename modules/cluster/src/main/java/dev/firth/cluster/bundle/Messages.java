package dev.firth.cluster.bundle;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.ingest.BundlePart;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Proposal;
import dev.firth.runtime.Json;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a coordinator, or one of its heirs, says to an owner. */
final class Messages {
  private Messages() {}

  enum Verb {
    PING,
    PROPOSE,
    /** Carries the rows, and is answered like {@link #VOTE}. */
    LOG,
    VOTE,
    COMMIT,
    /** Only for aborts that the coordinator's record has. */
    ABORT,
    CANCEL,
    FENCE
  }

  /** One message about some of a coordinator's bundles. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Request(
      Verb verb,
      String coordinator,
      List<Long> bundles,
      @Nullable TableRef table,
      @Nullable Proposal proposal,
      @Nullable BundlePart part) {

    Request(Verb verb, String coordinator, List<Long> bundles) {
      this(verb, coordinator, bundles, null, null, null);
    }

    long bundle() {
      return bundles.getFirst();
    }
  }

  /**
   * A request on its way to one incarnation.
   *
   * @param recordedBelow the coordinator's record has the outcomes of its bundles below this
   * @param byLetter whether it comes through the store, so that asking again is slow
   */
  record Envelope(String to, String from, long recordedBelow, boolean byLetter, Request request) {}

  enum Status {
    YES,
    NO,
    /** The answer is not known yet. This only shows that the owner is there. */
    WAITING,
    /** The node is not that incarnation, or cannot serve. */
    GONE
  }

  /** An answer. {@code recordedBelow} goes with the bundles that a fence has found logged. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Reply(
      Status status,
      @Nullable Promise promise,
      List<BundlePart.Placed> placed,
      List<Long> logged,
      long recordedBelow) {

    static Reply of(Status status) {
      return new Reply(status, null, List.of(), List.of(), 0);
    }
  }

  /** An envelope with the rows of its part's pieces. */
  record Parcel(Envelope envelope, List<ByteBuffer> rows) {
    byte[] encode() {
      byte[] head = Json.write(envelope);
      ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + head.length + rowBytes());
      out.putInt(head.length).put(head);
      rows.forEach(piece -> out.put(piece.duplicate()));
      return out.array();
    }

    int rowBytes() {
      return rows.stream().mapToInt(ByteBuffer::remaining).sum();
    }

    static Parcel decode(byte[] bytes) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      byte[] head = new byte[in.getInt()];
      in.get(head);
      Envelope envelope = Json.read(head, Envelope.class);
      List<ByteBuffer> rows = new ArrayList<>();
      int at = in.position();
      if (envelope.request().part() instanceof BundlePart part) {
        for (BundlePart.Write write : part.writes()) {
          for (BundlePart.Piece piece : write.pieces()) {
            rows.add(in.slice(at, piece.length()));
            at += piece.length();
          }
        }
      }
      return new Parcel(envelope, rows);
    }
  }
}
