package dev.firth.cli;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.firth.cli.table.CatalogTable;
import dev.firth.cli.table.TableAtVersion;
import dev.firth.cli.table.TableRows;
import dev.firth.client.FirthClient;
import dev.firth.rows.StreamLayout;
import dev.firth.tables.Conditions;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import software.amazon.awssdk.core.exception.SdkException;

/** {@code firth scan}. */
@Command(
    name = "scan",
    description = {
      "Prints a table's rows, all from one version. With --json, one object to a line.",
      "It reads the store itself, with keys from the standard AWS chain."
    },
    footer = {
      "",
      "Examples:",
      "  firth scan fleet.events --where robot_id=robot-17 --where 'speed>1' --select ts,speed",
      "  firth scan fleet.events --json > events.jsonl"
    })
final class ScanCommand implements Callable<Integer> {
  private static final int SCREEN_ROWS = 50;
  private static final int CELL_CHARS = 40;

  /** Longer than a failover. Past that, whoever waits for the rows should see the error. */
  private static final Duration RETRY_FOR = Duration.ofSeconds(20);

  @Parameters(paramLabel = "TABLE", description = "As namespace.table.")
  String name = "";

  @Option(names = "--select", split = ",", paramLabel = "COLUMN", description = "Only these.")
  List<String> selected = new ArrayList<>();

  @Option(
      names = "--where",
      paramLabel = "CONDITION",
      description =
          "A column, one of = != < <= > >=, and a value; or 'COLUMN is [not] null'. May be repeated.")
  List<String> conditions = new ArrayList<>();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "At most N rows (50; all with --json).")
  @Nullable Long limit;

  @Option(names = "--count", description = "Print only how many rows there are.")
  boolean count;

  @Option(names = "--at", paramLabel = "VERSION", description = "An earlier version, by number.")
  @Nullable Long version;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "The store's address, if not the one that the catalog gives.")
  @Nullable URI endpoint;

  @Mixin NodeOptions node = new NodeOptions();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (limit != null && limit < 0) {
      throw new IllegalArgumentException("--limit cannot be negative");
    }
    Map<String, String> store =
        endpoint == null ? Map.of() : Map.of("s3.endpoint", endpoint.toString());
    try (FirthClient client = FirthClient.connect(node.settings().withGiveUpAfter(RETRY_FOR))) {
      BaseTable table = CatalogTable.load(client.api(), name, store);
      try (FileIO _ = table.io()) {
        print(version == null ? table.newScan() : scanAt(table, version));
      }
    } catch (SdkException e) {
      throw new IOException(
          "Cannot read the store. Are AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY right? "
              + String.valueOf(e.getMessage()).split("(?= AwsCredentialsProviderChain)", 2)[0],
          e);
    }
    return 0;
  }

  private static TableScan scanAt(BaseTable table, long version) {
    for (Snapshot snapshot : table.snapshots()) {
      if (snapshot.sequenceNumber() == version
          && !snapshot.summary().containsKey("firth.synthetic")) {
        return TableAtVersion.scan(table, snapshot.snapshotId());
      }
    }
    throw new FirthException(
        ErrorCode.NOT_FOUND, "Version " + version + " has expired, or never was");
  }

  private void print(TableScan whole) {
    List<String> all = whole.schema().columns().stream().map(Types.NestedField::name).toList();
    for (String column : selected) {
      if (!all.contains(column)) {
        throw new IllegalArgumentException("There is no column '" + column + "' among " + all);
      }
    }
    List<String> columns =
        selected.isEmpty() ? usualColumns(whole) : selected.stream().distinct().toList();
    Conditions where = new Conditions(whole.schema(), conditions);
    if (count) {
      long rows = new TableRows(whole, List.of(all.getFirst()), where).count();
      output.print(Map.of("rows", rows), () -> String.valueOf(rows));
    } else if (output.json) {
      printLines(new TableRows(whole, columns, where), columns);
    } else {
      printColumns(new TableRows(whole, columns, where), columns);
    }
  }

  /** JSON is in the form that writes take, and they refuse a row's position. */
  private List<String> usualColumns(TableScan scan) {
    return scan.schema().columns().stream()
        .filter(column -> !output.json || !StreamLayout.isPosition(column))
        .map(Types.NestedField::name)
        .toList();
  }

  private void printLines(TableRows rows, List<String> columns) {
    // Bytes, because JSON is UTF-8 whatever the terminal's encoding.
    PrintStream out = System.out;
    AtomicLong left = new AtomicLong(limit == null ? Long.MAX_VALUE : limit);
    rows.read(
        columns,
        lines -> {
          int end = limit == null ? lines.length : 0;
          while (end < lines.length && left.get() > 0) {
            if (lines[end++] == '\n') {
              left.decrementAndGet();
            }
          }
          out.write(lines, 0, end);
          return left.get() > 0 && !out.checkError();
        });
  }

  private void printColumns(TableRows rows, List<String> columns) {
    long most = limit == null ? SCREEN_ROWS : limit;
    List<List<?>> found = new ArrayList<>();
    StreamReadConstraints any =
        StreamReadConstraints.builder()
            .maxStringLength(Integer.MAX_VALUE)
            .maxNameLength(Integer.MAX_VALUE)
            .build();
    ObjectReader parser =
        new ObjectMapper(JsonFactory.builder().streamReadConstraints(any).build())
            .readerFor(JsonNode.class);
    rows.read(
        columns,
        lines -> {
          for (JsonNode row : parse(parser, lines)) {
            found.add(row.valueStream().map(ScanCommand::cell).toList());
          }
          return found.size() <= most;
        });
    boolean more = found.size() > most;
    List<List<?>> shown = more ? found.subList(0, (int) most) : found;
    String footer =
        more
            ? "(the first " + most + " rows; see --limit and --json)"
            : "(" + shown.size() + (shown.size() == 1 ? " row)" : " rows)");
    output.print(shown, () -> Columns.align(columns, shown) + footer);
  }

  private static List<JsonNode> parse(ObjectReader parser, byte[] lines) {
    try {
      return parser.<JsonNode>readValues(lines).readAll();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String cell(JsonNode value) {
    // A row's text must not be able to steer the terminal.
    String text = (value.isValueNode() ? value.asText() : value.toString());
    text = text.replaceAll("\\p{Cc}", " ");
    return text.codePointCount(0, text.length()) <= CELL_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, CELL_CHARS - 3)) + "...";
  }
}
