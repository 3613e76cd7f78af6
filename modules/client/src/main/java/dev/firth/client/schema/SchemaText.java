package dev.firth.client.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns columns, written as in SQL, into an Iceberg schema in JSON.
 *
 * <pre>
 * robot_id string not null, price decimal(9,2), tags list&lt;string&gt;,
 * pose struct&lt;x double, y double&gt;, counts map&lt;string, long&gt;, `odd name` fixed(16)
 * </pre>
 */
public final class SchemaText {
  private static final Pattern NAME = Pattern.compile("`([^`]+)`|([\\p{L}\\p{N}_.]+)");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,9}");
  private static final Pattern NOT_NULL = Pattern.compile("(?i)not\\s+null\\b");
  private static final int DEEPEST = 64;
  private static final Set<String> SIMPLE =
      Set.of(
          "boolean int long float double date time timestamp timestamptz string uuid binary"
              .split(" "));
  private static final Map<String, String> SQL_NAMES =
      Map.of("bool", "boolean", "integer", "int", "bigint", "long", "array", "list");

  private final String text;
  private int at;
  private int lastId;
  private int depth;

  private SchemaText(String text) {
    this.text = text;
  }

  public static JsonNode parse(String columns) {
    SchemaText parser = new SchemaText(columns);
    JsonNode schema = parser.struct();
    if (parser.skipSpace() < columns.length()) {
      throw parser.expected("a comma");
    }
    return schema;
  }

  private ObjectNode struct() {
    ObjectNode struct = nested("struct");
    ArrayNode fields = struct.putArray("fields");
    do {
      ObjectNode field = fields.addObject().put("id", ++lastId).put("name", name("a column name"));
      take(':');
      field.set("type", type());
      field.put("required", take(NOT_NULL) != -1);
    } while (take(','));
    return struct;
  }

  private JsonNode type() {
    int start = skipSpace();
    String word = name("a type").toLowerCase(Locale.ROOT);
    String type = SQL_NAMES.getOrDefault(word, word);
    if (SIMPLE.contains(type)) {
      return JsonNodeFactory.instance.textNode(type);
    }
    return switch (type) {
      case "decimal", "fixed" -> JsonNodeFactory.instance.textNode(sized(type));
      case "list", "map", "struct" -> container(type);
      default -> {
        at = start;
        throw expected("one of " + new TreeSet<>(SIMPLE) + ", decimal, fixed, list, map or struct");
      }
    };
  }

  private String sized(String type) {
    require('(');
    String sized = type.equals("fixed") ? "fixed[" + number() + "]" : decimal();
    require(')');
    return sized;
  }

  private String decimal() {
    String precision = number();
    return "decimal(" + precision + ", " + (take(',') ? number() : "0") + ")";
  }

  private JsonNode container(String type) {
    require('<');
    if (++depth > DEEPEST) {
      throw expected("at most " + DEEPEST + " levels of nesting");
    }
    ObjectNode container = type.equals("struct") ? struct() : nested(type);
    if (type.equals("map")) {
      container.put("key-id", ++lastId).set("key", type());
      require(',');
      member(container, "value");
    } else if (type.equals("list")) {
      member(container, "element");
    }
    depth--;
    require('>');
    return container;
  }

  private void member(ObjectNode container, String role) {
    container.put(role + "-id", ++lastId).set(role, type());
    container.put(role + "-required", take(NOT_NULL) != -1);
  }

  private static ObjectNode nested(String type) {
    return JsonNodeFactory.instance.objectNode().put("type", type);
  }

  private String name(String what) {
    return token(NAME, what).replace("`", "");
  }

  private String number() {
    return token(NUMBER, "a number");
  }

  private String token(Pattern pattern, String what) {
    int start = take(pattern);
    if (start == -1) {
      throw expected(what);
    }
    return text.substring(start, at);
  }

  /** Passes a match, and gives where it started, or -1. */
  private int take(Pattern pattern) {
    Matcher matcher = pattern.matcher(text).region(skipSpace(), text.length());
    if (!matcher.lookingAt()) {
      return -1;
    }
    at = matcher.end();
    return matcher.start();
  }

  private boolean take(char symbol) {
    boolean found = skipSpace() < text.length() && text.charAt(at) == symbol;
    at += found ? 1 : 0;
    return found;
  }

  private void require(char symbol) {
    if (!take(symbol)) {
      throw expected("'" + symbol + "'");
    }
  }

  private int skipSpace() {
    while (at < text.length() && Character.isWhitespace(text.charAt(at))) {
      at++;
    }
    return at;
  }

  private FirthException expected(String what) {
    String rest = text.substring(at, Math.min(text.length(), at + 30));
    return new FirthException(
        ErrorCode.INVALID,
        "The schema needs " + what + (rest.isEmpty() ? " at its end" : " at '" + rest + "'"));
  }
}
