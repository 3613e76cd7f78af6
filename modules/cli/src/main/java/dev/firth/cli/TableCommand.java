package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.cli.table.CatalogTable;
import dev.firth.cli.table.TableSummary;
import dev.firth.cli.table.TableView;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.importworker.EmptyFields;
import dev.firth.importworker.schema.Partitioning;
import dev.firth.rows.KafkaColumns;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code firth table}. */
@Command(
    name = "table",
    description = "Creates, lists, shows, alters, renames and drops tables, and makes views.",
    subcommands = {
      TableCommand.Create.class,
      TableCommand.ListAll.class,
      TableCommand.Show.class,
      TableCommand.Alter.class,
      TableCommand.Rename.class,
      TableCommand.View.class,
      TableCommand.Drop.class
    })
final class TableCommand {
  private TableCommand() {}

  private static Schema schemaOf(String columns) {
    return SchemaParser.fromJson(Catalog.schemaOf(columns));
  }

  /** A subcommand that talks to a cluster. */
  abstract static class Step implements Callable<Integer> {
    @Mixin NodeOptions node = new NodeOptions();
    @Mixin Output output = new Output();

    abstract void run(FirthClient client);

    @Override
    public Integer call() throws IOException {
      try (FirthClient client = FirthClient.connect(node.settings())) {
        run(client);
        return 0;
      } catch (ValidationException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
  }

  /** A subcommand about one table. */
  abstract static class TableStep extends Step {
    @Parameters(index = "0", paramLabel = "TABLE", description = "As namespace.table.")
    String name = "";

    void show(FirthClient client) {
      TableSummary summary = TableSummary.load(client.api(), name);
      output.print(summary, () -> describe(summary));
    }

    private static String describe(TableSummary table) {
      List<List<?>> columns = new ArrayList<>();
      table.columns().forEach(column -> columns.add(List.of(column.name(), column.type())));
      return Columns.align(List.of("Table", table.name()), table.facts())
          + "\n"
          + Columns.align(List.of("COLUMN", "TYPE"), columns).stripTrailing();
    }
  }

  @Command(
      name = "create",
      description = "Creates a table, and its namespace if need be.",
      footer = {
        "",
        "Types: boolean, int, long, float, double, decimal(P,S), date, time, timestamp,",
        "timestamptz, string, uuid, fixed(N), binary, list<T>, map<K, V>, struct<name T, ...>.",
        "",
        "Example:",
        "  firth table create fleet.events 'robot_id string not null, ts timestamptz, x double' \\",
        "    --key robot_id --buckets 64 --partition-by 'day(ts)'"
      })
  static final class Create extends TableStep {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "COLUMNS",
        description =
            "Names and types, as in SQL; or an Iceberg schema in JSON. Optional with --kafka.")
    String columns = "";

    @Option(
        names = "--kafka",
        paramLabel = "json|raw",
        description = "Take Kafka's producers, and read their values so. It needs no --key.")
    @Nullable String kafkaValues;

    @Option(
        names = "--key",
        paramLabel = "COLUMN",
        description = "Decides a row's bucket. A table without one takes only imports.")
    @Nullable String key;

    @Option(names = "--buckets", paramLabel = "N", description = "From 1 to 1024 (4).")
    @Nullable Integer buckets;

    @Option(
        names = "--partition-by",
        paramLabel = "FIELD",
        description = "A column, or day(c), bucket(N, c) and the like. May be repeated.")
    List<String> partitioning = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A table property.")
    Map<String, String> properties = new LinkedHashMap<>();

    @Option(names = "--if-not-exists", description = "Leave a table of this name as it is.")
    boolean ifNotExists;

    @Override
    void run(FirthClient client) {
      Map<String, String> all =
          StreamProperties.ofNewTable(
              StreamProperties.withKafka(properties, kafkaValues), key, buckets);
      if (columns.isBlank() && WriteRules.of(all).producersChooseBuckets()) {
        columns = KafkaColumns.KEY + " binary";
      } else if (columns.isBlank()) {
        throw new IllegalArgumentException(
            "Give the table's COLUMNS, such as 'id long, name string'");
      }
      if (key != null) {
        Catalog.streamProperties(key, 4).forEach(all::putIfAbsent);
      }
      String spec = PartitionSpecParser.toJson(Partitioning.parse(schemaOf(columns), partitioning));
      try {
        client.catalog().createTable(name, columns, spec, all);
      } catch (FirthException e) {
        if (!ifNotExists || e.code() != ErrorCode.CONFLICT) {
          throw e;
        }
      }
      show(client);
    }
  }

  @Command(name = "list", description = "Lists the tables.")
  static final class ListAll extends Step {
    @Parameters(arity = "0..1", paramLabel = "NAMESPACE", description = "Only those within it.")
    @Nullable String namespace;

    @Override
    void run(FirthClient client) {
      List<String> names =
          client.catalog().listTables().stream()
              .filter(name -> namespace == null || name.startsWith(namespace + "."))
              .toList();
      output.print(names, () -> names.isEmpty() ? "(no tables)" : String.join("\n", names));
    }
  }

  @Command(name = "show", description = "Shows a table's columns, size and owners.")
  static final class Show extends TableStep {
    @Override
    void run(FirthClient client) {
      show(client);
    }
  }

  @Command(
      name = "alter",
      description = "Changes a table's columns or properties, all at once, while it takes writes.",
      footer = {
        "",
        "Example:",
        "  firth table alter fleet.events --add 'battery double' --rename x=east --widen 'n long'"
      })
  static final class Alter extends TableStep {
    @Option(
        names = "--add",
        paramLabel = "COLUMNS",
        description = "New columns, which allow nulls.")
    List<String> added = new ArrayList<>();

