package dev.firth.cluster.log;

import dev.firth.wire.TableRef;
import java.util.List;

/**
 * One table's shares within a stored segment, as its index describes them.
 *
 * @param position where the rows start in the segment
 */
public record Part(
    TableRef table, long slot, long loggedWallMs, long position, int length, List<Entry> entries) {}
