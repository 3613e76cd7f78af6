package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.tables.ImportTables.State;
import dev.firth.tables.iceberg.Definition;
import dev.firth.wire.TableName;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/** An import as the API shows it. */
final class Status {
  private final Loop loop;
  private final Notes notes;

  Status(Loop loop, Notes notes) {
    this.loop = loop;
    this.notes = notes;
  }

  /** Adds how far the import is, how long it has left and why it has stopped. */
  CompletableFuture<ObjectNode> withActivity(ObjectNode status, Standing now, Tally tally) {
    return now.is(State.COMMITTED)
        ? completedFuture(status)
        : notes
            .read(tally)
            .thenApply(
                said -> new Activity(tally, said, loop.wallMs()).addTo(status, now.is(State.OPEN)));
  }

  /** What a listing shows, which needs no part's record. */
  static ObjectNode brief(Standing now) {
    Plan plan = now.plan();
    return Json.MAPPER
        .createObjectNode()
        .put("id", plan.id())
        .put("table", plan.request().table())
        .put("state", now.stateText())
        .put("parts", plan.request().parts())
        .put("planned_at", Instant.ofEpochMilli(plan.createdMs()).toString())
        .put("progress", 1.0)
        .put("replaced_rows", now.mark().replacedRows())
        .put("version", now.is(State.COMMITTED) ? Long.valueOf(now.mark().version()) : null);
  }

  /** An import that was aborted after its plan had been damaged. */
  static ObjectNode withoutPlan(String id, TableName table) {
    return Json.MAPPER
        .createObjectNode()
        .put("id", id)
        .put("table", table.toString())
        .put("state", "aborted")
        .put("parts", 0)
        .putPOJO("missing", List.of())
        .put("rows", 0);
  }

  static ObjectNode full(Standing now, Tally tally) {
    PlanRequest request = now.plan().request();
    ObjectNode status =
        brief(now)
            .putPOJO("missing", tally.missing())
            .put("rows", tally.sum(Tally.Count::rows))
            .put("bad_rows", tally.sum(Tally.Count::badRows))
            .putPOJO("parts_with_bad_rows", tally.withBadRows())
            .put("files", tally.sum(Tally.Count::files))
            .put("bytes", tally.sum(Tally.Count::bytes))
            .put("expected_rows", request.expectedRows())
            .set("options", request.options());
    Definition table = now.table();
    if (table != null) {
      status.putRawValue("schema", new RawValue(SchemaParser.toJson(table.schema())));
      status.putRawValue("partition_spec", new RawValue(PartitionSpecParser.toJson(table.spec())));
    }
    return status;
  }
}
