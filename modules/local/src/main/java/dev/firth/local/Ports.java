package dev.firth.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports on the loopback address, for servers that bind them later, or again after a kill.
 *
 * <p>They are below the ephemeral range, so the system gives them to no other socket meanwhile. To
 * keep other callers off them, in any process, we hold the UDP port of the same number as a lock.
 */
public final class Ports {
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 16_000;
  private static final int TRIES = 100;

  /** A socket that nothing refers to would be closed. */
  private static final List<DatagramSocket> LOCKS = new ArrayList<>();

  private Ports() {}

  /** Reserves a run of free ports until this process ends, and gives the first. */
  public static synchronized int reserve(int count) throws IOException {
    for (int i = 0; i < TRIES; i++) {
      int first = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST);
      if (tryReserve(first, count)) {
        return first;
      }
    }
    throw new IOException("Found no run of " + count + " free ports");
  }

  /** Checks that a run of ports is free, or reserves such a run if the first is zero. */
  static int claim(int first, int count) throws IOException {
    if (first == 0) {
      return reserve(count);
    }
    for (int port = first; port < first + count; port++) {
      if (!isFree(port)) {
        throw new IOException("Port " + port + " is in use; choose others with --port");
      }
    }
    return first;
  }

  /** Each lock comes before its probe, which could otherwise be in the way of the port's owner. */
  private static boolean tryReserve(int first, int count) {
    List<DatagramSocket> locks = new ArrayList<>();
    for (int port = first; port < first + count; port++) {
      if (!lock(port, locks) || !isFree(port)) {
        locks.forEach(DatagramSocket::close);
        return false;
      }
    }
    LOCKS.addAll(locks);
    return true;
  }

  private static boolean lock(int port, List<DatagramSocket> locks) {
    try {
      locks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      return true;
    } catch (SocketException _) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
