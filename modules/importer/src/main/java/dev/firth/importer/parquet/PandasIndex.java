package dev.firth.importer.parquet;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.firth.imports.footer.Misfit;
import dev.firth.runtime.Json;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * pandas keeps an index of evenly spaced integers as a range in the footer, and not as a column.
 */
final class PandasIndex {
  private PandasIndex() {}

  /** Throws {@link Misfit} for such an index that has a name. One without only numbers the rows. */
  static void requireInColumns(FileMetaData footer) {
    for (KeyValue entry : requireNonNullElse(footer.getKey_value_metadata(), List.<KeyValue>of())) {
      if (entry.getKey().equals("pandas") && entry.isSetValue()) {
        parse(entry.getValue()).path("index_columns").forEach(index -> check(index, footer));
      }
    }
  }

  private static void check(JsonNode index, FileMetaData footer) {
    String name = index.path("name").asText();
    double steps =
        (index.path("stop").asLong() - index.path("start").asLong())
            / index.path("step").asDouble();
    // A range of another length was left by the frame that these rows were picked from.
    if (index.hasNonNull("name")
        && footer.getNum_rows() > 0
        && Math.ceil(steps) == footer.getNum_rows()
        && SchemaTree.of(footer.getSchema()).children().stream()
            .noneMatch(column -> column.name().equals(name))) {
      throw new Misfit(
          "its pandas index '%s' is only a range in its footer, and would be lost. Save it with index=True, or with index=False to do without it",
          name);
    }
  }

  private static JsonNode parse(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (JsonProcessingException _) {
      // It describes no index to pandas either.
      return MissingNode.getInstance();
    }
  }
}
