package dev.firth.wire;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The form in which the clients send rows that do not fit their table: JSON Lines, in which a value
 * that JSON has no type for is a string that names its type. See docs/stream-protocol.md.
 */
public final class TypedJson {
  public static final String MEDIA_TYPE = "application/vnd.firth.typed-jsonl";

  /** Begins such a string. The type's name, a colon and the value's text follow. */
  public static final String MARK = "\u007f";

  /** The schema ID of a share whose rows are in this form. */
  public static final int SCHEMA_ID = Integer.MAX_VALUE;

  private static final Pattern HUMP = Pattern.compile("(?<=[a-z0-9])(?=[A-Z])");

  private TypedJson() {}

  /** The column that a Java record's component fills, if none has the component's own name. */
  public static String inSnakeCase(String component) {
    return HUMP.matcher(component).replaceAll("_").toLowerCase(Locale.ROOT);
  }
}
