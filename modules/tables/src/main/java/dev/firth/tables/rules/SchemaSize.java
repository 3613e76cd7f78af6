package dev.firth.tables.rules;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import org.apache.iceberg.util.JsonUtil;

/**
 * Limits a schema before Iceberg's library builds it. That indexes every field by its whole dotted
 * name, so a struct's name is held once for each field beneath it.
 */
public final class SchemaSize {
  private static final long MOST_NAME_CHARS = 4_000_000;

  /** A mapping also keeps former names. */
  private static final long MOST_MAPPED_CHARS = 2 * MOST_NAME_CHARS;

  private SchemaSize() {}

  /** Checks the schemas of one call together. What is no schema is left to the parser. */
  public static void check(Iterable<JsonNode> schemas) {
    long chars = 0;
    for (JsonNode schema : schemas) {
      chars += nameChars(schema, 0);
    }
    if (chars > MOST_NAME_CHARS) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "The columns' full names, each with those of its parents, may have %d characters in all, not %d"
              .formatted(MOST_NAME_CHARS, chars));
    }
  }

  /** A field of a name mapping may have several names, and is indexed by every path to it. */
  static void checkMapping(String json) {
    if (mappedChars(JsonUtil.parse(json, fields -> fields), 1, 0) > MOST_MAPPED_CHARS) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "The full names in a name mapping, by every path, may have %d characters in all"
              .formatted(MOST_MAPPED_CHARS));
    }
  }

  /** Paths multiply, and would overflow a whole number. */
  private static double mappedChars(JsonNode fields, double paths, double prefixes) {
    double chars = 0;
    for (JsonNode field : fields) {
      JsonNode names = field.path("names");
      long length = names.valueStream().mapToLong(name -> name.asText().length() + 1).sum();
      int ways = Math.max(1, names.size());
      double own = prefixes * ways + paths * length;
      chars += own + mappedChars(field.path("fields"), paths * ways, own);
    }
    return chars;
  }

  private static long nameChars(JsonNode type, long prefix) {
    long chars = 0;
    for (JsonNode field : type.path("fields")) {
      chars += nameChars(field.path("name").asText(), field.path("type"), prefix);
    }
    for (String part : new String[] {"element", "key", "value"}) {
      if (type.has(part)) {
        chars += nameChars(part, type.get(part), prefix);
      }
    }
    return chars;
  }

  private static long nameChars(String name, JsonNode type, long prefix) {
    long own = prefix + name.length();
    return own + nameChars(type, own + 1);
  }
}
