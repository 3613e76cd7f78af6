package dev.firth.importworker.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.firth.rowformat.Field;
import dev.firth.rows.text.TornLines;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The lines of JSON that mostly has a row on each. A row that is wrapped comes as one, and so does
 * a bad line with the others of its torn value, so that no object within a row passes for a row.
 */
final class JsonLines {
  private final BufferedReader in;
  private final JsonFactory json;
  private final Field columns;
  private final boolean live;
  private final Deque<String> ahead = new ArrayDeque<>();

  /** If the text is {@code live}, a bad line must not hold back the row after it. */
  JsonLines(BufferedReader in, JsonFactory json, Field columns, boolean live) {
    this.columns = columns;
    this.in = in;
    this.json = json;
    this.live = live;
  }

  @Nullable String next() throws IOException {
    String first = line();
    if (first == null) {
      return null;
    }
    List<String> lines = new ArrayList<>(List.of(first));
    boolean starts = first.stripLeading().startsWith("{");
    if (starts && (seemsWhole(first) || addWrapped(lines))) {
      var _ = !live && addIf(JsonLines::goesOn, lines);
    } else {
      while (addIf(
          line ->
              (starts && indent(line) > indent(first))
                  || (indent(line) >= indent(lines.getLast())
                      && TornLines.awaitsObject(lines.getLast(), columns)),
          lines)) {
        // It may lie within the bad row.
      }
    }
    return lines.size() == 1 ? first : String.join("\n", lines);
  }

  private static boolean goesOn(String line) {
    return indent(line) < line.length() && TornLines.goesOn(line.charAt(indent(line)));
  }

  /** Adds the other lines of the row that starts in the first, if it is whole. */
  private boolean addWrapped(List<String> lines) throws IOException {
    try (JsonParser row = json.createParser(readingOn(lines))) {
      row.nextToken();
      row.skipChildren();
      return true;
    } catch (JsonProcessingException _) {
      while (lines.size() > 1) {
        ahead.addFirst(lines.removeLast());
      }
      return false;
    }
  }

  /** A line may also end with an object that lies within its row. */
  private static boolean seemsWhole(String line) {
    int open = 0;
    for (int i = 0; i < line.length(); i++) {
      char c = line.charAt(i);
      open += c == '{' ? 1 : c == '}' ? -1 : 0;
    }
    return open <= 0 && line.stripTrailing().endsWith("}");
  }

  private @Nullable String line() throws IOException {
    return ahead.isEmpty() ? in.readLine() : ahead.removeFirst();
  }

  private boolean addIf(Predicate<String> belongs, List<String> lines) throws IOException {
    String line = line();
    if (line != null && !belongs.test(line)) {
      ahead.addFirst(line);
      return false;
    }
    return line != null && lines.add(line);
  }

  private static int indent(String line) {
    return line.length() - line.stripLeading().length();
  }

  /** The first of the lines, and then as many more as are asked for, which it adds to them. */
  private Reader readingOn(List<String> lines) {
    return new StringReader("") {
      private Reader last = new StringReader(lines.getFirst() + "\n");

      @Override
      public int read(char[] target, int from, int length) throws IOException {
        int count = last.read(target, from, length);
        if (count < 0 && addIf(line -> !(live && line.startsWith("{")), lines)) {
          last = new StringReader(lines.getLast() + "\n");
          return last.read(target, from, length);
        }
        return count;
      }
    };
  }
}
