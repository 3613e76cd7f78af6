package dev.firth.wire;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the address for each new connection to a name. Connections take a name's addresses in
 * turn, and pass over those that have just failed. While the resolver is slow or failing, its last
 * answer stands. Safe for any thread, and never blocks.
 */
public final class Addresses {
  public static final Addresses SYSTEM = new Addresses(InetAddress::getAllByName);

  /** A healthy resolver answers well within this, and a heartbeat can be this late unnoticed. */
  private static final long PATIENCE_MS = 100;

  /** An address that drops packets costs one connection's timeout this often. */
  private static final long AVOID_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Each name has at most one lookup under way, so one that stalls holds up no other. */
  private static final Executor LOOKUPS =
      Executors.newCachedThreadPool(
          task -> {
            Thread thread = new Thread(task, "firth-resolve");
            thread.setDaemon(true);
            return thread;
          });

  /** Looks a name up, and may block. */
  public interface Resolver {
    InetAddress[] resolve(String host) throws UnknownHostException;
  }

  private final Resolver resolver;
  private final Map<String, Name> names = new ConcurrentHashMap<>();

  public Addresses(Resolver resolver) {
    this.resolver = resolver;
  }

  /** Fails with an {@link UnknownHostException} only if the name has never had an address. */
  public CompletableFuture<InetAddress> next(String host) {
    Name name = names.computeIfAbsent(host, Name::new);
    return name.lookUp().thenApply(done -> name.choose());
  }

  /** Notes that a connection could not be made, and tells whether another address is untried. */
  public boolean failed(String host, InetAddress address) {
    return names.computeIfAbsent(host, Name::new).failed(address);
  }

  private final class Name {
    private final String host;
    private final Map<InetAddress, Long> failedAtNanos = new HashMap<>();
    private List<InetAddress> known = List.of();
    private @Nullable CompletableFuture<Boolean> lookup;
    private int turn;

    Name(String host) {
      this.host = host;
    }

    synchronized CompletableFuture<Boolean> lookUp() {
      if (lookup != null) {
        return lookup;
      }
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      boolean hasFallback = !known.isEmpty();
      lookup =
          hasFallback
              ? started.completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
              : started;
      LOOKUPS.execute(() -> resolve(started, hasFallback));
      return started;
    }

    private void resolve(CompletableFuture<Boolean> result, boolean hasFallback) {
      try {
        ended(List.of(resolver.resolve(host)));
        result.complete(true);
      } catch (UnknownHostException | RuntimeException e) {
        ended(List.of());
        if (hasFallback) {
          result.complete(false);
        } else {
          result.completeExceptionally(e);
        }
      }
    }

    private synchronized void ended(List<InetAddress> found) {
      known = found.isEmpty() ? known : found;
      lookup = null;
    }

    /** The resolver puts the better of IPv4 and IPv6 first, and the other is only a reserve. */
    synchronized InetAddress choose() {
      List<InetAddress> sound = sound();
      if (sound.isEmpty()) {
        sound.addAll(known);
      }
      Class<?> family = sound.get(0).getClass();
      sound.removeIf(address -> !family.isInstance(address));
      return sound.get(Math.floorMod(turn++, sound.size()));
    }

    synchronized boolean failed(InetAddress address) {
      failedAtNanos.put(address, System.nanoTime());
      if (!sound().isEmpty()) {
        return true;
      }
      // The host is down as a whole. When it is back, its addresses have their usual order.
      failedAtNanos.clear();
      return false;
    }

    private List<InetAddress> sound() {
      failedAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > AVOID_NANOS);
      return known.stream()
          .filter(address -> !failedAtNanos.containsKey(address))
          .collect(Collectors.toCollection(ArrayList::new));
    }
  }
}
