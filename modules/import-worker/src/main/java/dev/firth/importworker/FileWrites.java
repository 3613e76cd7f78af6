package dev.firth.importworker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableLayout;
import dev.firth.client.TableWriter;
import dev.firth.client.WriteResult;
import dev.firth.importworker.input.FolderRules;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.TextPipe;
import dev.firth.rowformat.Field;
import dev.firth.rows.BucketRows;
import dev.firth.rows.ByName;
import dev.firth.rows.Conversion;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.TextRows;
import dev.firth.rows.WriteRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.RowOrder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Streams files, or a pipe, into a table as ordinary writes. They are read as imports read them.
 * The first write that fails ends the reading.
 */
public final class FileWrites {
  private static final long MOST_KEPT_BYTES =
      Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  private final FirthClient client;
  private final TableWriter table;
  private final Queue<CompletableFuture<WriteResult>> uncounted = new ArrayDeque<>();
  private final UntypedValues untyped;
  private TableLayout layout;
  private RowSchema schema;
  private @Nullable EarlierRun earlier;

  /** The first ID of a run of release 0.2.0 or earlier under this name, if the table has it. */
  private @Nullable String formerId;

  private boolean repeating;
  private boolean failed;
  private int writes;
  private long added;
  private long duplicates;

  /**
   * The rows that were acknowledged.
   *
   * @param rows how many were added
   * @param duplicates how many the table already had under their IDs
   */
  public record Written(long rows, long duplicates) {}

  /** Looks the table up. */
  public FileWrites(FirthClient client, String name) {
    this.client = client;
    this.table = client.table(name);
    this.layout = table.reloadLayout();
    this.schema = compile(layout);
    this.untyped =
        new UntypedValues(
            layout
                .description()
                .path("untyped_columns")
                .valueStream()
                .map(JsonNode::asInt)
                .toList());
  }

  /**
   * Reads the files through once, so that a bad row anywhere means that nothing is written. The
   * write IDs are the same in each run, so a repeat adds only what is missing.
   *
   * @param writer starts the IDs. Without it, each file's come from its path, time and bytes, and
   *     any other file that repeats the rows of one is refused.
   */
  public Written files(
      List<String> places,
      @Nullable String writer,
      FolderRules folders,
      ObjectStores stores,
      ReadOptions given,
      Consumer<String> notes)
      throws IOException {
    ReadOptions options = forTable(given);
    Inputs inputs = new Inputs(stores).checkingEachRead();
    List<InputFile> files = inputs.find(places, folders, notes);
    Readers quiet = new Readers(inputs, options, _ -> {});
    SplitFrames.requireIndexInColumns(files, quiet);
    Units.requireAlike(SchemaParser.fromJson(layout.description().path("schema")), files, quiet);
    List<Fingerprint> prints = Fingerprint.of(files, quiet);
    SentFiles sent = new SentFiles(client.api(), layout.table().name().toString());
    List<List<Series>> choices =
        writer == null
            ? prints.stream().map(Series::byEachPath).toList()
            : List.of(List.of(new Series(writer + "/files", files)));
    List<String> firstIds = choices.stream().flatMap(List::stream).map(one -> one.id(0)).toList();
    Set<String> written = new EarlierRun(client.api(), layout, firstIds).usedIds();
    // A run that died before its first write has still noted its files.
    Set<String> begun = new HashSet<>(writer == null ? sent.had(firstIds) : Set.of());
    begun.addAll(written);
    List<Series> series =
        choices.stream()
            .map(
                all ->
                    all.stream()
                        .filter(one -> begun.contains(one.id(0)))
                        .findFirst()
                        .orElse(all.getFirst()))
            .toList();
    Readers readers = new Readers(inputs, options, notes);
    Trial trial = new Trial(schema);
    try {
      trial.read(readers, series);
    } catch (FirthException misfit) {
      // Only now, since a token that can only write may not even load the table.
      if (loadTable().orElse(null) instanceof ExistingTable loaded
          && AddedColumns.addTo(client, loaded, files, new Inference(quiet, true), notes)) {
        return new FileWrites(client, loaded.name())
            .files(places, writer, folders, stores, given, notes);
      }
      if (!options.noHeader() || !series.stream().allMatch(one -> written.contains(one.id(0)))) {
        throw misfit;
      }
      trial = tryFewerColumns(quiet, series).orElseThrow(() -> misfit);
    }
    untyped.requireOnlyText();
    readers.unusedSkips().forEach(notes);
    EarlierRun run = new EarlierRun(client.api(), layout, trial.ids);
    earlier = run;
    // Files under a name that has been used may yet be refused as other ones, with no row sent.
    boolean nameUsed = writer != null && !written.isEmpty();
    Runnable note = () -> sent.note(prints.stream().flatMap(one -> one.left().stream()));
    if (writer == null) {
      Map<Fingerprint, String> fresh = new LinkedHashMap<>();
      IntStream.range(0, prints.size()).forEach(i -> fresh.put(prints.get(i), series.get(i).id(0)));
      fresh.values().removeAll(begun);
      sent.claim(fresh, quiet);
    } else if (!nameUsed) {
      note.run();
    }
    RowSchema read = trial.columns;
    if (writer != null && run.usedIds().isEmpty()) {
      new EarlierRun(client.api(), layout, List.of(writer + ":0"))
          .usedIds()
          .forEach(id -> formerId = id);
    }
    Consumer<List<BucketRows>> sender =
        rows -> send(read == schema ? rows : ByName.convert(read, schema, rows));
    List<List<BucketRows>> kept = trial.kept;
    RowFeed feed = new RowFeed(read, new WriteCuts(), rows -> sender.accept(rows.take()));
    Written all =
        finish(kept == null ? () -> Series.read(series, quiet, feed) : () -> kept.forEach(sender));
    if (nameUsed) {
      note.run();
    }
    return all;
  }

