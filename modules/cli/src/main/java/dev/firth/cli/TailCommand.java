package dev.firth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.stream.Collectors.joining;

import dev.firth.client.FirthClient;
import dev.firth.client.FollowedRow;
import dev.firth.client.Follower;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code firth tail}. */
@Command(
    name = "tail",
    description = {
      "Prints a table's rows as they are written, until interrupted.",
      "With --json, one object to a line."
    },
    footer = {
      "",
      "Examples:",
      "  firth tail fleet.events",
      "  firth tail fleet.events --from earliest --position events.position --json >> events.jsonl"
    })
final class TailCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TABLE", description = "As namespace.table.")
  String name = "";

  @Option(
      names = "--from",
      paramLabel = "WHERE",
      description = "latest (the default), earliest, or a time such as 2027-01-05T12:00:00Z.")
  String from = "latest";

  @Option(
      names = "--bucket",
      split = ",",
      paramLabel = "N",
      description = "Only these, and those that are later split off them.")
  int[] buckets = {};

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N rows.")
  long limit = Long.MAX_VALUE;

  @Option(
      names = "--position",
      paramLabel = "FILE",
      description =
          "Keep the position in this file. If it exists, resume there, whatever --from and --bucket say."
              + " Rows printed just before an interruption may be printed again.")
  @Nullable Path positionFile;

  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (limit < 0) {
      throw new IllegalArgumentException("--limit cannot be negative");
    }
    // JSON is UTF-8 whatever the terminal's encoding.
    PrintStream out =
        new PrintStream(
            new BufferedOutputStream(System.out),
            false,
            output.json ? UTF_8 : System.out.charset());
    try (FirthClient client = FirthClient.connect(node.settings())) {
      Follower follower = start(client.follow(name));
      save(follower);
      for (long left = limit; left > 0; left--) {
        FollowedRow row = follower.next();
        out.println(output.json ? row.json() : text(row));
        if (follower.available() == 0 || left == 1) {
          out.flush();
          if (System.out.checkError()) {
            break;
          }
          save(follower);
        }
      }
    }
    return 0;
  }

  private Follower start(Follower.Builder table) throws IOException {
    if (positionFile != null && Files.exists(positionFile)) {
      return table.fromPosition(Files.readString(positionFile));
    }
    Follower.Builder chosen = buckets.length == 0 ? table : table.buckets(buckets);
    try {
      return switch (from) {
        case "latest" -> chosen.fromLatest();
        case "earliest" -> chosen.fromEarliest();
        default -> chosen.from(OffsetDateTime.parse(from).toInstant());
      };
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "--from takes earliest, latest or a time with a zone, such as 2027-01-05T12:00:00Z", e);
    }
  }

  private void save(Follower follower) throws IOException {
    if (positionFile != null) {
      Path next = Path.of(positionFile + ".tmp");
      Files.writeString(next, follower.position() + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(next, positionFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static String text(FollowedRow row) {
    return row.values()
        .propertyStream()
        .filter(column -> !column.getValue().isNull())
        .map(column -> column.getKey() + "=" + column.getValue())
        .collect(joining(" "))
        // A row's text must not be able to steer the terminal.
        .replaceAll("\\p{Cc}", " ");
  }
}
