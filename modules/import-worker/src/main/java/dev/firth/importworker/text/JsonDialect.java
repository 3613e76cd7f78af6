package dev.firth.importworker.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.firth.importworker.input.RowFeed;
import dev.firth.importworker.schema.Widening;
import dev.firth.rowformat.BadValue;
import dev.firth.rowformat.Field;
import dev.firth.rows.text.RowParser;
import dev.firth.rows.text.Utf8JsonParser;
import dev.firth.wire.FirthException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.StringWriter;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * JSON objects, one after another or in an array. Unless numbers may have a decimal comma, they are
 * first read as they stand, which is fast. From the first that is refused onward they are
 * respelled, and only then is a refusal final.
 */
final class JsonDialect implements Dialect {
  /** Python writes NaN and Infinity bare. */
  private static final JsonFactory JSON =
      new Utf8JsonParser.Factory(
          RowParser.JSON.rebuild().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build());

  /** What may follow a whole row: the zero bytes of a power cut, and a row that may be torn. */
  private static final Pattern NEXT_ROW =
      Pattern.compile("[\\s\\x00]*+($|\\{\\s*+($|[\"{}\\x00]))");

  private static final int ENOUGH_ROWS = 16;

  private interface RowAction {
    void accept(JsonParser atRow) throws IOException;
  }

  private interface Rejects {
    void add(BadLine problem, String row);
  }

  private interface RowText {
    void accept(long line, String row) throws IOException;
  }

  private final TextHead head;
  private final FileColumns file;
  private final ReadOptions options;

  JsonDialect(TextHead head, FileColumns file) {
    this.head = head;
    this.file = file;
    this.options = file.options();
  }

  @Override
  public Type rowType() throws IOException {
    Type[] row = {Widening.NOTHING};
    eachSampled(json -> row[0] = Widening.merge(row[0], typeOf(json, ""), "", false));
    return row[0].equals(Widening.NOTHING) ? firstRowType() : row[0];
  }

  /** As {@link #rowType}, but it reads on if the sample has few rows because they are long. */
  Type rowType(Body body) throws IOException {
    Type[] row = {Widening.NOTHING};
    int[] rows = {0};
    RowAction learn =
        json -> {
          row[0] = Widening.merge(row[0], typeOf(json, ""), "", false);
          rows[0]++;
        };
    eachSampled(learn);
    if (rows[0] < ENOUGH_ROWS) {
      rows[0] = 0;
      try {
        eachRow(open(body), learn, () -> rows[0] < ENOUGH_ROWS);
      } catch (BadLine _) {
        // It is refused when it is loaded.
      }
    }
    return row[0];
  }