  /** Cuts the rows into writes, and shows each row to the watch on untyped columns. */
  private RowFeed watchedFeed(RowSchema columns, RowFeed.Drain drain) {
    WriteCuts cuts = new WriteCuts();
    Predicate<TextRows> isFull =
        rows -> {
          untyped.seeLastRow(rows);
          return cuts.test(rows);
        };
    return new RowFeed(columns, isFull, drain);
  }

  /** Files whose rows are cut into the writes {@code PREFIX:0}, {@code PREFIX:1} and so on. */
  private record Series(String prefix, List<InputFile> files) {
    /**
     * Each file has its own IDs, so a repeat may be given more files or another order. It goes on
     * under whichever of its paths it was begun by.
     */
    static List<Series> byEachPath(Fingerprint print) {
      InputFile file = print.file();
      return file.paths()
          .map(one -> requireNonNullElse(one.resolved(), one.uri()))
          .map(
              path ->
                  "%s %s %s %s".formatted(path, file.modifiedMs(), file.etag(), print.checksum()))
          .map(version -> new Series("file-" + Alias.of(version), List.of(file)))
          .toList();
    }

    String id(int write) {
      return prefix + ":" + write;
    }

    static void read(List<Series> all, Readers readers, RowFeed feed) throws IOException {
      for (Series one : all) {
        for (InputFile file : one.files) {
          readers.read(file, feed);
        }
        feed.flush();
      }
    }
  }

  /**
   * For a repeat of files without a header: leaves out the newest columns until the files fit. A
   * wrong guess adds no row, since the first write is compared with the earlier run's.
   */
  private Optional<Trial> tryFewerColumns(Readers readers, List<Series> series) throws IOException {
    ObjectNode description = (ObjectNode) layout.description();
    description.withObjectProperty("partition_spec").putArray("fields");
    ArrayNode fields = description.withArray("/schema/fields");
    while (true) {
      int newest =
          IntStream.range(0, fields.size())
              .boxed()
              .max(Comparator.comparing(i -> fields.get(i).path("id").asInt()))
              .orElseThrow();
      JsonNode dropped = fields.remove(newest);
      if (dropped.path("required").asBoolean()
          || dropped.path("id").equals(description.path("key_field_id"))) {
        return Optional.empty();
      }
      Trial trial = new Trial(compile(description));
      try {
        trial.read(readers, series);
        return Optional.of(trial);
      } catch (FirthException _) {
        // More than one column may have been added.
      }
    }
  }

