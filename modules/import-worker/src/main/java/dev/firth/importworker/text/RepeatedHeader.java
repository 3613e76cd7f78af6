package dev.firth.importworker.text;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells a record that is the header again, or has its names in another order, as in files that were
 * joined. Columns of text would take it.
 */
final class RepeatedHeader {
  static final RepeatedHeader NEVER = new RepeatedHeader(new char[0][], new char[0], false);

  private final char[][] names;
  private final char[] byteOrderMark;

  /** For each first character, a bit for the length of each name. None if names would not fit. */
  private final long[] lengths = new long[32];

  final boolean allText;

  private RepeatedHeader(char[][] names, char[] byteOrderMark, boolean allText) {
    this.names = names;
    this.byteOrderMark = byteOrderMark;
    this.allText = allText;
    Stream.of(names)
        .filter(name -> allText && name.length > 0)
        .forEach(name -> lengths[name[0] & 31] |= 1L << name.length);
  }

  /** In a file of one column, a value may well be the column's name. */
  static RepeatedHeader of(List<String> header, CellText text, boolean allText) {
    return header.size() < 2
        ? NEVER
        : new RepeatedHeader(
            header.stream().map(text::spell).toArray(char[][]::new), text.spell("\uFEFF"), allText);
  }

  /** After a byte-order mark the parser does not see quotes, so there any first cell will do. */
  boolean hasCell(int cell, char[] text, int from, int to) {
    return cell < names.length
        && (Arrays.equals(text, from, to, names[cell], 0, names[cell].length)
            || (cell == 0
                && Arrays.equals(
                    text,
                    from,
                    Math.min(to, from + byteOrderMark.length),
                    byteOrderMark,
                    0,
                    byteOrderMark.length)));
  }

  /** A quick test that rules out most records. */
  boolean mayEndWithCellOf(int length) {
    return names.length > 0 && names[names.length - 1].length == length;
  }

  /** A quick test that rules out most cells. */
  boolean mayBeName(int first, int length) {
    return (lengths[first & 31] >>> length & 1) != 0;
  }

  /** Sets the bit of the name that a cell is, in any letter case. */
  void addName(char[] text, int from, int length, BitSet named) {
    String cell = new String(text, from, length);
    IntStream.range(0, names.length)
        .filter(i -> names[i].length == length && cell.equalsIgnoreCase(new String(names[i])))
        .limit(1)
        .forEach(named::set);
  }
}