    @Option(names = "--widen", paramLabel = "COLUMNS", description = "Columns with wider types.")
    List<String> widened = new ArrayList<>();

    @Option(names = "--rename", paramLabel = "OLD=NEW", description = "A column's new name.")
    Map<String, String> renamed = new LinkedHashMap<>();

    @Option(names = "--allow-null", paramLabel = "COLUMN", description = "Lift its 'not null'.")
    List<String> relaxed = new ArrayList<>();

    @Option(names = "--drop", paramLabel = "COLUMN", description = "A column to remove.")
    List<String> dropped = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A table property.")
    Map<String, String> set = new LinkedHashMap<>();

    @Option(names = "--buckets", paramLabel = "N", description = "Twice its present buckets.")
    @Nullable Integer buckets;

    @Option(
        names = "--kafka-may-reorder",
        description =
            "With --buckets: double it, though Kafka producers that still run can reorder a key's records.")
    boolean kafkaMayReorder;

    @Option(names = "--unset", paramLabel = "NAME", description = "A property to remove.")
    List<String> unset = new ArrayList<>();

    @Override
    void run(FirthClient client) {
      Map<String, String> all = StreamProperties.join(set, null, buckets);
      var changes = CatalogTable.load(client.api(), name, Map.of()).newTransaction();
      UpdateSchema schema = changes.updateSchema();
      fields(added).forEach(field -> add(schema, field));
      fields(widened).forEach(field -> widen(schema, field));
      renamed.forEach(schema::renameColumn);
      relaxed.forEach(schema::makeColumnOptional);
      dropped.forEach(schema::deleteColumn);
      EmptyFields.keepPlaces(changes.table(), schema, dropped);
      schema.commit();
      UpdateProperties properties = changes.updateProperties();
      all.forEach(properties::set);
      if (kafkaMayReorder && all.get(StreamLayout.BUCKETS_PROPERTY) instanceof String count) {
        properties.set(WriteRules.KAFKA_MAY_REORDER, count);
      }
      unset.forEach(properties::remove);

      properties.commit();
      changes.commitTransaction();
      show(client);
    }

    private static void widen(UpdateSchema schema, Types.NestedField field) {
      try {
        schema.updateColumn(field.name(), field.type().asPrimitiveType());
      } catch (IllegalArgumentException refusal) {
        throw new IllegalArgumentException(
            refusal.getMessage()
                + ". Iceberg widens only int to long, float to double, and a decimal's precision. For another type, --rename the column, and then --add one of its old name",
            refusal);
      }
    }

    private static void add(UpdateSchema schema, Types.NestedField field) {
      if (field.isRequired()) {
        throw new IllegalArgumentException(
            "The new column '" + field.name() + "' must allow nulls, as earlier rows lack it");
      }
      int dot = field.name().lastIndexOf('.');
      String parent = dot < 0 ? null : field.name().substring(0, dot);
      schema.addColumn(parent, field.name().substring(dot + 1), field.type());
    }

    private static List<Types.NestedField> fields(List<String> lists) {
      return lists.stream().flatMap(columns -> schemaOf(columns).columns().stream()).toList();
    }
  }

  @Command(name = "rename", description = "Renames a view, or a table that takes no streams.")
  static final class Rename extends TableStep {
    @Parameters(index = "1", paramLabel = "NEW_NAME", description = "As namespace.table.")
    String newName = "";

    @Option(
        names = "--replace",
        description = "Drop the table that has the new name, and its rows, in the same step.")
    boolean replace;

    @Override
    void run(FirthClient client) {
      client.catalog().rename(name, newName, replace);
      output.print(
          Map.of("renamed", name, "to", newName), () -> "Renamed " + name + " to " + newName);
    }
  }

  @Command(
      name = "view",
      description = "Shows a view, points it at a table, or drops it.",
      footer = {"", "Example:", "  firth table view labels.current --of labels.night_16"})
  static final class View extends Step {
    @Parameters(paramLabel = "VIEW", description = "As namespace.view.")
    String name = "";

    @Option(names = "--of", paramLabel = "TABLE", description = "Create or replace the view.")
    @Nullable String table;

    @Option(names = "--where", paramLabel = "SQL", description = "With --of: only these rows.")
    @Nullable String condition;

    @Option(
        names = "--catalog",
        paramLabel = "NAME",
        description = "With --of: what the engines call this catalog (firth).")
    @Nullable String catalog;

    @Option(names = "--drop", description = "Drop the view. Its tables stay.")
    boolean drop;

    @Override
    void run(FirthClient client) {
      if (table == null ? condition != null || catalog != null : drop) {
        throw new IllegalArgumentException(
            "Give --where and --catalog with --of, and --drop alone");
      }
      if (drop) {
        String path = Catalog.viewPathOf(TableName.parse(name));
        client.api().call("DELETE", path + "?commitId=" + UUID.randomUUID(), null);
        output.print(Map.of("dropped", name), () -> "Dropped " + name);
        return;
      }
      if (table != null) {
        new TableView(table, catalog == null ? "firth" : catalog, condition).saveAs(client, name);
      }
      JsonNode view =
          client
              .catalog()
              .findView(name)
              .orElseThrow(
                  () -> new FirthException(ErrorCode.NOT_FOUND, "View does not exist: " + name));
      output.print(view, () -> TableView.describe(view));
    }
  }

  @Command(name = "drop", description = "Drops a table, and deletes its rows.")
  static final class Drop extends TableStep {
    @Override
    void run(FirthClient client) {
      client.catalog().dropTable(name);
      output.print(Map.of("dropped", name), () -> "Dropped " + name);
    }
  }
}
