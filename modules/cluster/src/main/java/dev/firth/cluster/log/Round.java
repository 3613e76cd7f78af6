package dev.firth.cluster.log;

import dev.firth.wire.TableRef;
import java.util.HexFormat;

/**
 * One attempt to commit writes whose shares lie in several logs. Its {@link Term} says whether they
 * count.
 *
 * @param number from 1, within the term
 */
public record Round(long term, long number) {
  public static final String PREFIX = "rounds/";

  /** The key of its term's record. */
  String key(TableRef table) {
    return PREFIX + table.uuid() + "/" + HexFormat.of().toHexDigits(term);
  }
}
