package dev.firth.cluster.ingest;

import dev.firth.ids.Digest;
import dev.firth.ids.Sighting;
import dev.firth.rows.Retries;
import dev.firth.rows.RowSchema;
import dev.firth.rows.Spellings;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;

/**
 * Tells a retry from other rows under the same ID. Equal rows in one schema have equal bytes,
 * whatever format they were sent in, so a retry is encoded in its first try's schema and compared
 * with that one's digest. What cannot be compared is refused. {@link BareIds} judges where there is
 * no digest. Each table has its own.
 */
final class Repeats {
  /** What a comparison shows. An ID may have several digests, and then the earliest here holds. */
  enum Verdict {
    RETRY,
    /**
     * A doubling has parted the share from other rows of its write, and its sender can join them.
     */
    PARTED,
    /** The rows differ, but may be only part of a share, and the sender does not say. */
    PERHAPS_PARTED,
    /** The rows differ, but perhaps only by what an older schema could not hold. */
    OLDER_SCHEMA,
    OTHER_ROWS,
    /** The ID has no digest, and the rows have not been found in the table. */
    NOT_FOUND
  }

  /** So many pairs of schemas stay compiled. Repeats come in runs, from few of them. */
  private static final int KEPT_PAIRS = 32;

  private record Schemas(int revision, int retry, int first) {}

  private final SequencedMap<Schemas, Retries> compiled = new LinkedHashMap<>();

  void forgetSchemas() {
    compiled.clear();
  }

  /** Whether the first try may be in a schema that is newer than this layout. */
  static boolean needsNewer(StreamLayout layout, Sighting first) {
    if (first instanceof Sighting.Never) {
      return false;
    }
    int newest = Collections.max(layout.schemas().keySet());
    return digests(first).stream().anyMatch(digest -> digest.schemaId() > newest);
  }

  /**
   * Whether the share's rows all fell in one bucket when the first try, now inherited, was made. An
   * ID without a digest is of release 0.1.0, which had no doublings.
   */
  static boolean fitsEarlierBucket(StreamTable table, Share share, Sighting first) {
    if (first instanceof Sighting.Never) {
      return false;
    }
    IntStream counts =
        BareIds.isBare(first)
            ? IntStream.of(table.firstBuckets())
            : digests(first).stream().mapToInt(Digest::buckets).filter(n -> n != 0);
    return counts.anyMatch(
        n ->
            RowSchema.of(table.layout().withBuckets(n), share.schemaId())
                .allIn(share.rows(), share.rowCount(), share.bucket() % n));
  }

  /**
   * Tries the share with its maps sorted, as they are logged now, and as it came, as they once
   * were. It then tries both with the NaNs that other senders would have given.
   */
  Verdict compare(StreamLayout layout, Share share, Share sorted, Sighting first) {
    Verdict verdict = compare(layout, sorted, first);
    if (verdict == Verdict.RETRY || verdict == Verdict.PARTED) {
      return verdict;
    }
    boolean retry =
        Stream.of(sorted, share)
            .distinct()
            .flatMap(one -> Stream.concat(Stream.of(one), withOtherNans(layout, one)))
            .skip(1)
            .anyMatch(other -> compare(layout, other, first) == Verdict.RETRY);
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

  Verdict compare(StreamLayout layout, Share share, Sighting first) {
    if (first instanceof Sighting.Recent recent
        && recent.buckets() == 0
        && recent.rowCount() != share.rowCount()) {
      return Verdict.OTHER_ROWS;
    }
    return digests(first).stream()
        .map(digest -> compare(layout, share, digest))
        .min(Comparator.naturalOrder())
        .orElse(Verdict.NOT_FOUND);
  }

  private Verdict compare(StreamLayout layout, Share share, Digest first) {
    if (first.buckets() != 0 && share.wholeFrom() > first.buckets()) {
      return Verdict.PARTED;
    }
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
    } else if (first.buckets() != 0 && share.wholeFrom() == 0) {
      return Verdict.PERHAPS_PARTED;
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
  static Answer.Refusal refusal(Verdict verdict, String id, Object bucket) {
    String used = "The ID '%s' was used in %s".formatted(id, bucket);
    String parted =
        used + " before its buckets were doubled, and these rows may be part of that write. ";
    return switch (verdict) {
      case PARTED ->
          new Answer.Refusal(
              ErrorCode.SHARE_PARTED,
              parted + "To have them compared, send the write's rows unsplit under the same ID.");
      // Such a sender knows only the codes of release 0.1.0, and would retry any other for ever.
      case PERHAPS_PARTED ->
          new Answer.Refusal(
              ErrorCode.CONFLICT,
              parted + "To have them compared, upgrade the client and send it under the same ID.");
      case OLDER_SCHEMA ->
          new Answer.Refusal(
              ErrorCode.CONFLICT,
              used
                  + " with a newer schema. To have the rows compared, send them in the table's current schema under the same ID.");
      case OTHER_ROWS ->
          new Answer.Refusal(
              ErrorCode.ID_REUSED,
              "The ID '%s' was used for other rows in %s. Each write needs its own ID."
                  .formatted(id, bucket));
      case NOT_FOUND ->
          new Answer.Refusal(
              ErrorCode.CONFLICT,
              used
                  + " by release 0.1.0, and these rows were not found in the table. New rows need a new ID. If they are that write's, it was written: do not send it again.");
      case RETRY -> throw new IllegalArgumentException("A retry is not refused");
    };
  }

  private static List<Digest> digests(Sighting first) {
    return switch (first) {
      case Sighting.Recent recent -> List.of(recent.toDigest());
      case Sighting.Old old -> old.digests();
      default -> throw new IllegalArgumentException("There is no first try in " + first);
    };
  }
}
