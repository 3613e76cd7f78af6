package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** The Java half of measure/write_ids.py, which says what is measured. */
public final class ManyIds {
  private static final int WRITERS = 40_000;

  private ManyIds() {}

  /**
   * Takes a URL, a table, and "numbered" or "uuid". Each line of input is "write" or "resend", and
   * the start, end and step of a range of IDs. Its answer is how many of them were duplicates.
   */
  public static void main(String[] args) throws IOException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    try (FirthClient client = FirthClient.connect(args[0])) {
      TableWriter table = client.table(args[1]);
      Rows row = table.encode(List.of(Map.of("robot", "r")));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", -1);
        long end = Long.parseLong(words[2]);
        long step = Long.parseLong(words[3]);
        AtomicLong duplicates = new AtomicLong();
        CompletableFuture<?> last = CompletableFuture.completedFuture(null);
        for (long n = Long.parseLong(words[1]); n < end; n += step) {
          String id = args[2].equals("uuid") ? uuid(n) : numbered(n);
          last =
              table
                  .write(id, row)
                  .thenAccept(r -> duplicates.addAndGet(r.parts().get(0).duplicate() ? 1 : 0));
        }
        client.flush();
        last.join();
        System.out.println(duplicates);
      }
    }
  }

  private static String numbered(long n) {
    return "robot-" + n % WRITERS + ":" + n / WRITERS;
  }

  private static String uuid(long n) {
    SplittableRandom random = new SplittableRandom(n);
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }
}
