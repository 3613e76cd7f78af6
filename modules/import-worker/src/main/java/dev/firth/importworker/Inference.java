package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.parquet.ParquetSchema;
import dev.firth.importworker.parquet.ParquetSlice;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.importworker.text.TextFile;
import dev.firth.importworker.text.TextStart;
import dev.firth.rowformat.Field;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * Finds columns and their types from a job's files.
 *
 * @param thorough whether to read every text to its end, where a sample has missed a field
 */
record Inference(Readers readers, boolean thorough) {
  /** A parsed megabyte of short rows takes tens of megabytes. */
  private static final int SAMPLES_AT_ONCE = 4;

  private static final int SEARCHES_AT_ONCE = 16;
  private static final int FILES_IN_A_BATCH = 1024;

  private record Shown(InputFile file, Type row, boolean text) {}

  /**
   * A new table's row, with any fields that have no value. It reads a sample of the files, every
   * footer, and the first rows of every text.
   */
  Type of(List<InputFile> files) throws IOException {
    List<Shown> shown = new ArrayList<>(shownBy(files, this::sampled));
    requireRelated(shown);
    boolean anyText = shown.stream().anyMatch(Shown::text);
    if (anyText) {
      shown.addAll(search(withEmptyMembers(merged(shown)), files, row -> row));
    }
    Type row = merged(shown);
    if (Widening.names(Widening.filled(row)).isEmpty()) {
      requireReadable(row, files);
      throw new FirthException(
          ErrorCode.INVALID,
          "The inputs show no columns, from %s on. %s For an empty table, give a --schema"
              .formatted(
                  files.getFirst().uri(),
                  files.stream().allMatch(file -> file.size() == 0)
                      ? "They have no bytes, as after a failed export."
                      : "No field has a value to tell its type."));
    }
    row = FolderColumns.addTo(row, files, readers);
    for (Types.NestedField column : row.asStructType().fields()) {
      if (anyText && StreamLayout.isPosition(column)) {
        throw new FirthException(
            ErrorCode.INVALID,
            "Column '%s' has a name that Firth keeps for its own. Rename it"
                .formatted(column.name()));
      }
    }
    return row;
  }

  /** A malformed first row also hides all values, and reading it names its line. */
  private void requireReadable(Type row, List<InputFile> files) throws IOException {
    List<Types.NestedField> texts =
        Member.of(row).stream()
            .filter(one -> one.type().equals(Widening.NOTHING))
            .map(one -> Widening.field(one.column(), Types.StringType.get()))
            .toList();
    if (!texts.isEmpty()) {
      Type all = FolderColumns.addTo(Types.StructType.of(texts), files, readers);
      readers.tryOut(files, finish(all));
    }
  }

  /**
   * What the files have and a table lacks. A file that shares no column with it adds nothing.
   *
   * @param lacking gives that part of a file's row, and is told whether Parquet declares it
   * @param awaited the columns that are sought in all rows, whether or not a sample has them
   * @param others whether to look for any more
   */
  Type beyond(
      Field table,
      BiFunction<Type, Boolean, Type> lacking,
      List<String> awaited,
      boolean others,
      List<InputFile> files)
      throws IOException {
    Predicate<String> isNew = name -> ColumnNames.indexOf(table, name) < 0;
    Parallel.Mapping<InputFile, Shown> sampler =
        file -> {
          try {
            return sampled(file);
          } catch (FirthException _) {
            // The table settles whatever is unclear about the columns that it has.
            Type some = searched(file, isNew).row();
            Type known =
                Types.StructType.of(Widening.field(table.children[0].name, Widening.NOTHING));
            return new Shown(file, Widening.merge(some, known, "", true), true);
          }
        };
    List<Shown> extra = new ArrayList<>();
    for (Shown one : others ? shownBy(files, sampler) : List.<Shown>of()) {
      if (!Widening.names(one.row()).stream().allMatch(isNew)) {
        extra.add(new Shown(one.file(), lacking.apply(one.row(), !one.text()), one.text()));
      }
    }
    List<String> sought = new ArrayList<>(withEmptyMembers(merged(extra)));
    sought.addAll(awaited);
    extra.addAll(search(sought, files, row -> lacking.apply(row, false)));
    Type inFiles = Widening.merge(merged(extra), Types.StructType.of(), "", true);
    Type inFolders =
        lacking.apply(FolderColumns.addTo(Types.StructType.of(), files, readers), false);
    return Widening.merge(inFiles, inFolders, "", true);
  }

  /** A row that has these columns, with the types of their values anywhere in the files. */
  Type typesOf(List<String> columns, List<InputFile> files) throws IOException {
    Type row =
        Widening.merge(merged(search(columns, files, one -> one)), Types.StructType.of(), "", true);
    return FolderColumns.addTo(row, files, readers);
  }

  /** The columns for those of the row's fields that have values. */
  Schema finish(Type row) {
    return Widening.finish(
        Widening.filled(row), readers.options().nanos() == ReadOptions.Nanos.LONG);
  }

  private static List<String> withEmptyMembers(Type row) {
    return Member.of(row).stream().filter(Member::isEmpty).map(Member::column).distinct().toList();
  }

