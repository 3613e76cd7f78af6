package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Where a bulk import stands.
 *
 * @param json the node's whole answer
 */
public record ImportStatus(JsonNode json) {
  /** Only an open import changes its state. */
  public enum State {
    OPEN,
    COMMITTED,
    ABORTED
  }

  public String id() {
    return json.path("id").asText();
  }

  public String table() {
    return json.path("table").asText();
  }

  public State state() {
    return State.valueOf(json.path("state").asText().toUpperCase(Locale.ROOT));
  }

  public int parts() {
    return json.path("parts").asInt();
  }

  /** The parts that no attempt has won yet. */
  public List<Integer> missing() {
    List<Integer> missing = new ArrayList<>();
    json.path("missing").forEach(part -> missing.add(part.asInt()));
    return missing;
  }

  /** The rows of the parts that have been won. */
  public long rows() {
    return json.path("rows").asLong();
  }

  /** How many rows the parts that have been won have set aside. */
  public long badRows() {
    return json.path("bad_rows").asLong();
  }

  public List<Integer> partsWithBadRows() {
    List<Integer> parts = new ArrayList<>();
    json.path("parts_with_bad_rows").forEach(part -> parts.add(part.asInt()));
    return parts;
  }

  /** How much of the work is done, from 0 to 1, with what workers say of the missing parts. */
  public double progress() {
    return json.path("progress").asDouble();
  }

  /** For an open import: running, ready (to commit), failed or idle. */
  public Optional<String> activity() {
    return Optional.ofNullable(json.path("activity").textValue());
  }

  /** An estimate of the time until a running import has all its parts. */
  public Optional<Duration> timeLeft() {
    return json.hasNonNull("seconds_left")
        ? Optional.of(Duration.ofSeconds(json.get("seconds_left").asLong()))
        : Optional.empty();
  }

  /** Why a missing part last failed, or why the commit was refused. */
  public Optional<String> error() {
    return Optional.ofNullable(json.at("/error/message").textValue());
  }

  /** The rows of the files that the commit took away. */
  public long replacedRows() {
    return json.path("replaced_rows").asLong();
  }

  /** The table's version that added the rows, once the import has committed. */
  public OptionalLong version() {
    return json.hasNonNull("version")
        ? OptionalLong.of(json.get("version").asLong())
        : OptionalLong.empty();
  }

  /** The table's schema in Iceberg's JSON. Files that have field IDs must have these. */
  public String schema() {
    return json.path("schema").toString();
  }

  public String partitionSpec() {
    return json.path("partition_spec").toString();
  }

  /** What {@link ImportPlan#withOptions} was given. */
  public JsonNode options() {
    return json.path("options");
  }
}
