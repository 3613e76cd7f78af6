package dev.firth.runtime.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names one load of a table. The catalog gives it to Iceberg's Java library as the table's bearer
 * token, and the library sends it with that table object's scan reports and commits.
 *
 * <p>It is only a prefix on a token for that table, which is verified without it: see {@link
 * Access#tokenOnlyFor}. So it grants nothing. It needs no signature: a false prefix lets an admin
 * remove rows, which an admin may do anyway.
 *
 * @param id tells the load from others of the same version
 * @param sequence that of the main branch's tip when it was loaded
 */
public record LoadToken(String id, long sequence) {
  private static final String PREFIX = "firth-load~";
  private static final String SCHEME = "Bearer ";
  private static final Pattern BEARER =
      Pattern.compile("((?i:Bearer) +)(?:" + PREFIX + "(\\w{1,32})~(\\d{1,18})~)?(.+)");

  /** The load that a request comes from, if its token names one. */
  public static Optional<LoadToken> of(ApiRequest request) {
    Matcher parts = BEARER.matcher(request.headers().getOrDefault("authorization", ""));
    return parts.matches() && parts.group(2) != null
        ? Optional.of(new LoadToken(parts.group(2), Long.parseLong(parts.group(3))))
        : Optional.empty();
  }

  /** An Authorization header without the name of a load. */
  public static String strip(String authorization) {
    if (!authorization.contains(PREFIX)) {
      return authorization;
    }
    Matcher parts = BEARER.matcher(authorization);
    return parts.matches() ? parts.group(1) + parts.group(4) : authorization;
  }

  /** A token without the name of a load. */
  public static String unwrap(String token) {
    return strip(SCHEME + token).substring(SCHEME.length());
  }

  /** The caller's own bearer token, if it has sent one. */
  public static Optional<String> callersToken(ApiRequest request) {
    Matcher parts = BEARER.matcher(request.headers().getOrDefault("authorization", ""));
    return parts.matches() ? Optional.of(parts.group(4)) : Optional.empty();
  }

  /** The token that names this load, for the holder of another. */
  public String wrap(String token) {
    return PREFIX + id + "~" + sequence + "~" + token;
  }
}
