package dev.firth.server.auth;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's revocations and rate limits, as the store holds them. Immutable. */
public record AccessRules(
    int format, long counter, String nonce, List<Revocation> revocations, List<Rate> rates) {
  private static final int FORMAT = 1;
  private static final int MAX_NAME_LENGTH = 256;
  public static final AccessRules NONE = new AccessRules(FORMAT, 0, "", List.of(), List.of());

  /**
   * As the name of a rate, it stands for each key, subject or namespace that has no rate of its
   * own.
   */
  static final String EACH = "*";

  /**
   * The revocation that stands in for those which a restore has lost. It keeps out every client but
   * the cluster's admins whose tokens are later.
   */
  static final Selector RESTORE_HOLD = new Selector(Kind.HOLD, "restore");

  /** Keeps streamed rows from the tokens that were made when {@code read} did not give them. */
  static final Selector UPGRADE_HOLD = new Selector(Kind.HOLD, "upgrade");

  /** What a rule's name is. */
  public enum Kind {
    ID,
    KEY,
    SUBJECT,
    NAMESPACE,
    HOLD;

    @JsonValue
    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What a rule applies to. */
  public record Selector(Kind kind, String name) {}

  /**
   * Voids the tokens that have an ID, a key or a subject.
   *
   * @param issuedBeforeMs if present, later tokens are good
   * @param untilMs if present, when those tokens have expired, and the rule can be dropped
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Revocation(
      Kind kind, String name, @Nullable Long issuedBeforeMs, @Nullable Long untilMs) {
    /** The revocation that voids every token that either does. */
    Revocation union(Revocation other) {
      return new Revocation(
          kind, name, later(issuedBeforeMs, other.issuedBeforeMs), later(untilMs, other.untilMs));
    }

    private static @Nullable Long later(@Nullable Long one, @Nullable Long other) {
      return one == null || other == null ? null : Math.max(one, other);
    }

    Selector selector() {
      return new Selector(kind, name);
    }
  }

  /**
   * Limits the bytes of rows that one node takes from a key's or a subject's tokens, or for a
   * namespace.
   */
  public record Rate(Kind kind, String name, long bytesPerSecond) {
    Selector selector() {
      return new Selector(kind, name);
    }
  }

  public AccessRules {
    if (format != FORMAT) {
      throw new IllegalArgumentException("Unknown format " + format);
    }
    revocations = List.copyOf(revocations);
    rates = List.copyOf(rates);
  }

  /** These rules with a revocation. It never makes a revoked token good again. */
  public AccessRules withRevocation(Revocation rule) {
    require(
        rule.kind() != Kind.NAMESPACE && rule.kind() != Kind.HOLD,
        "Tokens are revoked by id, key or subject");
    requireName(rule.name());
    return widenedBy(rule);
  }

  AccessRules withHold(Selector hold, long wallMs) {
    return widenedBy(new Revocation(hold.kind(), hold.name(), wallMs, null));
  }

  private AccessRules widenedBy(Revocation rule) {
    List<Revocation> others = withoutRevocation(rule.selector()).revocations;
    Revocation widest =
        revocations.stream()
            .filter(earlier -> earlier.selector().equals(rule.selector()))
            .reduce(rule, Revocation::union);
    return new AccessRules(format, counter, nonce, plus(others, widest), rates);
  }

  public AccessRules withoutRevocation(Selector selector) {
    return new AccessRules(
        format,
        counter,
        nonce,
        revocations.stream().filter(rule -> !rule.selector().equals(selector)).toList(),
        rates);
  }

  public AccessRules withRate(Rate rule) {
    require(
        rule.kind() != Kind.ID && rule.kind() != Kind.HOLD,
        "A rate is for a key, a subject or a namespace. A token without a subject has the subject token:ID");
    requireName(rule.name());
    require(
        rule.name().equals(EACH) || !rule.name().contains(EACH),
        "A rate's name is whole, or * alone");
    require(rule.bytesPerSecond() > 0, "'bytes_per_second' must be above 0");
    return new AccessRules(
        format, counter, nonce, revocations, plus(withoutRate(rule.selector()).rates, rule));
  }

  public AccessRules withoutRate(Selector selector) {
    return new AccessRules(
        format,
        counter,
        nonce,
        revocations,
        rates.stream().filter(rule -> !rule.selector().equals(selector)).toList());
  }

  /**
   * These rules as the next version, without the revocations that are no longer needed. Its counter
   * is at least the time, so that it is also later than any record that has been given up.
   */
  AccessRules next(String newNonce, long wallMs) {
    List<Revocation> needed =
        revocations.stream()
            .filter(rule -> rule.untilMs() == null || rule.untilMs() > wallMs)
            .toList();
    return new AccessRules(format, Math.max(counter + 1, wallMs), newNonce, needed, rates);
  }

  private static <T> List<T> plus(List<T> rules, T rule) {
    return Stream.concat(rules.stream(), Stream.of(rule)).toList();
  }

  private static void requireName(String name) {
    require(!name.isEmpty() && name.length() <= MAX_NAME_LENGTH, "A name has 1 to 256 characters");
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new FirthException(ErrorCode.INVALID, message);
    }
  }
}
