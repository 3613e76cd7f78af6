package dev.firth.rows;

import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Moves a write's rows to a later schema by their columns' names, when their text is gone. */
public final class ByName {
  private ByName() {}

  /**
   * The rows as their text would have been read in the later schema. Throws INVALID if they do not
   * fit it, or if only the text could tell.
   */
  public static List<BucketRows> convert(RowSchema from, RowSchema to, List<BucketRows> parts) {
    requireSameFormerNames(from.row(), to.row());
    int rowCount = parts.stream().mapToInt(BucketRows::rowCount).sum();
    ByteBuffer rows = BucketRows.joined(parts);
    Retries.Encoded moved =
        new Retries(from, to, Map.of()).encodings(rows, rowCount).findFirst().orElseThrow();
    if (moved.widened()) {
      throw changed("a float column that the rows were read for is now a double");
    } else if (!moved.rows().hasRemaining()) {
      throw changed("a column that the rows were read for has been dropped, or has another type");
    }
    Bytes out = new Bytes(moved.rows().remaining());
    out.put(moved.rows(), moved.rows().position(), moved.rows().remaining());
    return to.split(out, rowCount);
  }

  /** Encoded rows do not show by which of its names a column was filled. */
  private static void requireSameFormerNames(Field from, Field to) {
    for (String name : from.childNames()) {
      Field child = from.children[from.indexOf(name)];
      int place = to.indexOf(name);
      if (place >= 0 && place != to.indexOf(child.name)) {
        throw changed("'%s' is no longer a name of column '%s'".formatted(name, child.path));
      } else if (place >= 0) {
        requireSameFormerNames(child, to.children[place]);
      }
    }
  }

  private static FirthException changed(String how) {
    return new FirthException(ErrorCode.INVALID, "The table has changed: " + how);
  }
}