  /** A pipe cannot be read twice, so the rows before a bad one are written. */
  public Written pipe(InputStream pipe, ReadOptions options, Consumer<String> notes)
      throws IOException {
    PipeDrain drain = new PipeDrain(notes);
    List<RowFeed> opened = new ArrayList<>();
    TextPipe.Opener opener =
        csv -> {
          if (csv.length > 0 && rulesOf(layout.description()).addsFields()) {
            addColumnsOf(csv, options, notes);
            var _ = drain.newerSchema();
          }
          opened.add(watchedFeed(schema, drain));
          return new TextPipe.Target(opened.getFirst(), forTable(options));
        };
    return finish(
        () -> {
          try {
            TextPipe.read("Standard input", pipe, forTable(options), opener, notes);
          } finally {
            if (!failed && !opened.isEmpty()) {
              opened.getFirst().flush();
              drain.sendLines();
            }
          }
        });
  }

  /** A pipe's start gives the table the columns that it would as a file. */
  private void addColumnsOf(byte[] csv, ReadOptions options, Consumer<String> notes)
      throws IOException {
    Path copy = Files.createTempFile("firth-pipe", ".csv");
    try {
      Inputs inputs =
          new Inputs(
              new ObjectStores(
                  _ -> {
                    throw new IllegalStateException("The copy is on a disk");
                  }));
      List<InputFile> files = inputs.find(List.of(Files.write(copy, csv).toString()));
      Readers readers = new Readers(inputs, options.with("ignore_folder_columns", true), _ -> {});
      if (loadTable().orElse(null) instanceof ExistingTable loaded) {
        var _ = AddedColumns.addTo(client, loaded, files, new Inference(readers, false), notes);
      }
    } catch (FirthException e) {
      // The rows may need no new column, and one that does is refused.
      notes.accept("No column was added. " + e.getMessage());
    } finally {
      Files.delete(copy);
    }
  }