  @Override
  public Type typesOf(Predicate<String> columns, Body body) throws IOException {
    Type[] row = {Widening.NOTHING};
    Map<String, Boolean> wanted = new HashMap<>();
    RowAction search =
        json -> {
          for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            if (wanted.computeIfAbsent(name, one -> columns.test(one) && !file.skips(one))) {
              Type one = Types.StructType.of(Widening.field(name, typeOf(json, name)));
              row[0] = Widening.merge(row[0], one, "", false);
            } else {
              json.skipChildren();
            }
          }
        };
    try {
      eachRow(open(body), search);
    } catch (BadLine _) {
      // Bad lines may be set aside, and the rows after them loaded.
      if (hasRowsOnLines()) {
        try (BufferedReader lines =
            new BufferedReader(new InputStreamReader(body.open(), head.charset()))) {
          for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            sampleLine(line, search);
          }
        }
      }
    }
    return row[0];
  }

  @Override
  public TextStart.Rows rows() throws IOException {
    List<String> rows = new ArrayList<>();
    eachSampled(json -> rows.add(textOf(json)));
    return new TextStart.Rows(rows, false);
  }

  @Override
  public boolean splitsAtLines() {
    return head.sample()
        .lines()
        .skip(head.skippedLines())
        .limit(1)
        .map(String::strip)
        .allMatch(l -> l.startsWith("{") && l.endsWith("}"));
  }

  @Override
  public boolean startsRecord(String text) {
    return text.startsWith("{");
  }

  @Override
  public void read(Body body, RowFeed feed) throws IOException {
    long before = feed.count();
    Spelling spelling = spelling(feed.row());
    // As it stands, the string "12.000" is twelve.
    boolean mayStand =
        file.folders().isEmpty()
            && options.skipColumns().isEmpty()
            && spelling.mark() == ReadOptions.DecimalMark.POINT;
    RejectedLines rejected = body.rejected();
    if (rejected != null) {
      readApart(body, feed, mayStand, respeller(spelling, feed), rejected::add);
      return;
    } else if (passesMisfits(feed)) {
      readApart(
          body,
          feed,
          false,
          respeller(spelling, feed),
          (_, row) -> feed.addMisfit(row.getBytes(UTF_8)));
      return;
    }
    if (body.canReopen() && mayStand) {
      try {
        eachRow(open(body), json -> feed.add((parser, _) -> parser.object(json)));
        return;
      } catch (BadLine _) {
        // The pass below either mends the row or refuses it again.
      }
    }
    JsonRespeller respeller = respeller(spelling, feed);
    JsonRespeller names = new JsonRespeller(file, false, (_, text) -> text);
    AtomicLong toSkip = new AtomicLong(feed.count() - before);
    eachRow(
        open(body),
        json -> {
          if (toSkip.getAndDecrement() > 0) {
            // The row has been added, but a later one must not spell its names in another way.
            names.respell(feed.row(), json);
          } else {
            add(json, respeller, feed);
          }
        });
  }

  /** A node would store the columns that the user leaves out. */
  private boolean passesMisfits(RowFeed feed) {
    return feed.takesMisfits() && options.skipColumns().isEmpty();
  }

  /** Gives each row's text a parser of its own, so that reading can go on after a bad one. */
  private void readApart(
      Body body, RowFeed feed, boolean mayStand, JsonRespeller respeller, Rejects rejected)
      throws IOException {

    RowText adding =
        (line, row) -> {
          try {
            add(row, mayStand, respeller, feed);
          } catch (BadValue bad) {
            rejected.add(new BadLine(line, bad), row);
          } catch (JsonProcessingException e) {
            rejected.add(malformed(line, e), row);
          }
        };
    if (!hasRowsOnLines()) {
      eachRow(
          open(body), json -> adding.accept(json.currentTokenLocation().getLineNr(), textOf(json)));
      return;
    }
    CellText text = CellText.of(head.charset(), ',');
    long last = 0;
    try (BufferedReader content = new BufferedReader(text.reader(body.open()))) {
      JsonLines lines = new JsonLines(content, JSON, feed.row(), !body.canReopen());
      for (String line = lines.next(); line != null; line = lines.next()) {
        long number = last + 1;
        last += line.indexOf('\n') < 0 ? 1 : line.split("\n", -1).length;
        // A node takes each misfit as one line.
        line = passesMisfits(feed) ? line.replace('\n', '\r') : line;
        String decoded;
        try {
          decoded = text.string(feed.row(), line.toCharArray(), 0, line.length());
        } catch (BadValue bad) {
          byte[] bytes = line.getBytes(ISO_8859_1);
          if (passesMisfits(feed)) {
            feed.addMisfit(bytes);
          } else {
            reject(new String(bytes, UTF_8), new BadLine(number, bad), rejected);
          }
          continue;
        }
        readLine(decoded, number, adding, rejected);
      }
    } catch (CharacterCodingException _) {
      throw BadLine.undecodable(last + 1, head.charset());
    }
  }

  /** A line may hold any number of rows. Those before a malformed one are read as usual. */
  private void readLine(String line, long number, RowText adding, Rejects rejected)
      throws IOException {
    List<String> rows = new ArrayList<>();
    int[] end = {0};
    BadLine torn = null;
    try {
      eachRow(
          JSON.createParser(line),
          json -> {
            int start = (int) json.currentTokenLocation().getCharOffset();
            json.skipChildren();
            end[0] = (int) json.currentLocation().getCharOffset();
            rows.add(line.substring(start, end[0]));
          });
    } catch (BadLine bad) {
      torn = new BadLine(number, bad.problem());
      // A stray brace ends an object early, and leaves the rest of it on the line.
      if (!rows.isEmpty() && !NEXT_ROW.matcher(line.substring(end[0])).lookingAt()) {
        end[0] -= rows.removeLast().length();
      }
    }
    for (String row : rows) {
      adding.accept(number, row);
    }
    if (torn != null) {
      reject(line.substring(end[0]), torn, rejected);
    }
  }

  private static void reject(String text, BadLine problem, Rejects rejected) {
    TornJson.rows(text).forEach(row -> rejected.add(problem, row));
  }

  /** The first line may be the torn one. */
  private boolean hasRowsOnLines() {
    List<String> first = head.sample().lines().filter(line -> !line.isBlank()).limit(2).toList();
    return first.stream().allMatch(line -> line.startsWith("{"))
        ? first.stream().anyMatch(line -> line.stripTrailing().endsWith("}"))
        : splitsAtLines();
  }

  private static void add(String row, boolean mayStand, JsonRespeller respeller, RowFeed feed)
      throws IOException {
    if (mayStand) {
      try (JsonParser json = JSON.createParser(row)) {
        json.nextToken();
        feed.add((parser, _) -> parser.object(json));
        return;
      } catch (BadValue _) {
        // It is either mended below, or refused again.
      }
    }
    try (JsonParser json = JSON.createParser(row)) {
      json.nextToken();
      add(json, respeller, feed);
    }
  }

  /** Reads the object at the parser's token. Its numbers keep their digits. */
  private static String textOf(JsonParser json) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(text)) {
      do {
        if (json.currentToken().isNumeric()) {
          out.writeNumber(json.getText());
        } else {
          out.copyCurrentEvent(json);
        }
      } while (!out.getOutputContext().inRoot() && json.nextToken() != null);
    }
    return text.toString();
  }

  private static void add(JsonParser row, JsonRespeller respeller, RowFeed feed)
      throws IOException {
    TokenBuffer respelled;
    try {
      respelled = respeller.respell(feed.row(), row);
    } catch (FirthException twoSpellings) {
      throw feed.takesMisfits() ? new BadValue("", "" + twoSpellings.getMessage()) : twoSpellings;
    }
    try {
      feed.add((parser, _) -> parser.object(respelled.asParserOnFirstToken()));
    } catch (BadValue bad) {
      if (feed.renew()) {
        add(respelled.asParserOnFirstToken(), respeller, feed);
      } else if (feed.takesMisfits() && bad.isUnknownColumn()) {
        // Its other values are in the standard form now, and no column that is left out remains.
        feed.addMisfit(textOf(respelled.asParserOnFirstToken()).getBytes(UTF_8));
      } else {
        throw bad;
      }
    }
  }

  @Override
  public List<String> notes() {
    return List.of();
  }

  /** No row was read whole. Unless the first is only too long for the sample, say why. */
  private Type firstRowType() throws IOException {
    if (head.whole()) {
      eachRow(JSON.createParser(head.sample()), JsonParser::skipChildren);
    }
    return Widening.NOTHING;
  }

  private Spelling spelling(Field row) throws IOException {
    List<Map.Entry<Type, String>> seen = new ArrayList<>();
    JsonRespeller collector =
        new JsonRespeller(
            file,
            false,
            (field, text) -> {
              seen.add(Map.entry(field.type, text));
              return text;
            });
    eachSampled(json -> collector.respell(row, json));
    Spelling.Sample sample =
        types -> seen.stream().filter(one -> types.test(one.getKey())).map(Map.Entry::getValue);
    return new Spelling(options, sample, null);
  }

  private JsonRespeller respeller(Spelling spelling, RowFeed feed) {
    return new JsonRespeller(
        file,
        feed.takesMisfits(),
        (field, text) -> {
          String standard = spelling.standard(field.type, field.path, text);
          if (options.isInferred(field)) {
            Lossless.check(field, text, standard);
          }
          return standard;
        });
  }

  private JsonParser open(Body body) throws IOException {
    return head.charset().equals(UTF_8)
        ? JSON.createParser(body.open())
        : JSON.createParser(new InputStreamReader(body.open(), head.charset().newDecoder()));
  }

  /** A sample may end within a row. A real fault is met again when the rows are read. */
  private void eachSampled(RowAction action) throws IOException {
    try {
      eachRow(JSON.createParser(head.sample()), action);
    } catch (BadLine bad) {
      if (hasRowsOnLines()) {
        for (String line : head.sample().lines().skip(bad.line()).toList()) {
          sampleLine(line, action);
        }
      }
    }
  }

  private void sampleLine(String line, RowAction action) throws IOException {
    try {
      eachRow(JSON.createParser(line), action);
    } catch (BadLine _) {
      // The other lines are the sample.
    }
  }

  private void eachRow(JsonParser json, RowAction action) throws IOException {
    eachRow(json, action, () -> true);
  }

  private void eachRow(JsonParser json, RowAction action, BooleanSupplier goesOn)
      throws IOException {
    long line = 1;
    try (json) {
      try {
        for (JsonToken token; goesOn.getAsBoolean() && (token = json.nextToken()) != null; ) {
          boolean outerArray =
              token == JsonToken.END_ARRAY
                  || (token == JsonToken.START_ARRAY
                      && json.getParsingContext().getParent().inRoot());
          if (!outerArray) {
            line = json.currentTokenLocation().getLineNr();
            if (token != JsonToken.START_OBJECT) {
              throw new BadValue("", "a row must be a JSON object");
            }
            action.accept(json);
          }
        }
      } catch (JsonProcessingException e) {
        long at = json.getParsingContext().inRoot() ? json.currentLocation().getLineNr() : line;
        throw malformed(at, e);
      }
    } catch (BadValue bad) {
      throw new BadLine(line, bad);
    } catch (CharacterCodingException _) {
      throw BadLine.undecodable(line, head.charset());
    }
  }

  private static BadLine malformed(long line, JsonProcessingException e) {
    return new BadLine(
        line,
        "malformed JSON: " + e.getOriginalMessage().replaceAll(" \\((start marker|for ).*", ""));
  }

  private Type typeOf(JsonParser json, String path) throws IOException {
    return switch (json.currentToken()) {
      case START_OBJECT -> {
        List<Types.NestedField> fields = new ArrayList<>();
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
          json.nextToken();
          if (path.isEmpty() && file.skips(name)) {
            json.skipChildren();
          } else {
            fields.add(
                Widening.field(name, typeOf(json, path.isEmpty() ? name : path + "." + name)));
          }
        }
        yield Types.StructType.of(fields);
      }
      case START_ARRAY -> {
        Type element = Widening.NOTHING;
        while (json.nextToken() != JsonToken.END_ARRAY) {
          element = Widening.merge(element, typeOf(json, path), path, false);
        }
        yield Widening.list(element);
      }
      case VALUE_STRING ->
          switch (json.getText()) {
            case "NaN", "Infinity", "-Infinity" -> Widening.NOT_FINITE;
            case String text when Spelling.isNull(text) -> Widening.NOTHING;
            case String text -> CellTypes.ofString(text);
          };
      case VALUE_NUMBER_INT ->
          json.getNumberType() == JsonParser.NumberType.BIG_INTEGER
              ? Types.DecimalType.of(38, 0)
              : Widening.integer(json.getLongValue());
      case VALUE_NUMBER_FLOAT -> Types.DoubleType.get();
      case VALUE_TRUE, VALUE_FALSE -> Types.BooleanType.get();
      default -> Widening.NOTHING;
    };
  }
}
