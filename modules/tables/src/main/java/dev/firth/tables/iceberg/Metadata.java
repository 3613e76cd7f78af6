package dev.firth.tables.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.store.Checksums;
import dev.firth.wire.TableName;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;

/**
 * An Iceberg metadata file, in a form that is cheap to extend and to write. Nothing in it is ever
 * changed, so it is safe for any thread.
 *
 * @param rest the fields that Firth's own commits leave alone
 * @param snapshots in order of their sequence numbers
 * @param log when each retained snapshot became the current one. Each run of versions that have
 *     gone has one entry, whose snapshot is missing, so that a query for their time fails.
 * @param previous the latest checkpoints before this file
 */
public record Metadata(
    ObjectNode rest,
    long sequence,
    long updatedMs,
    ObjectNode refs,
    List<Snap> snapshots,
    List<Became> log,
    List<Previous> previous) {
  private static final List<String> STATISTICS = List.of("statistics", "partition-statistics");
  private static final String SNAPSHOT_ID = "snapshot-id";
  private static final String TIMESTAMP = "timestamp-ms";

  /** Stands in the log for versions whose IDs are not known. No snapshot has it. */
  private static final long FORGOTTEN = Long.MAX_VALUE;

  /** An entry of the snapshot log. */
  public record Became(long timestampMs, long snapshotId) {}

  /** An entry of the metadata log. */
  public record Previous(long timestampMs, String uri) {}

  public static Metadata parse(byte[] file) {
    ObjectNode rest = Json.read(file, ObjectNode.class);
    rest.remove("current-snapshot-id");
    rest.remove(Checksums.JSON_FIELD);
    return new Metadata(
            rest,
            rest.remove("last-sequence-number").asLong(),
            rest.remove("last-updated-ms").asLong(),
            (ObjectNode) rest.remove("refs"),
            rest.remove("snapshots").valueStream().map(Snap::of).toList(),
            rest.remove("snapshot-log")
                .valueStream()
                .map(e -> new Became(e.get(TIMESTAMP).asLong(), e.get(SNAPSHOT_ID).asLong()))
                .toList(),
            rest.remove("metadata-log")
                .valueStream()
                .map(e -> new Previous(e.get(TIMESTAMP).asLong(), e.get("metadata-file").asText()))
                .toList())
        .withGapsInLog();
  }

  /**
   * Releases up to 0.2 logged nothing where versions had gone. When the version before such a gap
   * was replaced is lost, so it answers only for its own millisecond.
   */
  private Metadata withGapsInLog() {
    Ancestry ancestry = new Ancestry(this);
    List<Became> whole = new ArrayList<>();
    for (Became entry : log) {
      if (!whole.isEmpty()
          && whole.getLast().timestampMs() + 1 < entry.timestampMs()
          && ancestry.hasGap(whole.getLast().snapshotId(), entry.snapshotId())) {
        whole.add(new Became(whole.getLast().timestampMs() + 1, FORGOTTEN));
      }
      whole.add(entry);
    }
    return withLogs(updatedMs, whole, previous);
  }

  public static Metadata of(TableMetadata iceberg) {
    return parse(TableMetadataParser.toJson(iceberg).getBytes(UTF_8));
  }

  /** As Iceberg's own type, with the least of logs: it checks them against the system's clock. */
  public TableMetadata toIceberg() {
    List<Became> least = current().map(snap -> new Became(0, snap.id())).stream().toList();
    return TableMetadataParser.fromJson(
        new String(withLogs(updatedMs, least, List.of()).toJson(), UTF_8));
  }

  public Definition definition(TableName name) {
    ObjectNode none = Json.MAPPER.createObjectNode();
    return Definition.of(
        name, new Metadata(rest, 0, 0, none, List.of(), List.of(), List.of()).toIceberg());
  }

  public UUID uuid() {
    return UUID.fromString(rest.required("table-uuid").asText());
  }

  public int schemaId() {
    return rest.required("current-schema-id").asInt();
  }

  public Optional<Snap> current() {
    JsonNode id = refs.path(SnapshotRef.MAIN_BRANCH).path(SNAPSHOT_ID);
    return id.isMissingNode()
        ? Optional.empty()
        : snapshots.reversed().stream().filter(s -> s.id() == id.asLong()).findFirst();
  }

  /**
   * The number of the main branch's tip. A reader has seen no version above it, though branches
   * that may yet be published have used higher numbers.
   */
  public long mainSequence() {
    return current().map(Snap::sequence).orElse(0L);
  }

  /** The main branch's snapshots, oldest first. */
  public List<Snap> mainSnapshots() {
    Set<Long> main = lineage();
    return snapshots.stream().filter(snap -> main.contains(snap.id())).toList();
  }

  /** The number of the last version of main that a snapshot includes, or 0 if it is not here. */
  public long mainSequenceIn(long snapshotId) {
    Set<Long> included = new Ancestry(this).withAncestors(List.of(snapshotId));
    return mainSnapshots().stream()
        .filter(snap -> included.contains(snap.id()))
        .mapToLong(Snap::sequence)
        .max()
        .orElse(0);
  }

  /** A new set of all the snapshots' IDs. */
  public Set<Long> snapshotIds() {
    return snapshots.stream().map(Snap::id).collect(Collectors.toCollection(HashSet::new));
  }

  /** The snapshots that branches and tags name. */
  public Set<Long> referenced() {
    return refs.valueStream().map(r -> r.get(SNAPSHOT_ID).asLong()).collect(Collectors.toSet());
  }

  /** The ID of each branch's tip, by the branch's name. */
  public Map<String, Long> branches() {
    Map<String, Long> tips = new TreeMap<>();
    refs.propertyStream()
        .filter(ref -> ref.getValue().path("type").asText().equals("branch"))
        .forEach(ref -> tips.put(ref.getKey(), ref.getValue().get(SNAPSHOT_ID).asLong()));
    return tips;
  }

  /** With a snapshot as the tip of the side branches that ended at its parent. It may be new. */
  public Metadata advanceSideBranches(Snap tip) {
    ObjectNode newRefs = refs.deepCopy();
    branches()
        .forEach(
            (name, id) -> {
              if (id.equals(tip.parent()) && !name.equals(SnapshotRef.MAIN_BRANCH)) {
                newRefs.withObjectProperty(name).put(SNAPSHOT_ID, tip.id());
              }
            });
    return tip.sequence() <= sequence
        ? new Metadata(rest, sequence, updatedMs, newRefs, snapshots, log, previous)
        : new Metadata(
            rest,
            tip.sequence(),
            tip.timestampMs(),
            newRefs,
            Stream.concat(snapshots.stream(), Stream.of(tip)).toList(),
            log,
            previous);
  }

  /** The IDs of the current snapshot and its ancestors, up to the first that is missing here. */
  public Set<Long> lineage() {
    Set<Long> lineage = new HashSet<>();
    current().ifPresent(current -> lineage.add(current.id()));
    for (Snap snap : snapshots.reversed()) {
      if (lineage.contains(snap.id()) && snap.parent() != null) {
        lineage.add(snap.parent());
      }
    }
    return lineage;
  }

  /** The oldest true version of the main branch that has at least this number, or the current. */
  public Optional<Snap> firstFrom(long sequence) {
    Set<Long> main = lineage();
    return snapshots().stream()
        .filter(snap -> snap.sequence() >= sequence && main.contains(snap.id()))
        .filter(snap -> !snap.synthetic() && snap.expiredMs().isEmpty())
        .findFirst()
        .or(this::current);
  }

  /** Tells when a snapshot was last the current one or, if it never was, when it was made. */
  public ToLongFunction<Snap> lastCurrentMs() {
    Map<Long, Long> until = new HashMap<>();
    for (int i = 0; i < log.size(); i++) {
      until.put(
          log.get(i).snapshotId(),
          i + 1 < log.size() ? log.get(i + 1).timestampMs() : Long.MAX_VALUE);
    }
    return snap -> until.getOrDefault(snap.id(), snap.timestampMs());
  }

  /** For each snapshot that has children here, the most that one of them keeps of it. */
  public Map<Long, Snap.Keeps> keptByChildren() {
    Map<Long, Snap.Keeps> kept = new HashMap<>();
    for (Snap snap : snapshots) {
      if (snap.parent() != null) {
        kept.merge(snap.parent(), snap.keeps(), (a, b) -> a.compareTo(b) > 0 ? a : b);
      }
    }
    return kept;
  }

  /** The URIs of the statistics files. */
  public List<String> statistics() {
    return STATISTICS.stream()
        .flatMap(field -> rest.path(field).valueStream())
        .map(file -> file.path("statistics-path").asText())
        .toList();
  }

  /** The URIs of the files that it keeps outside its manifests. */
  public List<String> unlistedFiles() {
    return Stream.concat(
            statistics().stream(),
            snapshots().stream()
                .filter(snap -> snap.parent() == null && snap.isRoot())
                .map(Snap::summary)
                .flatMap(
                    root ->
                        Stream.concat(
                            FollowedCopy.in(root).stream().map(FollowedCopy::uri),
                            FollowedTimes.in(root).stream().map(FollowedTimes::uri))))
        .toList();
  }

  /** With more snapshots on the main branch. */
  public Metadata append(List<Snap> tail) {
    if (tail.isEmpty()) {
      return this;
    }
    Snap last = tail.getLast();
    ObjectNode newRefs = refs.deepCopy();
    newRefs
        .withObjectProperty(SnapshotRef.MAIN_BRANCH)
        .put(SNAPSHOT_ID, last.id())
        .put("type", "branch");
    List<Snap> newSnapshots = new ArrayList<>(snapshots);
    newSnapshots.addAll(tail);
    List<Became> newLog = new ArrayList<>(log);
    tail.forEach(snap -> newLog.add(new Became(snap.timestampMs(), snap.id())));
    return new Metadata(
        rest, last.sequence(), last.timestampMs(), newRefs, newSnapshots, newLog, previous);
  }

  /**
   * The file that readers get for this checkpoint and a tail. Its log names the checkpoint, which
   * an engine's search for orphans would otherwise delete from under the head.
   */
  public Metadata publish(String checkpointUri, List<Snap> tail) {
    if (tail.isEmpty()) {
      return this;
    }
    List<Previous> newPrevious = new ArrayList<>(previous);
    newPrevious.add(new Previous(updatedMs, checkpointUri));
    return withLogs(updatedMs, log, newPrevious).append(tail);
  }

  /** With only these snapshots, and only the log entries and statistics that concern them. */
  public Metadata retain(Set<Long> ids) {
    ObjectNode newRest = Json.MAPPER.createObjectNode().setAll(rest);
    for (String field : STATISTICS) {
      rest.path(field)
          .valueStream()
          .filter(file -> ids.contains(file.path(SNAPSHOT_ID).asLong()))
          .forEach(newRest.putArray(field)::add);
    }
    return new Metadata(
        newRest,
        sequence,
        updatedMs,
        refs,
        snapshots.stream().filter(snap -> ids.contains(snap.id())).toList(),
        IntStream.range(0, log.size())
            .filter(
                i ->
                    ids.contains(log.get(i).snapshotId())
                        || (i > 0 && ids.contains(log.get(i - 1).snapshotId())))
            .mapToObj(log::get)
            .toList(),
        previous);
  }

  /** Whether it has fewer snapshots than what it was made from. */
  public boolean hasLessThan(Metadata before) {
    return snapshots.size() < before.snapshots.size();
  }

  /**
   * With only the snapshots that branches and tags name. All else stays whole, as a reader fetches
   * only the other snapshots later: it picks among them by this log, and takes statistics files
   * that are not named here for orphans.
   */
  public Metadata outline() {
    Set<Long> named = referenced();
    return withSnapshots(snapshots.stream().filter(snap -> named.contains(snap.id())).toList());
  }

  /** About what the snapshots, their log, the properties and all other text take in memory. */
  public long memoryBytes() {
    return snapshots.stream().mapToLong(snap -> snap.json().length() + 120).sum()
        + 40L * log.size()
        + 200L * rest.path("properties").size()
        // A table's definition holds the text a second time.
        + 4 * characters(rest);
  }

  private static long characters(JsonNode node) {
    return node.propertyStream().mapToLong(field -> field.getKey().length()).sum()
        + (node.isTextual() ? node.asText().length() : 0)
        + node.valueStream().mapToLong(Metadata::characters).sum();
  }

  public Metadata withSnapshots(List<Snap> newSnapshots) {
    return new Metadata(rest, sequence, updatedMs, refs, newSnapshots, log, previous);
  }

  public Metadata withLogs(long nowMs, List<Became> newLog, List<Previous> newPrevious) {
    return new Metadata(rest, sequence, nowMs, refs, snapshots, newLog, newPrevious);
  }

  public byte[] toJson() {
    int guess = 4096 + snapshots.stream().mapToInt(snap -> snap.json().length() + 80).sum();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(guess);
    try (JsonGenerator out = Json.MAPPER.createGenerator(bytes)) {
      write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void write(JsonGenerator out) throws IOException {
    out.writeStartObject();
    for (Map.Entry<String, JsonNode> field : rest.properties()) {
      out.writeObjectField(field.getKey(), field.getValue());
    }
    out.writeNumberField("last-sequence-number", sequence);
    out.writeNumberField("last-updated-ms", updatedMs);
    out.writeNumberField("current-snapshot-id", current().map(Snap::id).orElse(-1L));
    out.writeObjectField("refs", refs);
    out.writeArrayFieldStart("snapshots");
    for (Snap snap : snapshots) {
      out.writeRawValue(snap.json());
    }
    out.writeEndArray();
    out.writeArrayFieldStart("snapshot-log");
    for (Became entry : log) {
      out.writeStartObject();
      out.writeNumberField(TIMESTAMP, entry.timestampMs());
      out.writeNumberField(SNAPSHOT_ID, entry.snapshotId());
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeArrayFieldStart("metadata-log");
    for (Previous entry : previous) {
      out.writeStartObject();
      out.writeNumberField(TIMESTAMP, entry.timestampMs());
      out.writeStringField("metadata-file", entry.uri());
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeEndObject();
  }
}
