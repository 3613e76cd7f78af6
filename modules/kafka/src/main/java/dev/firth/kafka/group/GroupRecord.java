package dev.firth.kafka.group;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.iceberg.Keys;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The one object that holds a group. Its conditional swap both checks a member's generation and
 * commits its offsets, so two nodes that both think that they coordinate the group do no harm.
 *
 * @param counter rises with every swap
 * @param coordinator the incarnation that wrote it
 * @param writtenMs the cluster's time of day then
 * @param epoch that of the cluster's restores then
 */
record GroupRecord(
    int format,
    long counter,
    String nonce,
    String coordinator,
    long writtenMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int epoch,
    State state) {
  static final int FORMAT = 1;
  static final String PREFIX = "groups/";

  /** It also keeps the IDs "." and ".." from being read as paths. */
  private static final String SUFFIX = ".json";

  /** What a group that was never used stands for. */
  static final GroupRecord ABSENT =
      new GroupRecord(FORMAT, 0, "", "", 0, 0, new State(null, null, Map.of(), null, null));

  /**
   * The members, under at most one of Kafka's two protocols, and the offsets.
   *
   * @param tables by name
   * @param rewoundMs the cluster's time of day when an offset was last lowered or deleted
   * @param owner see {@link Sender.User#subject}
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record State(
      ClassicMembership.@Nullable Saved classic,
      ConsumerMembership.@Nullable Saved consumer,
      Map<String, Offsets.Table> tables,
      @Nullable Long rewoundMs,
      @Nullable String owner) {}

  GroupRecord {
    if (format != FORMAT) {
      throw new IllegalArgumentException("This Firth cannot read a group of format " + format);
    }
  }

  /**
   * Members from before a restore may have read past the backup. Not all clients notice that, so
   * they must join again, and go on from the committed offsets. Where the backup has none, they may
   * have committed one since, so they start at the first row.
   */
  State stateIn(int currentEpoch) {
    if (epoch == currentEpoch) {
      return state;
    }
    Map<String, Offsets.Table> tables = new TreeMap<>(state.tables());
    tables.replaceAll((_, table) -> new Offsets.Table(table.uuid(), 0, table.offsets()));
    return new State(null, null, tables, state.rewoundMs(), state.owner());
  }

  static String key(String group) {
    String name = Keys.escape(group) + SUFFIX;
    if (group.isEmpty() || name.length() > Keys.NAME_BYTES) {
      throw Errors.INVALID_GROUP_ID.exception(
          "A group's ID has 1 to 250 bytes, of which each but A-Z, a-z, 0-9, _, - and . counts as three");
    }
    return PREFIX + name;
  }

  static Optional<String> groupOf(String key) {
    return key.endsWith(SUFFIX)
        ? Optional.of(Keys.unescape(key.substring(PREFIX.length(), key.length() - SUFFIX.length())))
        : Optional.empty();
  }
}
