package dev.firth.cluster.bundle;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.ingest.BundlePart;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Proposal;
import dev.firth.rows.BucketRows;
import dev.firth.wire.Lease;
import dev.firth.wire.TableRef;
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
    /** Asks the owner to show that it has not been taken over, so that its promises were true. */
    CONFIRM,
    FENCE;

    /** Whether the answer may have to wait for the log. */
    boolean waits() {
      return this != PING && this != PROPOSE && this != CANCEL;
    }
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
   */
  record Envelope(String to, String from, long recordedBelow, Request request) {}

  enum Status {
    YES,
    NO,
    /** As {@link #NO}, for a part that may fit with fewer writes. */
    TOO_LARGE,
    /** The answer is not known yet. This only shows that the owner is there. */
    WAITING,
    /** The node is not that incarnation, or cannot serve. */
    GONE
  }

  /** The bundles that a fence has found logged, and how far the owner has seen the record go. */
  record Fenced(List<Long> logged, long recordedBelow) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Reply(
      Status status,
      @Nullable Promise promise,
      BundlePart.@Nullable Placed placed,
      @Nullable Fenced fenced) {
    static Reply of(Status status) {
      return new Reply(status, null, null, null);
    }
  }

  /** An envelope with the rows of its part's pieces. */
  record Parcel(Envelope envelope, List<BucketRows> rows, Lease lease) {}
}
