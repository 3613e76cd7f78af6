import dev.firth.client.*;
import dev.firth.client.Trust;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.stream.IntStream;

/** Writes with the token that a file has, until its input says to stop. Prints how many rows. */
class KeyChangeWriter {
  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[2]);
    ClientSettings settings =
        ClientSettings.of(args[0])
            .withTls(Trust.certificatesIn(folder.resolve("ca.pem")))
            .withTokens(() -> read(folder.resolve("token")));
    var rows = IntStream.range(0, 8).mapToObj(n -> Map.of("robot", "r" + n)).toList();
    try (FirthClient client = FirthClient.connect(settings)) {
      TableWriter table = client.table(args[1]);
      System.out.println("started");
      long written = 0;
      for (; System.in.available() == 0; written += rows.size()) {
        table.write(rows);
        Thread.sleep(2);
      }
      client.flush();
      System.out.println(written);
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
