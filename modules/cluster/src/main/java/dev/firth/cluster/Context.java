package dev.firth.cluster;

import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Storage;
import dev.firth.tables.StreamTables;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * What every part of one incarnation shares.
 *
 * @param bufferBytes the memory for rows that are not yet in an uploaded file
 */
public record Context(
    Member self,
    Lifetime life,
    Loop loop,
    Storage storage,
    Peers peers,
    ByteBufAllocator allocator,
    StreamTables streams,
    Counters counters,
    Overload overload,
    long bufferBytes) {

  public boolean isSelf(@Nullable Member member) {
    return member != null && member.id().equals(self.id());
  }
}
