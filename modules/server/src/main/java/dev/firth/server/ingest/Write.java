package dev.firth.server.ingest;

import dev.firth.rows.BadRows;
import dev.firth.rows.BucketRows;
import dev.firth.rows.StreamLayout;
import dev.firth.server.auth.Caller;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Home;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;

/**
 * A write that has been converted and checked.
 *
 * @param bucket that of all its rows, or {@link #SPREAD}
 * @param rows in the order written. There may be none.
 * @param badRows those of them that stand for rows which did not fit
 */
public record Write(
    Target target,
    String id,
    int bucket,
    int rowCount,
    ByteBuffer rows,
    Basis.Claim claim,
    List<BadRows.Row> badRows) {
  /** Stands for the bucket of rows that fall in several. */
  public static final int SPREAD = -1;

  /** Makes the checks that converting the rows did not: their size, and whose they are. */
  public static Write checked(
      Target target, String id, List<BucketRows> parts, List<BadRows.Row> badRows, Caller caller) {
    requireSize(parts.stream().mapToLong(part -> part.bytes().remaining()).sum());
    ByteBuffer rows = parts.isEmpty() ? ByteBuffer.allocate(0) : BucketRows.joined(parts);
    int rowCount = parts.stream().mapToInt(BucketRows::rowCount).sum();
    int bucket = parts.size() > 1 ? SPREAD : parts.isEmpty() ? 0 : parts.getFirst().bucket();
    caller.requireOwnRows(target.schema(), rows, rowCount);
    return new Write(target, id, bucket, rowCount, rows, Basis.Claim.NEW, badRows);
  }

  /**
   * Converts a write that the table no longer takes as it once would have, so that it can be
   * compared as a repeat. Throws the misfit if the table never took such a write.
   */
  public static Write inEarlierSchema(
      Target target, FirthException misfit, Function<Target, Write> conversion) {
    for (Target earlier : target.earlier().toList()) {
      try {
        Write write = conversion.apply(earlier);
        if (!write.isEmpty()) {
          return write.asRepeat();
        }
      } catch (FirthException _) {
        // It may fit one that is earlier still.
      }
    }
    throw misfit;
  }

  /** The same, to be taken only as a duplicate. */
  public Write asRepeat() {
    return as(Basis.Claim.REPEAT);
  }

  Write as(Basis.Claim other) {
    return new Write(target, id, bucket, rowCount, rows, other, badRows);
  }

  /** The same rows, in a bucket that their sender has chosen. */
  public Write in(int chosen) {
    return new Write(target, id, chosen, rowCount, rows, claim, badRows);
  }

  Write withId(String other) {
    return new Write(target, other, bucket, rowCount, rows, claim, badRows);
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  public boolean isSpread() {
    return bucket == SPREAD;
  }

  public long bytes() {
    return rows.remaining();
  }

  /** The bucket of its ID, whose owner is the best to coordinate it. */
  public int home() {
    StreamLayout layout = target.table().layout();
    return Home.of(id, layout.keyText(), layout.buckets());
  }

  /** The answer to a write that was only to be compared, and whose ID is new. */
  public static FirthException unused(String id) {
    return new FirthException(ErrorCode.NOT_FOUND, "No write has the ID '" + id + "'");
  }

  public static void requireSize(long bytes) {
    if (bytes > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A write may take %d bytes, and this takes %d".formatted(Limits.WRITE_BYTES, bytes));
    }
  }

  /** Decodes an ID strictly, since replacing bad bytes would make different IDs equal. */
  public static String parseId(ByteBuffer bytes) {
    try {
      String id = StandardCharsets.UTF_8.newDecoder().decode(bytes.duplicate()).toString();
      Frames.checkIdOfWrite(id);
      return id;
    } catch (CharacterCodingException _) {
      throw new FirthException(ErrorCode.INVALID, "A write ID must be UTF-8 text");
    }
  }

  /** Goes to the bucket of its rows or, if it is spread, to its home. */
  public Share share(Place place) {
    return isSpread() ? spreadShare(home(), place) : share(bucket, place, false);
  }

  /** Goes to a bucket whose owner is to coordinate it. */
  public Share spreadShare(int coordinator, Place place) {
    return share(coordinator, place, true);
  }

  private Share share(int to, Place place, boolean spread) {
    Basis basis = new Basis(target.revision(), target.schema().specId(), claim);
    return new Share(
        target.table().ref(),
        to,
        id,
        place,
        target.schema().schemaId(),
        rowCount,
        rows,
        false,
        basis,
        spread);
  }
}
