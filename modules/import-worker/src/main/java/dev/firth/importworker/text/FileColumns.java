package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.NameSpellings;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.RowBytes;
import dev.firth.rowformat.RowChecker;
import dev.firth.rows.text.TextValues;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.util.DateTimeUtil;
import org.jspecify.annotations.Nullable;

/**
 * How one input's columns become the table's: which are left out, which of the table's the others
 * mean, and which values the names of its folders add. For one thread at a time.
 */
public final class FileColumns implements RowFeed.RowCheck {
  /** Their folders are often padded, as in {@code day=01}, and mean a number all the same. */
  private static final Pattern CALENDAR = Pattern.compile("(?i)month|week|day|hour|minute");

  /** A year, month, day or hour, as in 20270105 or 2027-01-05-12. */
  private static final Pattern PERIOD = Pattern.compile("\\d{4}([-_.T ]?\\d\\d){0,3}");

  private static final DateTimeFormatter DIGITS = DateTimeFormatter.ofPattern("uuuuMMddHH");
  private static final Pattern ESCAPES = Pattern.compile("(%\\p{XDigit}{2})+");
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  private final String uri;
  private final ReadOptions options;
  private final NameSpellings spellings;
  private final IdentityHashMap<Field, Map<String, Integer>> found = new IdentityHashMap<>();
  private final Map<String, Boolean> skipped = new ConcurrentHashMap<>();
  private final Set<String> empty = new LinkedHashSet<>();
  private final Map<Folder, String> periods = new HashMap<>();

  /** By position, the columns that both the file and a folder have. */
  private final NavigableMap<Integer, Repeated> repeated = new TreeMap<>();

  /** Whether a row has had the folders' values. */
  private boolean agreed;

  private long emptyRows;

  /** A folder's value in the row format, or null if it stands for none or for a period. */
  private record Repeated(Folder folder, @Nullable ByteBuffer value) {}

  /** A folder such as {@code depot=north}. */
  public record Folder(String name, @Nullable String value) {}

  /** A value that every row of a file has, also in the row format. */
  public record Constant(Field field, String text, Bytes encoded) {}

  public FileColumns(String uri, ReadOptions options, NameSpellings spellings) {
    this.uri = uri;
    this.options = options;
    this.spellings = spellings;
  }

  public ReadOptions options() {
    return options;
  }

  public boolean skips(String column) {
    return !options.skipColumns().isEmpty() && skipped.computeIfAbsent(column, this::isNamed);
  }

  private boolean isNamed(String column) {
    List<String> names =
        options.skipColumns().stream()
            .filter(
                name ->
                    options.ignoreCase() ? ColumnNames.match(name, column) : name.equals(column))
            .toList();
    spellings.noteSkipped(names);
    return !names.isEmpty();
  }

  /** The position of the struct's child that a name in the file means, or -1. */
  public int indexOf(Field struct, String name) {
    Map<String, Integer> known = found.computeIfAbsent(struct, _ -> new HashMap<>());
    Integer at = known.get(name);
    if (at == null) {
      at = find(struct, name);
      if (at < 0) {
        return at;
      } else if (!options.ignoreCase() && ColumnNames.indexOf(struct, name) >= 0) {
        spellings.require(struct, at, name.strip(), uri);
      }
      known.put(name, at);
    }
    return at;
  }

  /** As {@link #indexOf}, without holding the inputs to this spelling. */
  int find(Field struct, String name) {
    int at = ColumnNames.indexOf(struct, name);
    for (int i = 0; at < 0 && i < struct.children.length; i++) {
      at =
          options.formerNames().getOrDefault(struct.children[i].id, Set.of()).contains(name)
              ? i
              : -1;
    }
    return at;
  }

  /** A field that has no column is left out while it has no value. */
  void leaveOutEmpty(String path) {
    empty.add(path);
  }

  void leaveOutEmptyRow() {
    emptyRows++;
  }

