package dev.firth.kafka.group;

import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What a member of a {@link ConsumerMembership} asks for.
 *
 * @param pattern in RE2's syntax, or empty
 * @param tables those of the names and the pattern that exist, and that the member may read
 */
record Subscription(
    List<String> names, String pattern, @Nullable Assignor assignor, List<String> tables) {
  static final Subscription NONE = new Subscription(List.of(), "", null, List.of());

  private static final Pattern REPEAT = Pattern.compile("(\\d{1,4}),?\\}");

  /** RE2/J copies what is repeated, so nested repeats could take any amount of memory. */
  private static final long MOST_EXPANDED_CHARS = 100_000;

  /** RE2/J's matcher may recurse once for each, and must not overflow the stack. */
  private static final int MOST_INSTRUCTIONS = 5_000;

  /** A heartbeat states only what has changed. */
  Subscription updatedBy(ConsumerGroupHeartbeatRequestData request) {
    return new Subscription(
        request.subscribedTopicNames() == null
            ? names
            : List.copyOf(new TreeSet<>(request.subscribedTopicNames())),
        requireNonNullElse(request.subscribedTopicRegex(), pattern),
        request.serverAssignor() == null ? assignor : Assignor.named(request.serverAssignor()),
        tables);
  }

  Subscription resolvedTo(Set<String> found) {
    return new Subscription(names, pattern, assignor, found.stream().sorted().toList());
  }

  /** Its names, and those of these tables that match its pattern. */
  List<String> among(List<String> all) {
    Pattern compiled = compile();
    return Stream.concat(names.stream(), all.stream().filter(compiled::matches)).toList();
  }

  long bytes() {
    return pattern.length()
        + Stream.concat(names.stream(), tables.stream())
            .mapToLong(name -> name.length() + 3L)
            .sum();
  }

  private static RuntimeException tooLarge() {
    return Errors.INVALID_REGULAR_EXPRESSION.exception(
        "The pattern is too long, or repeats too much");
  }

  private Pattern compile() {
    long expanded = pattern.length();
    for (var repeat = REPEAT.matcher(pattern); expanded <= MOST_EXPANDED_CHARS && repeat.find(); ) {
      expanded *= Math.max(1, Integer.parseInt(repeat.group(1)));
    }
    if (pattern.length() > GroupLimits.PATTERN_CHARS || expanded > MOST_EXPANDED_CHARS) {
      throw tooLarge();
    }
    try {
      Pattern compiled = Pattern.compile(pattern);
      if (compiled.programSize() > MOST_INSTRUCTIONS) {
        throw tooLarge();
      }
      return compiled;
    } catch (PatternSyntaxException e) {
      throw Errors.INVALID_REGULAR_EXPRESSION.exception(e.getMessage());
    }
  }
}
