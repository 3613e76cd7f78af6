package dev.firth.cluster.log;

import dev.firth.tables.Flush;
import dev.firth.wire.TableRef;
import java.util.HexFormat;

/**
 * One attempt to commit writes whose shares lie in several logs. Its {@link Term} says whether they
 * count.
 *
 * @param number from 1, within the term
 * @param parts how many logs get shares in it. An owner that has only repeats logs nothing.
 */
public record Round(long term, long number, int parts) {
  public static final String PREFIX = "rounds/";

  /** What keeps its parts in one version. */
  public Flush.Tie tie() {
    return new Flush.Tie(term, number, parts);
  }

  /** The key of its term's record. */
  String key(TableRef table) {
    return PREFIX + table.uuid() + "/" + HexFormat.of().toHexDigits(term);
  }
}
