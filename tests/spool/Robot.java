import dev.firth.client.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/** Does what robot.py does. */
class Robot {
  public static void main(String[] args) throws InterruptedException {
    ClientSettings settings =
        ClientSettings.of(args[0]).withWriter("r0").withGiveUpAfter(Duration.ofSeconds(2));
    try (FirthClient client = FirthClient.connect(settings)) {
      SpooledWriter writer = client.spooledWriter(args[1], Path.of(args[2]), 1 << 26);
      long first = Long.parseLong(args[3]);
      for (long seq = first; seq < first + Long.parseLong(args[4]); seq++) {
        byte[] bytes = new byte[(int) (seq % 1000)];
        Arrays.fill(bytes, (byte) seq);
        Object frame = seq % 97 == 0 ? seq : bytes;
        List<Object> rows = new ArrayList<>();
        for (String robot : seq % 7 == 0 ? List.of("r0", "r1", "r2") : List.of("r0")) {
          rows.add(Map.of("robot", robot, "seq", seq, "frame", frame));
        }
        System.out.print(seq + " " + writer.write(rows) + "\n");
        Thread.sleep(Long.parseLong(args[5]));
      }
      while (writer.pendingBytes() > 0) {
        Thread.sleep(50);
      }
    }
  }
}
