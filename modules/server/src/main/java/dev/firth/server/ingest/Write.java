package dev.firth.server.ingest;

import dev.firth.rows.BucketRows;
import dev.firth.server.auth.Caller;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Limits;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** A write that has been checked whole, and split by bucket. */
public record Write(
    Target target, String id, List<BucketRows> parts, long bytes, Basis.Claim claim) {
  public Write(Target target, String id, List<BucketRows> parts, long bytes) {
    this(target, id, parts, bytes, Basis.Claim.NEW);
  }

  public Write as(Basis.Claim other) {
    return new Write(target, id, parts, bytes, other);
  }

  /** Makes the checks that converting the rows did not: their size, and whose they are. */
  public static Write checked(Target target, String id, List<BucketRows> parts, Caller caller) {
    long bytes = 0;
    for (BucketRows part : parts) {
      bytes += part.bytes().remaining();
      caller.requireOwnRows(target.schema(), part.bytes(), part.rowCount());
    }
    requireSize(bytes);
    return new Write(target, id, parts, bytes);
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

  public Share share(BucketRows part, Place place) {
    int buckets = target.table().layout().buckets();
    return share(part, place, Share.wholeFrom(part.bucket(), buckets, parts, BucketRows::bucket));
  }

  Share share(BucketRows part, Place place, int wholeFrom) {
    return new Share(
        target.table().ref(),
        part.bucket(),
        id,
        place,
        target.schema().schemaId(),
        part.rowCount(),
        part.bytes(),
        false,
        wholeFrom,
        new Basis(target.revision(), target.schema().specId(), claim));
  }
}
