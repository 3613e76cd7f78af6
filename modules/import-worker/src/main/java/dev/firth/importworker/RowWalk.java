package dev.firth.importworker;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import java.nio.ByteBuffer;

/** Goes through the values of an encoded row, at any depth. */
interface RowWalk {
  /** A value that holds no others, with where it starts and ends. */
  void leaf(Field field, ByteBuffer row, int from, int to);

  /** A list or map, before its items. */
  default void collection(int items) {}

  /** Returns the value's end. */
  default int walk(Field field, ByteBuffer row, int at) {
    if (field.children.length == 0) {
      int end = RowBytes.skip(field, row, at);
      leaf(field, row, at, end);
      return end;
    } else if (field.kind == Kind.STRUCT) {
      int next = at + RowBytes.bitmapBytes(field.children.length);
      for (int i = 0; i < field.children.length; i++) {
        next = RowBytes.bit(row, at, i) ? walk(field.children[i], row, next) : next;
      }
      return next;
    }
    int count = RowBytes.count(row, at);
    int next = at + RowBytes.countBytes(count);
    collection(count);
    for (Field item : field.children) {
      int bitmap = next;
      next += item.required ? 0 : RowBytes.bitmapBytes(count);
      for (int i = 0; i < count; i++) {
        next = item.required || RowBytes.bit(row, bitmap, i) ? walk(item, row, next) : next;
      }
    }
    return next;
  }
}
