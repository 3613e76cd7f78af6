import dev.firth.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** Does what python_run in spool.py does. */
class SpoolRun {
  public static void main(String[] args) {
    int writes = Integer.parseInt(args[3]);
    List<Object> batch = new ArrayList<>();
    while (batch.size() < Integer.parseInt(args[4])) {
      byte[] frame = new byte[Integer.parseInt(args[5])];
      new Random().nextBytes(frame);
      batch.add(Map.of("robot", "r", "frame", frame));
    }
    try (FirthClient client = FirthClient.connect(ClientSettings.of(args[0]).withWriter("r"))) {
      SpooledWriter writer = client.spooledWriter(args[1], Path.of(args[2]));
      long began = System.nanoTime();
      for (int n = 0; n < writes; n++) {
        writer.write(batch);
      }
      if (writes == 0) {
        writer.flush(Duration.ofMinutes(2));
      }
      System.out.println((System.nanoTime() - began) / 1e9);
    }
  }
}
