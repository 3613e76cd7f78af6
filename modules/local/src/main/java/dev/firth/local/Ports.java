package dev.firth.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Ports on the loopback address. */
public final class Ports {
  // Below the ephemeral range, so that no outgoing connection takes the port of a node that is
  // down.
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 20_000;
  private static final int TRIES = 100;

  private Ports() {}

  /** Checks that a run of ports is free, or finds such a run if the first is zero. */
  public static int claim(int first, int count) throws IOException {
    if (first != 0) {
      for (int port = first; port < first + count; port++) {
        if (!isFree(port)) {
          throw new IOException("Port " + port + " is in use; choose others with --port");
        }
      }
      return first;
    }
    for (int i = 0; i < TRIES; i++) {
      int start = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST);
      if (IntStream.range(start, start + count).allMatch(Ports::isFree)) {
        return start;
      }
    }
    throw new IOException("Found no run of " + count + " free ports");
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
