package dev.firth.cluster.log;

import dev.firth.wire.TableRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One table's shares within a stored segment, as its index describes them.
 *
 * @param loggedWallMs none of its shares is earlier
 * @param throughWallMs none is later. For a tentative part, that is known only with its outcome.
 * @param round null unless the shares are tentative, and count only if this was committed
 * @param position where the rows start in the segment
 */
public record Part(
    TableRef table,
    long slot,
    long loggedWallMs,
    long throughWallMs,
    @Nullable Round round,
    long position,
    int length,
    List<Entry> entries) {

  public Part through(long wallMs) {
    return new Part(
        table,
        slot,
        loggedWallMs,
        Math.max(loggedWallMs, wallMs),
        round,
        position,
        length,
        entries);
  }
}
