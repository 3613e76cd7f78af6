package dev.firth.rows;

import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.rows.format.Kind;
import dev.firth.rows.format.RowBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings rows to their table's current schema, as a query does: fields go by ID, a dropped one is
 * left out, an added one is null, and a promoted one is widened.
 */
public final class RowProjection {
  private final ByteBuffer in;
  private final Bytes out;

  private RowProjection(ByteBuffer rows) {
    in = RowBytes.littleEndian(rows);
    out = new Bytes(in.remaining());
  }

  public static boolean areCurrent(StreamLayout layout, List<LoggedRows> runs) {
    return runs.stream().allMatch(run -> run.schemaId() == layout.schemaId());
  }

  public static List<LoggedRows> toCurrent(StreamLayout layout, List<LoggedRows> runs) {
    Field current = layout.row(layout.schemaId());
    Map<Integer, Field> others = new HashMap<>();
    List<LoggedRows> projected = new ArrayList<>();
    for (LoggedRows run : runs) {
      ByteBuffer bytes = run.bytes();
      if (run.schemaId() != layout.schemaId()) {
        Field from = others.computeIfAbsent(run.schemaId(), layout::row);
        bytes = new RowProjection(bytes).rows(from, current, run.rowCount());
      }
      projected.add(
          new LoggedRows(run.bucket(), run.offset(), run.rowCount(), layout.schemaId(), bytes));
    }
    return projected;
  }

  private ByteBuffer rows(Field from, Field to, int count) {
    int at = in.position();
    for (int i = 0; i < count; i++) {
      at = struct(from, to, at);
    }
    return out.fitted();
  }

  /** Each of these methods returns the end of the value that it has read. */
  private int value(Field from, Field to, int at) {
    if (from.kind == Kind.STRUCT) {
      return struct(from, to, at);
    } else if (from.children.length > 0) {
      return collection(from, to, at);
    }
    int end = RowBytes.skip(from, in, at);
    if (from.kind == to.kind) {
      out.put(in, at, end - at);
    } else if (from.kind == Kind.INT && to.kind == Kind.LONG) {
      out.putLong(in.getInt(at));
    } else if (from.kind == Kind.FLOAT && to.kind == Kind.DOUBLE) {
      out.putLong(Double.doubleToRawLongBits(in.getFloat(at)));
    } else {
      throw new IllegalArgumentException(to.path + " went from " + from.type + " to " + to.type);
    }
    return end;
  }

  private int struct(Field from, Field to, int at) {
    int[] starts = new int[from.children.length];
    int end = at + RowBytes.bitmapBytes(starts.length);
    for (int i = 0; i < starts.length; i++) {
      starts[i] = end;
      end = RowBytes.bit(in, at, i) ? RowBytes.skip(from.children[i], in, end) : end;
    }
    int bitmap = out.putZeros(RowBytes.bitmapBytes(to.children.length));
    int source = -1;
    for (int i = 0; i < to.children.length; i++) {
      int id = to.children[i].id;
      boolean isNext = source + 1 < starts.length && from.children[source + 1].id == id;
      source = isNext ? source + 1 : from.indexOf(id);
      if (source >= 0 && RowBytes.bit(in, at, source)) {
        out.setBit(bitmap, i);
        value(from.children[source], to.children[i], starts[source]);
      }
    }
    return end;
  }

  /** A list's elements, or a map's keys and then its values. */
  private int collection(Field from, Field to, int start) {
    int count = RowBytes.count(in, start);
    int at = start + RowBytes.countBytes(count);
    out.putVarint(count);
    for (int child = 0; child < from.children.length; child++) {
      Field item = from.children[child];
      Field wanted = to.children[child];
      int present = at;
      at += item.required ? 0 : RowBytes.bitmapBytes(count);
      int bitmap = out.putZeros(wanted.required ? 0 : RowBytes.bitmapBytes(count));
      for (int i = 0; i < count; i++) {
        if (item.required || RowBytes.bit(in, present, i)) {
          if (!wanted.required) {
            out.setBit(bitmap, i);
          }
          at = value(item, wanted, at);
        }
      }
    }
    return at;
  }
}
