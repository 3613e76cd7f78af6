package dev.firth.importer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableLayout;
import dev.firth.client.TableWriter;
import dev.firth.client.WriteResult;
import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.ObjectStores;
import dev.firth.importer.input.RowFeed;
import dev.firth.importer.text.ReadOptions;
import dev.firth.importer.text.TextPipe;
import dev.firth.rows.BucketRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.TextRows;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowOrder;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Streams files, or a pipe, into a table as ordinary writes. They are read as imports read them.
 */
public final class FileWrites {
  private static final int WRITE_BYTES = 1 << 20;

  private final FirthClient client;
  private final TableWriter table;
  private final TableLayout layout;
  private final RowSchema schema;
  private final @Nullable String idPrefix;
  private final Queue<CompletableFuture<WriteResult>> uncounted = new ArrayDeque<>();
  private long writes;
  private long duplicates;

  /**
   * The rows that were acknowledged.
   *
   * @param rows how many were added
   * @param duplicates how many the table already had under their IDs
   */
  public record Written(long rows, long duplicates) {}

  /**
   * Looks the table up.
   *
   * @param idPrefix numbers the writes as {@code PREFIX:n}, so that writing the same files again
   *     adds nothing. Without it, the IDs are new.
   */
  public FileWrites(FirthClient client, String name, @Nullable String idPrefix) {
    this.client = client;
    this.table = client.table(name);
    this.layout = table.layout();
    this.idPrefix = idPrefix;
    JsonNode description = client.api().get("/api/tables/" + Api.segment(name));
    Schema columns = SchemaParser.fromJson(description.path("schema"));
    if (columns.schemaId() != layout.schemaId()) {
      throw new IllegalArgumentException("The schema of " + name + " has just changed. Try again");
    }
    this.schema =
        RowSchema.of(
            new StreamLayout(
                Map.of(columns.schemaId(), columns),
                columns.schemaId(),
                PartitionSpec.unpartitioned(),
                description.path("key_field_id").asInt(),
                layout.buckets()),
            columns.schemaId());
  }

  /** Reads the files through once, so that a bad row anywhere means that nothing is written. */
  public Written files(
      List<String> places, ObjectStores stores, ReadOptions options, Consumer<String> notes)
      throws IOException {
    Inputs inputs = new Inputs(stores);
    List<InputFile> files = inputs.find(places);
    RowFeed trial = new RowFeed(schema, WRITE_BYTES, TextRows::clear);
    for (InputFile file : files) {
      new Readers(inputs, options, notes).read(file, trial);
    }
    RowFeed feed = new RowFeed(schema, WRITE_BYTES, this::send);
    for (InputFile file : files) {
      new Readers(inputs, options, _ -> {}).read(file, feed);
    }
    return finish(feed);
  }

  /** A pipe cannot be read twice, so the rows before a bad one are written. */
  public Written pipe(InputStream pipe, ReadOptions options, Consumer<String> notes)
      throws IOException {
    RowFeed feed = new RowFeed(schema, WRITE_BYTES, this::send);
    try {
      TextPipe.read("Standard input", pipe, options, feed, notes);
    } catch (FirthException e) {
      String written = ". The %d row(s) before it were written".formatted(finish(feed).rows());
      throw new FirthException(e.code(), e.getMessage() + written, e);
    }
    return finish(feed);
  }

  private Written finish(RowFeed feed) throws IOException {
    feed.flush();
    client.flush();
    uncounted.forEach(write -> duplicates += write.join().duplicateRows());
    uncounted.clear();
    return new Written(feed.count() - duplicates, duplicates);
  }

  private void send(TextRows rows) {
    List<BucketRows> taken = rows.take();
    RowOrder order = taken.isEmpty() ? null : taken.getFirst().order();
    List<Rows.Part> parts =
        taken.stream().map(r -> new Rows.Part(r.bucket(), r.rowCount(), r.bytes())).toList();
    String id = idPrefix == null ? table.nextId() : idPrefix + ":" + writes++;
    // A failure is thrown by the client's flush.
    CompletableFuture<WriteResult> write = table.write(id, new Rows(layout, parts, order));
    // Under a new ID, a duplicate is only this run's own retry.
    if (idPrefix != null) {
      uncounted.add(write);
    }
    while (!uncounted.isEmpty() && uncounted.element().state() == Future.State.SUCCESS) {
      duplicates += uncounted.remove().join().duplicateRows();
    }
  }
}