  /** What has been left out so far. */
  public List<String> notes() {
    return Stream.concat(
            empty.stream().filter(spellings::noteEmpty).map(FileColumns::noteOnEmpty),
            Stream.of("%s: left out %d row(s) whose cells are all empty".formatted(uri, emptyRows))
                .filter(_ -> emptyRows > 0))
        .toList();
  }

  public static String noteOnEmpty(String path) {
    return "Field '%s' is left out while it has only nulls, empty values or marks such as NA. To have its column now, give a --schema or alter the table"
        .formatted(path);
  }

  /** The folders that give a table's rows a value, or a null in a column that it has. */
  public List<Folder> folders(Field row) {
    return folders().stream()
        .filter(one -> !requireNonNullElse(one.value(), "").isEmpty() || find(row, one.name()) >= 0)
        .toList();
  }

  /** The folders above the file that name a column, outermost first. */
  public List<Folder> folders() {
    if (options.ignoreFolderColumns()) {
      return List.of();
    }
    return Inputs.COLUMN_FOLDER
        .matcher(uri)
        .results()
        .map(
            folder ->
                new Folder(
                    unescape(folder.group(1)),
                    folder.group(2).equals(HIVE_NULL) ? null : unescape(folder.group(2))))
        .filter(folder -> !skips(folder.name()))
        .toList();
  }

  /** The same folders as the path spells them. */
  public String folderText() {
    return Inputs.COLUMN_FOLDER
        .matcher(options.ignoreFolderColumns() ? "" : uri)
        .results()
        .filter(folder -> options.skipColumns().isEmpty() || !skips(unescape(folder.group(1))))
        .map(MatchResult::group)
        .collect(Collectors.joining());
  }

  /** The same file as releases up to 0.6.0 knew it: under all its folders, and without escapes. */
  public FileColumns asFormerlyKnown() {
    ReadOptions plain =
        options
            .with("ignore_folder_columns", false)
            .with("skip_columns", null)
            .with("quoting", requireNonNullElse(options.quoting(), ReadOptions.Quoting.CSV));
    return new FileColumns(uri, plain, spellings);
  }

  /** The position of a folder's column in the table. */
  public int columnOf(Field row, Folder folder) {
    int at = find(row, folder.name());
    if (at < 0) {
      throw refusal(folder, "the table has no such column");
    }
    return at;
  }

  /**
   * The folders' values by their columns' positions, except for columns that the file has. Those
   * are compared from now on, by {@link #check}.
   */
  public Map<Integer, Constant> constants(Field row, IntPredicate inFile) {
    Map<Integer, Constant> constants = new TreeMap<>();
    for (Folder folder : folders(row)) {
      int at = columnOf(row, folder);
      String text = folder.value();
      Field field = row.children[at];
      if (inFile.test(at)) {
        ByteBuffer value =
            text == null
                    || (field.kind != Kind.STRING && Spelling.isNull(text))
                    || isPeriod(field, text)
                ? null
                : encode(row, field, folder, text, false).view();
        repeated.put(at, new Repeated(folder, value));
        continue;
      } else if (text == null || (text.isEmpty() && field.kind != Kind.STRING)) {
        continue;
      }
      Constant outer =
          constants.put(
              at,
              new Constant(
                  field, text, encode(row, field, folder, text, options.isInferred(field))));
      if (outer != null && !outer.text().equals(text)) {
        throw refusal(folder, "two folders give it a value");
      }
    }
    return constants;
  }

  @Override
  public boolean checksRows() {
    return !repeated.isEmpty();
  }

  /**
   * Refuses a row whose own value differs from its folder's. After a row that agrees, it is a bad
   * row. Before, either could be meant.
   */
  @Override
  public void check(Field row, ByteBuffer encoded) {
    int at = encoded.position() + RowBytes.bitmapBytes(row.children.length);
    for (int column = 0; column <= repeated.lastKey(); column++) {
      boolean present = RowBytes.bit(encoded, encoded.position(), column);
      int end = present ? RowBytes.skip(row.children[column], encoded, at) : at;
      if (repeated.get(column) instanceof Repeated(Folder folder, ByteBuffer value)
          && !(present
              ? encoded.slice(at, end - at).equals(value)
                  || (value == null && liesIn(folder, row.children[column], encoded, at))
              : Spelling.isNull(requireNonNullElse(folder.value(), "")))) {
        if (agreed) {
          throw new BadValue(
              row.children[column],
              "it differs from the folder's value, which earlier rows have. If the row is right, give --ignore-folder-columns");
        }
        throw new FirthException(
            ErrorCode.INVALID,
            "Column '%s' of %s has another value in the file than in its folder's name. To take the file's, give --ignore-folder-columns"
                .formatted(folder.name(), uri));
      }
      at = end;
    }
    agreed = true;
  }

