package dev.firth.server.net;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Timeouts;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps clients' connections within their share of the node's memory and open files, so that they
 * cannot cut it off from the store. The last quarter is kept for clients that have no other
 * connection. When that is used up, optional ones and those that have long been unused make way.
 * Any thread may call.
 */
public final class Connections {
  /**
   * Connections past the limit that may wait to say who they are. Other nodes and health probes use
   * the clients' port, and a node that they could not reach would be taken for dead.
   */
  private static final int LOBBY = 256;

  /** Evicted connections that their threads have yet to close. */
  private static final int CLOSING = 256;

  /** The pools of the two store threads and of the heartbeats' thread. */
  private static final int STORE_FILES = 3 * 1024;

  /** The JVM's own, and connections to other nodes that are not counted yet. */
  private static final int OTHER_FILES = 512;

  private static final double OPTIONAL_UP_TO = 0.75;
  private static final long SEARCH_SPACING_MS = 250;

  private static final AttributeKey<Seat> SEAT = AttributeKey.valueOf("seat");

  /** The most that clients may hold. */
  public record Limits(long bytes, long files) {
    /** Keeps back the files that the node itself may need, up to half of the process's. */
    public static Limits within(long bytes, long processFiles) {
      long own = Math.max(STORE_FILES + LOBBY + CLOSING + OTHER_FILES, processFiles / 8);
      return new Limits(bytes, processFiles - Math.min(own, processFiles / 2));
    }
  }

  /** What one connection or call holds, until it is given up. */
  public final class Seat {
    private final long ownBytes;
    private final int ownFiles;
    private final @Nullable Semaphore waitsIn;
    private final Runnable hangUp;
    private volatile long usedAtMs = clock.getAsLong();
    private long keptBytes;
    private boolean given;
    private boolean optional;
    private boolean evicted;
    private boolean ofNode;

    private Seat(long ownBytes, int ownFiles, @Nullable Semaphore waitsIn, Runnable hangUp) {
      this.hangUp = hangUp;
      this.ownBytes = ownBytes;
      this.ownFiles = ownFiles;
      this.waitsIn = waitsIn;
    }

    /** Whether its holder is past the limit, and may stay only if it is a node. */
    public boolean isInLobby() {
      return waitsIn != null && !given;
    }

    /** Notes that its holder has made a request that it had the right to make. */
    public void used() {
      usedAtMs = clock.getAsLong();
    }

    /** Counts so many bytes beyond the usual as its holder's, if there is room for them. */
    public boolean tryKeep(long total) {
      synchronized (Connections.this) {
        boolean fits = !given && bytes + total - keptBytes <= limits.bytes();
        if (fits) {
          bytes += total - keptBytes;
          keptBytes = total;
        }
        return fits;
      }
    }

    /** Notes that its holder can do without it. Throws {@link #full} if others may need it. */
    public void makeOptional() {
      synchronized (Connections.this) {
        optional = true;
        if (fullness() > OPTIONAL_UP_TO) {
          throw full();
        }
      }
    }

    /** Notes that its holder is another node. That is never evicted, and clients get less. */
    public void giveToNode() {
      synchronized (Connections.this) {
        if (!given) {
          vacate();
          ofNode = true;
          nodeLinks++;
        }
      }
    }

    /** Its connection has closed, or its call has ended. */
    public void giveUp() {
      synchronized (Connections.this) {
        vacate();
        closing -= evicted ? ownFiles : 0;
        nodeLinks -= ofNode ? 1 : 0;
        evicted = false;
        ofNode = false;
      }
    }

    private void evict() {
      vacate();
      evicted = true;
      closing += ownFiles;
      hangUp.run();
    }

    private void vacate() {
      if (!given) {
        given = true;
        seats.remove(this);
        bytes -= ownBytes + keptBytes;
        files -= ownFiles;
        if (waitsIn != null) {
          waitsIn.release();
        }
      }
    }
  }

