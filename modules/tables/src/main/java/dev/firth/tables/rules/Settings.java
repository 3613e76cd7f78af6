package dev.firth.tables.rules;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Map;

/** Reads table properties that users set. */
final class Settings {
  private Settings() {}

  /** A whole number from 1 to {@code max}. */
  static long number(Map<String, String> properties, String name, long usual, long max) {
    String text = properties.get(name);
    if (text == null) {
      return usual;
    }
    String problem =
        "The property %s must be a whole number from 1 to %d, not '%s'".formatted(name, max, text);
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new FirthException(ErrorCode.INVALID, problem, e);
    }
    if (value < 1 || value > max) {
      throw new FirthException(ErrorCode.INVALID, problem);
    }
    return value;
  }
}
