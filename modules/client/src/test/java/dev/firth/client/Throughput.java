package dev.firth.client;

import dev.firth.wire.RowWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The Java half of measure/clients.py, which says what is measured. */
public final class Throughput {
  private static final Duration WARM_UP = Duration.ofSeconds(8);

  private Throughput() {}

  /** Takes a URL, a table, "maps" or "encoded", rows per write, payload bytes and seconds. */
  public static void main(String[] args) {
    byte[] payload = new byte[Integer.parseInt(args[4])];
    new Random(1).nextBytes(payload);
    List<Map<String, Object>> rows =
        IntStream.range(0, Integer.parseInt(args[3]))
            .mapToObj(n -> Map.<String, Object>of("robot", "robot-1", "n", n, "payload", payload))
            .toList();
    try (FirthClient client = FirthClient.connect(args[0])) {
      TableWriter table = client.table(args[1]);
      int bucket = table.layout().bucketOf("robot-1");
      Supplier<Rows> next =
          args[2].equals("maps")
              ? () -> table.encode(rows)
              : () -> encode(table.layout(), bucket, rows.size(), payload);
      writeFor(WARM_UP, client, table, next);
      Duration cpu = cpu();
      long start = System.nanoTime();
      long writes = writeFor(Duration.ofSeconds(Long.parseLong(args[5])), client, table, next);
      double seconds = (double) (System.nanoTime() - start) / 1e9;
      System.out.println(writes + " " + seconds + " " + (double) cpu().minus(cpu).toMillis() / 1e3);
    }
  }

  private static long writeFor(
      Duration time, FirthClient client, TableWriter table, Supplier<Rows> next) {
    long writes = 0;
    for (long end = System.nanoTime() + time.toNanos(); System.nanoTime() < end; writes++) {
      var unused = table.write(next.get());
    }
    client.flush();
    return writes;
  }

  private static Rows encode(TableLayout layout, int bucket, int rowCount, byte[] payload) {
    RowWriter out = new RowWriter(rowCount * (payload.length + 24));
    for (int n = 0; n < rowCount; n++) {
      int bitmap = out.putBitmap(3);
      for (int column = 0; column < 3; column++) {
        out.setPresent(bitmap, column);
      }
      out.putString("robot-1");
      out.putLong(n);
      out.putBinary(payload, 0, payload.length);
    }
    return Rows.encoded(layout, bucket, rowCount, out.bytes());
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
