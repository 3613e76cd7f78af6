package dev.firth.importer;

import dev.firth.client.FirthClient;
import dev.firth.client.ImportStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** A name in the inputs means the column that had it when the import was planned. */
final class InputSchemas {
  private InputSchemas() {}

  /**
   * The schemas to read a part with, until it fits one. The current one comes after the plan's,
   * since a column may have been added or renamed to suit the inputs. No name can mean two columns,
   * as nodes refuse its reuse while an import is open.
   */
  static List<Schema> of(FirthClient client, ImportStatus status, JobOptions options) {
    Schema now = SchemaParser.fromJson(status.schema());
    Schema planned = planned(client, status, options, now).orElse(now);
    Map<Integer, String> names = planned.idToName();
    if (now.idToName().entrySet().containsAll(names.entrySet())) {
      return List.of(now);
    }
    return options.columns() != null ? List.of(planned) : List.of(planned, now);
  }

  private static Optional<Schema> planned(
      FirthClient client, ImportStatus status, JobOptions options, Schema now) {
    Integer id = options.schemaId();
    return id == null || id == now.schemaId()
        ? Optional.empty()
        : Planner.metadata(client, status.table())
            .path("schemas")
            .valueStream()
            .filter(schema -> schema.path("schema-id").asInt() == id)
            .findFirst()
            .map(SchemaParser::fromJson);
  }
}
