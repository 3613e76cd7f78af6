package dev.firth.importworker;

import dev.firth.client.FirthClient;
import dev.firth.client.ImportStatus;
import dev.firth.imports.footer.EarlierSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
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
    if (JobOptions.isOfEarlierRelease(status) && !options.read().noHeader()) {
      // A table that the import itself is to make cannot be loaded, and has not changed.
      return underFormerNames(
          Planner.unlessMissing(() -> all(client, status)).orElse(List.of()), now);
    }
    Schema planned = EarlierSchema.widened(planned(client, status, options, now).orElse(now), now);
    Map<Integer, String> names = planned.idToName();
    // A column may have been dropped and added again before the import was opened.
    boolean reused =
        names.entrySet().stream()
            .anyMatch(
                one ->
                    now.findField(one.getValue()) != null
                        && now.findField(one.getValue()).fieldId() != one.getKey());
    if (reused || now.idToName().entrySet().containsAll(names.entrySet())) {
      return List.of(now);
    }
    return options.columns() != null ? List.of(planned) : List.of(planned, now);
  }

  private static Optional<Schema> planned(
      FirthClient client, ImportStatus status, JobOptions options, Schema now) {
    Integer id = options.schemaId();
    return id == null || id == now.schemaId()
        ? Optional.empty()
        : all(client, status).stream().filter(schema -> schema.schemaId() == id).findFirst();
  }

  /**
   * For a plan that pins no schema: the current one, and then earlier ones in which each name means
   * the column that had it last. Nothing shows whether a drop came after the plan, but either way
   * the table no longer wants that column's values.
   */
  private static List<Schema> underFormerNames(List<Schema> newestFirst, Schema now) {
    Map<String, Integer> meanings = new HashMap<>();
    List<Schema> usable = new ArrayList<>();
    for (Schema schema : Stream.concat(Stream.of(now), newestFirst.stream()).toList()) {
      Map<Integer, String> names = schema.idToName();
      names.forEach((id, name) -> meanings.putIfAbsent(name, id));
      boolean meansTheSame =
          names.entrySet().stream().allMatch(e -> e.getKey().equals(meanings.get(e.getValue())));
      if (meansTheSame
          && usable.stream()
              .noneMatch(s -> s.idToName().entrySet().containsAll(names.entrySet()))) {
        usable.add(EarlierSchema.widened(schema, now));
      }
    }
    return usable;
  }

  private static List<Schema> all(FirthClient client, ImportStatus status) {
    return ExistingTable.load(client, status.table())
        .schemas()
        .sorted(Comparator.comparingInt(Schema::schemaId).reversed())
        .toList();
  }
}