  private final Limits limits;
  private final LongSupplier clock;
  private final BooleanSupplier heapHasRoom;
  private final Semaphore lobby = new Semaphore(LOBBY);
  private final Semaphore nodesLobby = new Semaphore(LOBBY);
  private final Set<Seat> seats = new HashSet<>();
  private volatile Set<InetAddress> nodeAddresses = Set.of();
  private long searchAtMs = Long.MIN_VALUE;
  private long bytes;
  private long files;
  private int closing;
  private int nodeLinks;

  public Connections(Limits limits, LongSupplier clockMs) {
    this(limits, clockMs, () -> true);
  }

  public Connections(Limits limits, LongSupplier clockMs, BooleanSupplier heapHasRoom) {
    this.heapHasRoom = heapHasRoom;
    this.clock = clockMs;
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

  /** See {@link Seat#used}. Channels that no acceptor let in have no seat to keep. */
  public static void used(Channel channel) {
    if (channel.attr(SEAT).get() instanceof Seat seat) {
      seat.used();
    }
  }

  /** Sets the addresses that have a lobby of their own, which other machines cannot fill. */
  public void expectNodesAt(Set<InetAddress> addresses) {
    nodeAddresses = Set.copyOf(addresses);
  }

  public boolean expectsNodeAt(InetAddress address) {
    return nodeAddresses.contains(address);
  }

  public synchronized long open() {
    return files;
  }

  /** How much of the tighter limit is used, from 0 to 1. */
  public synchronized double fullness() {
    return Math.max((double) bytes / limits.bytes(), (double) filesInUse() / limits.files());
  }

  /** A seat for a call on a connection that has one. Throws {@link #full} if there is no room. */
  public Seat seatCall(long callBytes, Runnable hangUp) {
    Seat seat = seat(callBytes, 0, hangUp);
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
        Seat free = seat(bytesEach, 1, Refusals.closer(channel));
        Seat seat = free == null && withLobby ? seatInLobby(channel) : free;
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

  /** The memory that they take. It takes no lock, and may be a moment out of date. */
  public long bytes() {
    return bytes;
  }

  private boolean fits(long moreBytes, int moreFiles) {
    return bytes + moreBytes <= limits.bytes()
        && filesInUse() + moreFiles <= limits.files()
        && heapHasRoom.getAsBoolean();
  }

  /** For each link from another node, there is likely one to it. */
  private long filesInUse() {
    return files + 2L * nodeLinks;
  }

  /**
   * The search visits every seat, so it is made a few times a second at most, and frees several.
   */
  private void evictUnused() {
    long nowMs = clock.getAsLong();
    if (nowMs < searchAtMs) {
      return;
    }
    searchAtMs = nowMs + SEARCH_SPACING_MS;
    record Unused(Seat seat, long sinceMs) {}
    List<Unused> oldest =
        seats.stream()
            .map(seat -> new Unused(seat, seat.usedAtMs))
            .filter(
                unused -> unused.seat().optional || nowMs - unused.sinceMs() > Timeouts.HANDOFF_MS)
            .sorted(Comparator.comparingLong(Unused::sinceMs))
            .limit(Math.min(1 + seats.size() / 64, CLOSING - closing))
            .toList();
    oldest.forEach(unused -> unused.seat().evict());
  }

  private synchronized @Nullable Seat seat(long moreBytes, int moreFiles, Runnable hangUp) {
    if (!fits(moreBytes, moreFiles)) {
      evictUnused();
    }
    if (fits(moreBytes, moreFiles)) {
      bytes += moreBytes;
      files += moreFiles;
      Seat seat = new Seat(moreBytes, moreFiles, null, hangUp);
      seats.add(seat);
      return seat;
    }
    return null;
  }

  private @Nullable Seat seatInLobby(Channel channel) {
    if (lobby.tryAcquire()) {
      return new Seat(0, 0, lobby, Refusals.closer(channel));
    }
    return channel.remoteAddress() instanceof InetSocketAddress from
            && expectsNodeAt(from.getAddress())
            && nodesLobby.tryAcquire()
        ? new Seat(0, 0, nodesLobby, Refusals.closer(channel))
        : null;
  }
}
