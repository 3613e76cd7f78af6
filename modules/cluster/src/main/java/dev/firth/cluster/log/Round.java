package dev.firth.cluster.log;

import dev.firth.wire.TableRef;
import java.util.HexFormat;

/**
 * An attempt of release 0.3.0 to commit writes whose shares lie in several logs. Its {@link Term}
 * says whether they count.
 *
 * @param number from 1, within the term
 */
public record Round(long term, long number) {
  /** The key of its term's record. */
  String key(TableRef table) {
    return "rounds/" + table.uuid() + "/" + HexFormat.of().toHexDigits(term);
  }
}