  /** Nothing if the token may not. */
  private Optional<ExistingTable> loadTable() {
    try {
      return Optional.of(ExistingTable.load(client, layout.table().name().toString()));
    } catch (FirthException e) {
      if (e.code() != ErrorCode.FORBIDDEN) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private ReadOptions forTable(ReadOptions given) {
    JsonNode described = layout.description();
    Field row = new TextRows(schema).row();
    JsonNode emptyFields = described.path("empty_fields");
    // During an upgrade a node may not say. Without the catalog, any further cell is then in doubt.
    ReadOptions placed =
        given.noHeader() && emptyFields.isMissingNode()
            ? loadTable()
                .map(loaded -> loaded.tell(given))
                .orElseGet(() -> given.with("empty_cells", Map.of(-1, "")))
            : EmptyFields.parse(emptyFields.asText(), row)
                .tellListed(
                    given,
                    layout.table().name().toString(),
                    SchemaParser.fromJson(described.path("schema")));
    return placed
        .withFormerNames(row)
        .with("inferred", described.path("inferred_columns").asBoolean())
        .with("inferred_ids", described.get("inferred_ids"))
        .underNanosProperty(described.path("rules").path(WriteRules.NANOS).asText());
  }

  private interface Reading {
    void run() throws IOException;
  }

  /** Waits for all that the reading sends. A failure says how much of it is in the table. */
  private Written finish(Reading reading) throws IOException {
    try {
      try {
        reading.run();
      } finally {
        settle();
      }
      return new Written(added, duplicates);
    } catch (FirthException e) {
      String tally =
          failed
              ? ". Other writes added %d row(s)".formatted(added)
              : ". The %d row(s) before it were written".formatted(added + duplicates);
      throw new FirthException(e.code(), e.getMessage().replaceFirst("\\.$", "") + tally, e);
    }
  }

  private void send(List<BucketRows> rows) {
    count();
    Rows write = rowsOf(layout, rows, null);
    EarlierRun run = requireNonNull(earlier);
    if (writes == 0 && formerId != null) {
      requireNoFormerRun(formerId, write);
    }
    String id = run.id(writes);
    requireSameSoFar(id, write, run.bucketsOf(writes++));
    uncounted.add(table.write(id, write));
  }

  /** Another program may use the same name, but the IDs of such a run cannot be compared. */
  private void requireNoFormerRun(String id, Rows first) {
    try {
      var _ = table.isWritten(id, first);
    } catch (FirthException e) {
      failed = true;
      throw e.code() == ErrorCode.CONFLICT
          ? new FirthException(e.code(), e.getMessage() + " Other files need a new --writer", e)
          : e;
    }
  }

  private static Rows rowsOf(
      TableLayout layout, List<BucketRows> shares, Rows.@Nullable Source source) {
    RowOrder order = shares.isEmpty() ? null : shares.getFirst().order();
    List<Rows.Part> parts =
        shares.stream().map(r -> new Rows.Part(r.bucket(), r.rowCount(), r.bytes())).toList();
    return new Rows(layout, parts, order, source);
  }

  /**
   * Lets a write add rows only once all that the earlier run wrote before it has proved to be these
   * same rows. A bucket that has the ID compares, and adds nothing.
   */
  private void requireSameSoFar(String id, Rows rows, Set<Integer> having) {
    long compared = rows.parts().stream().filter(part -> having.contains(part.bucket())).count();
    // Only the buckets of its first rows know an ID that an earlier release stored.
    if (compared == 0 && !having.isEmpty()) {
      failed = true;
      throw new FirthException(
          ErrorCode.ID_REUSED,
          "The ID '%s' was used for other rows. Other files, options or another order need a new --writer"
              .formatted(id));
    }
    if (repeating && compared < rows.parts().size()) {
      settle();
    }
    repeating |= compared > 0;
  }

  /** Counts the writes that have ended, and throws if one has failed. */
  private void count() {
    while (!uncounted.isEmpty() && uncounted.element().state() == Future.State.SUCCESS) {
      count(uncounted.remove().join());
    }
    if (!uncounted.isEmpty() && uncounted.element().isCompletedExceptionally()) {
      settle();
    }
  }

  private void count(WriteResult write) {
    // Under a new ID, a duplicate is only this run's own retry.
    long had = earlier == null ? 0 : write.duplicateRows();
    duplicates += had;
    added += write.parts().stream().mapToLong(part -> part.rows()).sum() - had;
  }

  /** Waits for every write, and throws if one has failed. */
  private void settle() {
    for (CompletableFuture<WriteResult> write; (write = uncounted.poll()) != null; ) {
      Optional<WriteResult> result =
          write.thenApply(Optional::of).exceptionally(_ -> Optional.empty()).join();
      result.ifPresent(this::count);
      failed |= result.isEmpty();
    }
    repeating = false;
    client.flush();
  }

  private static RowSchema compile(TableLayout wanted) {
    return compile(wanted.description());
  }

  private static RowSchema compile(JsonNode description) {
    Schema columns = SchemaParser.fromJson(description.path("schema"));
    Map<Integer, Schema> schemas = underFormerNames(description.path("schema"));
    schemas.put(columns.schemaId(), columns);
    return RowSchema.of(
        new StreamLayout(
                schemas,
                columns.schemaId(),
                PartitionSpecParser.fromJson(columns, description.path("partition_spec")),
                description.path("key_field_id").asInt(),
                description.path("buckets").asInt())
            .with(WriteRules.of(rulesOf(description).conversions())),
        columns.schemaId());
  }

  private static WriteRules rulesOf(JsonNode description) {
    Map<String, String> rules = new HashMap<>();
    description.path("rules").forEachEntry((name, value) -> rules.put(name, value.asText()));
    return WriteRules.of(rules);
  }

  /** Stand-ins for the table's earlier schemas, which between them have every former name. */
  private static Map<Integer, Schema> underFormerNames(JsonNode schema) {
    Map<Integer, Schema> schemas = new HashMap<>();
    JsonNode former = schema.deepCopy();
    List<JsonNode> renamed = former.findParents("former-names");
    int most = renamed.stream().mapToInt(f -> f.path("former-names").size()).max().orElse(0);
    for (int n = 0; n < most; n++) {
      for (JsonNode field : renamed) {
        if (field.path("former-names").has(n)) {
          ((ObjectNode) field).set("name", field.path("former-names").get(n));
        }
      }
      schemas.put(-1 - n, SchemaParser.fromJson(former));
    }
    return schemas;
  }

  /** Checks each write as a node would, and counts them. */
  private final class Trial implements RowFeed.Drain {
    final RowSchema columns;
    final List<String> ids = new ArrayList<>();
    private int count;
    private long bytes;

    /** The writes, unless they are too many to hold. Then the files are read again. */
    @Nullable List<List<BucketRows>> kept = new ArrayList<>();

    Trial(RowSchema columns) {
      this.columns = columns;
    }

    void read(Readers readers, List<Series> series) throws IOException {
      RowFeed feed = watchedFeed(columns, this);
      for (Series one : series) {
        count = 0;
        Series.read(List.of(one), readers, feed);
        IntStream.range(0, count).mapToObj(one::id).forEach(ids::add);
      }
    }

    @Override
    public void accept(TextRows rows) {
      bytes += rows.bytes();
      List<BucketRows> write = rows.take();
      kept = bytes > MOST_KEPT_BYTES ? null : kept;
      if (kept != null) {
        kept.add(write);
      }
      count++;
    }
  }

  /** A pipe outlives changes to its table, and each of its rows goes by the names of its time. */
  private record AsRead(RowSchema schema, List<BucketRows> shares) implements Rows.Source {
    @Override
    public Rows encode(TableLayout later) {
      return rowsOf(later, ByName.convert(schema, compile(later), shares), this);
    }

    /** The write has the same buffers, until the table changes. */
    @Override
    public long bytes() {
      return 0;
    }
  }

  /** A write with any line that does not fit goes as JSON, so that a node applies its rules. */
  private final class PipeDrain implements RowFeed.LiveDrain {
    private static final int MOST_LINE_BYTES = 1 << 20;

    private final Consumer<String> notes;
    private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
    private int misfits;

    PipeDrain(Consumer<String> notes) {
      this.notes = notes;
    }

    @Override
    public boolean takesMisfits() {
      return layout.takesMisfits();
    }

    @Override
    public boolean rescuesRows() {
      return rulesOf(layout.description()).rescuesRows();
    }

    @Override
    public boolean holdsMisfits() {
      return misfits > 0;
    }

    @Override
    public void acceptMisfit(TextRows before, byte[] line) {
      before.moveTo(lines, this::sendIfFull);
      lines.writeBytes(line);
      lines.write('\n');
      misfits++;
      sendIfFull();
    }

    /** JSON names every column in each row, so one write's rows may need many. */
    private void sendIfFull() {
      if (misfits >= Conversion.MOST_BAD_ROWS / 2 || lines.size() >= MOST_LINE_BYTES) {
        sendLines();
      }
    }

    /** It waits for the earlier writes and for this one, which keeps their order. */
    void sendLines() {
      if (lines.size() == 0) {
        return;
      }
      settle();
      untyped.requireOnlyText();
      try {
        JsonNode answer = table.writeJsonLines(lines.toByteArray());
        added += answer.path("parts").valueStream().mapToLong(p -> p.path("rows").asLong()).sum();
        JsonNode bad = answer.path("bad_rows");
        if (!bad.isEmpty()) {
          notes.accept("Rescued %d bad row(s), such as %s".formatted(bad.size(), bad.get(0)));
        }
      } catch (FirthException refusal) {
        failed = true;
        throw refusal;
      }
      lines.reset();
      misfits = 0;
    }

    @Override
    public void accept(TextRows rows) {
      if (holdsMisfits()) {
        rows.moveTo(lines, this::sendIfFull);
        sendLines();
        return;
      }
      count();
      untyped.requireOnlyText();
      List<BucketRows> shares = rows.take();
      uncounted.add(table.write(rowsOf(layout, shares, new AsRead(schema, shares))));
    }

    @Override
    public void idle() {
      sendLines();
      count();
    }

    @Override
    public Optional<RowSchema> newerSchema() {
      TableLayout now = table.reloadLayout();
      if (now.revision() == layout.revision()) {
        return Optional.empty();
      }
      schema = compile(now);
      layout = now;
      return Optional.of(schema);
    }
  }
}
