package dev.firth.server.net;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients' connections within their share of the node's memory and open files, so that they
 * cannot cut it off from the store. Any thread may call.
 */
public final class Connections {
  /**
   * Connections past the limit that may wait to say who they are. Other nodes and health probes use
   * the clients' port, and a node that they could not reach would be taken for dead.
   */
  private static final int LOBBY = 256;

  private static final AttributeKey<Seat> SEAT = AttributeKey.valueOf("seat");

  /** The most that clients may hold. */
  public record Limits(long bytes, long files) {
    /** Leaves an eighth of the process's files, and at least 512, for the node's own use. */
    public static Limits within(long bytes, long processFiles) {
      return new Limits(bytes, processFiles - Math.max(2 * LOBBY, processFiles / 8));
    }
  }

  /** What one connection or call holds, until it is given up. */
  public final class Seat {
    private final long ownBytes;
    private final int ownFiles;
    private final boolean inLobby;
    private boolean given;

    private Seat(long ownBytes, int ownFiles, boolean inLobby) {
      this.ownBytes = ownBytes;
      this.ownFiles = ownFiles;
      this.inLobby = inLobby;
    }

    /** Whether its holder is past the limit, and may stay only if it is a node. */
    public boolean isInLobby() {
      return inLobby && !given;
    }

    public void giveUp() {
      synchronized (Connections.this) {
        if (!given) {
          given = true;
          bytes -= ownBytes;
          files -= ownFiles;
          waiting -= inLobby ? 1 : 0;
        }
      }
    }
  }

  private final Limits limits;
  private long bytes;
  private long files;
  private int waiting;

  public Connections(Limits limits) {
    this.limits = limits;
  }

  public static FirthException full() {
    return new FirthException(
        ErrorCode.OVERLOADED, "The node has as many connections as it can hold; try another");
  }

  /** The seat of a connection that an {@link #acceptor} let in. */
  public static Seat seatOf(Channel channel) {
    return channel.attr(SEAT).get();
  }

  public synchronized long open() {
    return files;
  }

  /** How much of the tighter limit is used, from 0 to 1. */
  public synchronized double fullness() {
    return Math.max((double) bytes / limits.bytes(), (double) files / limits.files());
  }

  /** A seat for a call on a connection that has one. Throws {@link #full} if there is no room. */
  public Seat seatCall(long callBytes) {
    Seat seat = seat(callBytes, 0, false);
    if (seat == null) {
      throw full();
    }
    return seat;
  }

  /** A handler for a listening channel, which closes at once each connection that gets no seat. */
  public ChannelHandler acceptor(long bytesEach, boolean withLobby) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object accepted) {
        Channel channel = (Channel) accepted;
        Seat seat = seat(bytesEach, 1, withLobby);
        if (seat == null) {
          channel.unsafe().closeForcibly(); // It has no thread yet, which close() needs.
          return;
        }
        channel.attr(SEAT).set(seat);
        channel.closeFuture().addListener(_ -> seat.giveUp());
        context.fireChannelRead(channel);
      }
    };
  }

  private synchronized @Nullable Seat seat(long moreBytes, int moreFiles, boolean withLobby) {
    if (bytes + moreBytes <= limits.bytes() && files + moreFiles <= limits.files()) {
      bytes += moreBytes;
      files += moreFiles;
      return new Seat(moreBytes, moreFiles, false);
    } else if (withLobby && waiting < LOBBY) {
      waiting++;
      return new Seat(0, 0, true);
    }
    return null;
  }
}