  private static boolean isPeriod(Field column, String text) {
    return Spelling.isDated(column.type) && PERIOD.matcher(text).matches();
  }

  /** Whether a date or a time lies in the period that its folder names. Days are those of UTC. */
  private boolean liesIn(Folder folder, Field column, ByteBuffer row, int at) {
    String digits = periods.computeIfAbsent(folder, _ -> digitsOfPeriod(column, folder.value()));
    if (digits.isEmpty()) {
      return false;
    }
    LocalDateTime time =
        column.kind == Kind.INT
            ? DateTimeUtil.dateFromDays(row.getInt(at)).atStartOfDay()
            : DateTimeUtil.timestampFromMicros(row.getLong(at));
    return DIGITS.format(time).startsWith(digits);
  }

  private static String digitsOfPeriod(Field column, @Nullable String text) {
    return text != null && isPeriod(column, text) ? text.replaceAll("\\D", "") : "";
  }

  /** The refusal of a value at a place, with the way out if the table lacks its column. */
  public static FirthException refusal(BadValue bad, String place) {
    FirthException refusal = bad.in(place);
    return bad.isUnknownColumn()
        ? new FirthException(
            refusal.code(),
            refusal.getMessage()
                + ". Add it, or give --skip-column. With firth.unknown-fields=add, a new job whose token has admin adds its files' columns, or those that have values in a pipe's first lines",
            bad)
        : refusal;
  }

  private Bytes encode(Field row, Field field, Folder folder, String text, boolean inferred) {
    if (field.children.length > 0) {
      throw refusal(folder, "a folder's name cannot fill a nested column");
    }
    Bytes encoded = new Bytes(Long.BYTES);
    try {
      TextValues.write(field, text, encoded);
      new RowChecker(row, encoded.view()).value(field, 0);
      if (inferred) {
        requireUnchanged(field, folder, text);
      } else {
        Lossless.checkChosen(field, text.toCharArray(), 0, text.length());
      }
      return encoded;
    } catch (BadValue bad) {
      throw refusal(folder, String.valueOf(bad.getMessage()));
    }
  }

  private void requireUnchanged(Field field, Folder folder, String text) {
    String meant =
        CALENDAR.matcher(folder.name()).matches() ? text.replaceFirst("^0(?=\\d$)", "") : text;
    try {
      Lossless.check(field, meant, meant);
    } catch (BadValue bad) {
      throw refusal(
          folder,
          "%s. The type was inferred: to accept it, unset the table's %s"
              .formatted(bad.getMessage(), ImportTables.INFERRED_PROPERTY));
    }
  }

  private FirthException refusal(Folder folder, String problem) {
    return new FirthException(
        ErrorCode.INVALID,
        "Column '%1$s' of %2$s is in a folder's name, and %3$s. To do without it, give --skip-column %1$s or --ignore-folder-columns"
            .formatted(folder.name(), uri, problem));
  }

  /** A plus sign, and a percent sign that starts no escape, stand for themselves. */
  private String unescape(String text) {
    return ESCAPES.matcher(text).replaceAll(run -> Matcher.quoteReplacement(decode(run.group())));
  }

  private String decode(String escapes) {
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(HexFormat.of().withPrefix("%").parseHex(escapes)))
          .toString();
    } catch (CharacterCodingException _) {
      throw new FirthException(
          ErrorCode.INVALID,
          "In the path of %s, %s is not UTF-8. Rename the folder, or give --ignore-folder-columns"
              .formatted(uri, escapes));
    }
  }
}
