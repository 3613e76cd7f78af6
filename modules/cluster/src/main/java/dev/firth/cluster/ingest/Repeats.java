package dev.firth.cluster.ingest;

import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.rows.Retries;
import dev.firth.rows.RowSchema;
import dev.firth.rows.Spellings;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;

/**
 * Tells a retry from other rows under the same ID. Equal rows in one schema have equal bytes,
 * whatever format they were sent in, so a retry is encoded in its first try's schema and compared
 * with that one's digest. What cannot be compared is refused. Each table has its own.
 */
public final class Repeats {
  /** What a comparison shows. An ID may have several digests, and then the earliest here holds. */
  public enum Verdict {
    RETRY,

    /** The rows differ, but perhaps only by what an older schema could not hold. */
    OLDER_SCHEMA,
    OTHER_ROWS,
    /** The ID has no digest. */
    NO_DIGEST
  }

  /** So many pairs of schemas stay compiled. Repeats come in runs, from few of them. */
  private static final int KEPT_PAIRS = 32;

  private record Schemas(int revision, int retry, int first) {}

  private final SequencedMap<Schemas, Retries> compiled = new LinkedHashMap<>();

  void forgetSchemas() {
    compiled.clear();
  }

  /** Whether the first try may be in a schema that is newer than this layout. */
  public static boolean needsNewer(StreamLayout layout, List<Digest> first) {
    return first.stream()
        .anyMatch(digest -> digest.schemaId() > Collections.max(layout.schemas().keySet()));
  }

  /** Tries a share whose maps are sorted, and then with the NaNs that other senders would give. */
  public Verdict compare(StreamLayout layout, Share sorted, List<Digest> first) {
    Verdict verdict = compareAsIs(layout, sorted, first);
    boolean retry =
        verdict == Verdict.RETRY
            || withOtherNans(layout, sorted)
                .anyMatch(other -> compareAsIs(layout, other, first) == Verdict.RETRY);
    return retry ? Verdict.RETRY : verdict;
  }

  private static Stream<Share> withOtherNans(StreamLayout layout, Share share) {
    Schema schema = layout.schemas().get(share.schemaId());
    if (schema == null || TypeUtil.find(schema, Repeats::isFloating) == null) {
      return Stream.empty();
    }
    Spellings spellings = new Spellings(RowSchema.of(layout, share.schemaId()));
    return Stream.of(false, true)
        .map(negative -> spellings.withPlainNans(share.rows(), negative))
        .filter(rows -> !rows.equals(share.rows()))
        .map(share::with);
  }

  private static boolean isFloating(Type type) {
    return type.typeId() == Type.TypeID.FLOAT || type.typeId() == Type.TypeID.DOUBLE;
  }

  private Verdict compareAsIs(StreamLayout layout, Share share, List<Digest> first) {
    return first.stream()
        .map(digest -> compare(layout, share, digest))
        .min(Comparator.naturalOrder())
        .orElse(Verdict.NO_DIGEST);
  }

  private Verdict compare(StreamLayout layout, Share share, Digest first) {
    Stream<Retries.Encoded> encodings = Stream.of(new Retries.Encoded(share.rows(), false));
    if (share.schemaId() != first.schemaId()) {
      if (!layout.schemas().keySet().containsAll(Set.of(share.schemaId(), first.schemaId()))) {
        return Verdict.OLDER_SCHEMA;
      }
      encodings =
          retries(layout, share.schemaId(), first.schemaId())
              .encodings(share.rows(), share.rowCount());
    }
    boolean[] widened = {false};
    if (encodings.anyMatch(
        encoded -> {
          widened[0] |= encoded.widened();
          return encoded.rows().hasRemaining() && first.matches(encoded.rows());
        })) {
      return Verdict.RETRY;
    }
    return widened[0] ? Verdict.OLDER_SCHEMA : Verdict.OTHER_ROWS;
  }

  private Retries retries(StreamLayout layout, int retry, int first) {
    Retries found =
        compiled.computeIfAbsent(
            new Schemas(layout.revision(), retry, first), _ -> new Retries(layout, retry, first));
    if (compiled.size() > KEPT_PAIRS) {
      compiled.pollFirstEntry();
    }
    return found;
  }

  /** The refusal for any verdict but a retry. None of them changes the table. */
  public static Answer.Refusal refusal(
      Verdict verdict, String id, Object bucket, List<Digest> first) {
    int schemaId = first.isEmpty() ? Answer.Refusal.NO_SCHEMA : first.getFirst().schemaId();
    String used = "The ID '%s' was used in %s".formatted(id, bucket);
    return switch (verdict) {
      case OLDER_SCHEMA ->
          new Answer.Refusal(
              ErrorCode.CONFLICT,
              used
                  + " with a newer schema. To have the rows compared, send them in the table's current schema under the same ID.",
              schemaId);
      case OTHER_ROWS ->
          new Answer.Refusal(
              ErrorCode.ID_REUSED,
              "The ID '%s' was used for other rows in %s. Each write needs its own ID."
                  .formatted(id, bucket),
              schemaId);
      case NO_DIGEST ->
          new Answer.Refusal(
              ErrorCode.CONFLICT,
              used
                  + " by a write whose rows cannot be compared with these. New rows need a new ID. If these are that write's, it was stored: do not send them under a new ID, but look for them in the table.");
      case RETRY -> throw new IllegalArgumentException("A retry is not refused");
    };
  }

  /** Whether the sending with this stub is the one that was logged, and so has lost its answer. */
  public static boolean wasSentAs(Promise.Seen first, int stub) {
    return first.recent() instanceof Sighting.Recent logged && stub != 0 && logged.stub() == stub;
  }

  /** The answer to a retry of so many rows: the one that was lost, or else that of a duplicate. */
  public static Answer.Ack ack(Promise.Seen first, int rowCount, boolean lost, String owner) {
    Sighting.Recent logged = first.recent();
    if (lost && logged != null) {
      int bucket = logged.buckets() == 0 ? first.bucket() : first.bucket() % logged.buckets();
      String itsOwner =
          logged.epoch() == first.epoch() && logged.buckets() == 0
              ? owner
              : Answer.Ack.FORMER_OWNER;
      return new Answer.Ack(
          bucket, logged.epoch(), logged.offset(), logged.rowCount(), false, itsOwner);
    }
    long offset = logged != null && logged.buckets() == 0 ? logged.offset() : Answer.Ack.NO_OFFSET;
    return new Answer.Ack(first.bucket(), first.epoch(), offset, rowCount, true, owner);
  }

  static List<Digest> digests(Sighting first) {
    return switch (first) {
      case Sighting.Recent recent -> recent.digests();
      case Sighting.Old old -> old.digests();
      default -> throw new IllegalArgumentException("There is no first try in " + first);
    };
  }
}
