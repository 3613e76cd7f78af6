package dev.firth.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.Member;
import dev.firth.cluster.time.ClockDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's last rows in the log of an earlier owner, which the head lacked when the bucket
 * changed hands. They are the log's entries that count, from one offset up to another. After a
 * planned move their writer commits them, and after a takeover its heirs do. The log keeps them
 * until the head covers them.
 *
 * @param oldestMs the time of day at which the first was logged. It only tells when they are late.
 * @param ownedMs a time of day, after the last was logged, at which the bucket had not yet changed
 *     hands
 * @param ownedEra that time's {@link ClockDate#era}
 */
public record Tail(
    Member writer,
    long from,
    long to,
    long oldestMs,
    long ownedMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String ownedEra) {
  public static Tail of(Member writer, long from, long to, long oldestMs, ClockDate owned) {
    return new Tail(writer, from, to, oldestMs, owned.ms(), owned.era());
  }

  public ClockDate owned() {
    return new ClockDate(ownedMs, ownedEra);
  }

  /** What is left of these tails once the head has reached an offset. */
  public static List<Tail> beyond(List<Tail> tails, long committed) {
    return tails.stream()
        .filter(tail -> tail.to > Math.max(tail.from, committed))
        .map(
            tail ->
                of(
                    tail.writer,
                    Math.max(tail.from, committed),
                    tail.to,
                    tail.oldestMs,
                    tail.owned()))
        .toList();
  }
}
