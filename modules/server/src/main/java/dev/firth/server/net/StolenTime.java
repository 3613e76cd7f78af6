package dev.firth.server.net;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** Reads from Linux's {@code /proc/stat} how much CPU time a hypervisor has withheld. */
final class StolenTime {
  /** The first line counts the ticks of so many kinds, of which steal is the last. */
  private static final int KINDS = 8;

  private final Path stat;
  private long lastStolen;
  private long lastTotal;

  StolenTime(Path stat) {
    this.stat = stat;
  }

  /** The share of all cores' time, which is 0 on other systems. */
  double shareSinceLastCall() {
    long[] ticks;
    try (Stream<String> lines = Files.lines(stat)) {
      Stream<String> fields = lines.limit(1).flatMap(line -> Arrays.stream(line.split(" +")));
      ticks = fields.skip(1).limit(KINDS).mapToLong(Long::parseLong).toArray();
    } catch (IOException _) {
      return 0;
    }
    long total = Arrays.stream(ticks).sum();
    double share = (double) (ticks[KINDS - 1] - lastStolen) / Math.max(1, total - lastTotal);
    lastStolen = ticks[KINDS - 1];
    lastTotal = total;
    return Math.clamp(share, 0, 1);
  }
}