  /** Reads whole files until the types of the columns are settled, or none is left. */
  private List<Shown> search(List<String> columns, List<InputFile> files, UnaryOperator<Type> part)
      throws IOException {
    Map<Type, Shown> found = new LinkedHashMap<>();
    List<String> left = new ArrayList<>(columns);
    for (int from = 0; from < files.size() && !left.isEmpty(); from += SEARCHES_AT_ONCE) {
      List<InputFile> some = files.subList(from, Math.min(files.size(), from + SEARCHES_AT_ONCE));
      Predicate<String> isLeft =
          name -> left.stream().anyMatch(one -> ColumnNames.match(one, name));
      for (Shown one : Parallel.map(some, SEARCHES_AT_ONCE, file -> searched(file, isLeft))) {
        Type row = part.apply(one.row());
        if (!Widening.names(row).isEmpty()) {
          found.putIfAbsent(row, new Shown(one.file(), row, one.text()));
        }
      }
      List<Member> soFar = Member.of(merged(List.copyOf(found.values())));
      left.removeIf(column -> isSettled(column, soFar));
    }
    return List.copyOf(found.values());
  }

  /** Whole numbers settle nothing, since another file may have fractions. */
  private static boolean isSettled(String column, List<Member> members) {
    List<Member> own =
        members.stream().filter(one -> ColumnNames.match(one.column(), column)).toList();
    return !own.isEmpty()
        && own.stream().noneMatch(one -> one.isEmpty() || one.type().equals(Types.LongType.get()));
  }

  private Shown sampled(InputFile file) throws IOException {
    return readers.parquet(file.whole()).isPresent()
        ? declared(file)
        : new Shown(file, text(file).rowType(), true);
  }

  private Shown searched(InputFile file, Predicate<String> columns) throws IOException {
    if (readers.parquet(file.whole()).isEmpty()) {
      return new Shown(file, text(file).typesOf(columns), true);
    }
    List<Types.NestedField> all = declared(file).row().asStructType().fields();
    return new Shown(
        file,
        Types.StructType.of(all.stream().filter(f -> columns.test(f.name())).toList()),
        false);
  }

  /** A text joins the sample if its first rows have a new column, or fractions in a known one. */
  private List<Shown> shownBy(List<InputFile> files, Parallel.Mapping<InputFile, Shown> sampler)
      throws IOException {
    if (thorough) {
      return Parallel.map(files, SEARCHES_AT_ONCE, file -> searched(file, _ -> true));
    }
    List<InputFile> sample = Readers.sample(files);
    List<Shown> shown = new ArrayList<>(Parallel.map(sample, SAMPLES_AT_ONCE, sampler));
    Set<Type> footers = new HashSet<>(shown.stream().map(Shown::row).toList());
    Set<String> facts = new HashSet<>();
    shown.forEach(one -> facts.addAll(factsOf(one.row())));
    Stream<InputFile> others = files.stream().filter(file -> !sample.contains(file));
    for (List<InputFile> some :
        others.gather(Gatherers.<InputFile>windowFixed(FILES_IN_A_BATCH)).toList()) {
      for (Shown one : Parallel.map(some, Fingerprint.READS_AT_ONCE, this::glanced)) {
        if (one.text() ? facts.addAll(factsOf(one.row())) : footers.add(one.row())) {
          shown.add(one.text() ? sampler.apply(one.file()) : one);
        }
      }
    }
    return shown;
  }

  private static List<String> factsOf(Type row) {
    return Member.of(row).stream()
        .flatMap(
            one ->
                one.type().equals(Types.DoubleType.get())
                    ? Stream.of(one.path(), one.path() + "\0has fractions")
                    : Stream.of(one.path()))
        .toList();
  }

  private Shown glanced(InputFile file) throws IOException {
    if (ParquetSlice.isParquet(readers.inputs(), file)) {
      return declared(file);
    }
    Optional<Type> row = TextStart.firstColumns(readers.inputs(), file, readers.columns(file));
    return new Shown(file, row.orElse(Widening.NOTHING), true);
  }

  private Shown declared(InputFile file) throws IOException {
    return new Shown(
        file, ParquetSchema.rowType(readers.inputs(), file, readers.columns(file)), false);
  }

  private TextFile text(InputFile file) throws IOException {
    return new TextFile(readers.inputs(), file, readers.columns(file));
  }

  private static Type merged(List<Shown> shown) {
    boolean allText = shown.stream().allMatch(Shown::text);
    Type row = Widening.NOTHING;
    for (Shown file : shown) {
      row =
          allText
              ? Widening.merge(row, file.row(), "", true)
              : Widening.mergeBesideParquet(row, file.row(), file.text());
    }
    return row;
  }

  /** A file that has no column in common with the largest, even through others, is not its kind. */
  private static void requireRelated(List<Shown> sample) {
    List<Shown> apart =
        new ArrayList<>(
            sample.stream()
                .filter(one -> !Widening.names(one.row()).isEmpty())
                .sorted(Comparator.comparingLong(one -> -one.file().size()))
                .toList());
    if (apart.isEmpty()) {
      return;
    }
    Shown largest = apart.removeFirst();
    List<String> names = new ArrayList<>(Widening.names(largest.row()));
    for (int before = -1; before != apart.size(); ) {
      before = apart.size();
      apart.removeIf(
          one ->
              Widening.names(one.row()).stream().anyMatch(n -> ColumnNames.indexOf(names, n) >= 0)
                  && names.addAll(Widening.names(one.row())));
    }
    if (!apart.isEmpty()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "%s has no column in common with %s. Choose the data with --include or --exclude, or give a --schema with the columns of both"
              .formatted(apart.getLast().file().uri(), largest.file().uri()));
    }
  }
}
