package dev.firth.tables.rules;

import dev.firth.rowformat.BadValue;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads table properties that users set. */
final class Settings {
  private static final String PREFIX = "firth.";
  private static final int SUGGESTIONS = 3;

  private static final List<String> FOR_USERS =
      List.of(
          StreamLayout.KEY_PROPERTY,
          StreamLayout.BUCKETS_PROPERTY,
          StreamRules.MIN_OWNERS_PROPERTY,
          PortablePartitions.ALLOW_PROPERTY,
          Expiry.RECENT_PROPERTY,
          Expiry.PER_CONSUMER_PROPERTY,
          UpkeepRules.COMPACTION,
          UpkeepRules.COMPACTION_FILES,
          UpkeepRules.COMPACTION_SMALL_BYTES,
          UpkeepRules.RETENTION_COLUMN,
          UpkeepRules.RETENTION_MS,
          UpkeepRules.LARGE_MANIFEST_FILES,
          WriteRules.UNKNOWN_FIELDS,
          WriteRules.MAX_COLUMNS,
          WriteRules.WHOLE_NUMBERS,
          WriteRules.BAD_ROWS,
          WriteRules.WRITE_IDS,
          WriteRules.EPOCH_UNIT,
          WriteRules.NANOS,
          WriteRules.PROTOBUF_DESCRIPTOR,
          WriteRules.PROTOBUF_MESSAGE,
          WriteRules.BUCKETING,
          WriteRules.KAFKA_VALUE,
          WriteRules.KAFKA_MAY_REORDER,
          "firth.latest-by");

  /** Nodes and imports set these. */
  private static final List<String> FOR_FIRTH =
      List.of(
          StreamLayout.REVISION_PROPERTY,
          WriteRules.EARLIER,
          "firth.created-by-import",
          "firth.empty-fields",
          "firth.inferred-columns",
          "firth.untyped-columns");

  private Settings() {}

  /**
   * Refuses to set a property that looks like Firth's and is none, as it would do nothing. One that
   * the table has is let be, so that the table can still be changed.
   */
  static void checkNames(Map<String, String> before, Map<String, String> after) {
    after.forEach(
        (name, value) -> {
          if (name.regionMatches(true, 0, PREFIX, 0, PREFIX.length())
              && !FOR_USERS.contains(name)
              && !FOR_FIRTH.contains(name)
              && !value.equals(before.get(name))) {
            throw new FirthException(
                ErrorCode.INVALID,
                "Firth has no table property '%s'. The nearest are %s. Give a property of your own another prefix"
                    .formatted(BadValue.shorten(name), nearestTo(name)));
          }
        });
  }

  /** Those that share the largest part of their pairs of letters with the name. */
  private static String nearestTo(String name) {
    Set<String> wanted = pairsIn(name);
    Comparator<String> byDistance =
        Comparator.comparingDouble(
            known -> {
              Set<String> pairs = pairsIn(known);
              double shared = pairs.stream().filter(wanted::contains).count();
              return -shared / (pairs.size() + wanted.size());
            });
    return FOR_USERS.stream()
        .sorted(byDistance)
        .limit(SUGGESTIONS)
        .collect(Collectors.joining(", "));
  }

  private static Set<String> pairsIn(String name) {
    String rest = name.substring(PREFIX.length()).toLowerCase(Locale.ROOT);
    Set<String> pairs = new HashSet<>();
    for (int end = 2; end <= rest.length(); end++) {
      pairs.add(rest.substring(end - 2, end));
    }
    return pairs;
  }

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
