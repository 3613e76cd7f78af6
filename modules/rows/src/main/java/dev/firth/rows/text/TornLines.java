package dev.firth.rows.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import dev.firth.rowformat.Field;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Tells by its neighbours whether an object on a line of its own may lie within a torn JSON value.
 * Such an object is no row, though it looks like one.
 */
public final class TornLines {
  private TornLines() {}

  /** Whether a line that starts with this character goes on with a value, as no row does. */
  public static boolean goesOn(int first) {
    return first == ',' || first == ']' || first == '}';
  }

  /** Whether an object can come next after a malformed line, in the value that it is torn from. */
  public static boolean awaitsObject(String line, Field row) {
    String text = line.strip();
    boolean awaitsItem = text.endsWith("[") || text.endsWith(",");
    boolean awaitsMember = text.endsWith(":") && text.contains("\"");
    if (!awaitsItem && !awaitsMember) {
      return false;
    }
    JsonStreamContext place = placeOfTear(text);
    if (!place.inObject()) {
      return true;
    }
    int column =
        place.getNestingDepth() == 1 && place.getCurrentName() instanceof String name
            ? row.indexOf(name)
            : -1;
    return awaitsMember && (column < 0 || row.children[column].children.length > 0);
  }

  /** The root, if the line is malformed before its end, as when it has lost its start. */
  private static JsonStreamContext placeOfTear(String text) {
    try (JsonParser json = RowParser.JSON.createParser(text)) {
      JsonStreamContext root = json.getParsingContext();
      try {
        while (json.nextToken() != null) {
          json.finishToken();
        }
        return root;
      } catch (IOException _) {
        boolean atEnd = json.currentLocation().getCharOffset() >= text.length();
        return atEnd ? json.getParsingContext() : root;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
