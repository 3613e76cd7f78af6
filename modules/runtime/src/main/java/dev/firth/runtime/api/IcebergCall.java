package dev.firth.runtime.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A call to the Iceberg catalog, as far as the status of its failure depends on it.
 *
 * <p>Iceberg's library takes any 4xx or 503 for proof that a commit was not made, and deletes the
 * commit's files. It also sends a commit again by itself: with a key after any lost answer, and
 * before 1.10 on 429 or 503. So whatever turns a commit away may be looking at the repeat of one
 * that has been made.
 *
 * @param path below {@code /iceberg}
 * @param keyHeader the value of {@value #KEY_HEADER}
 */
public record IcebergCall(String method, List<String> path, @Nullable String keyHeader) {
  public static final String KEY_HEADER = "idempotency-key";

  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** The body of an error, in the form that Iceberg's clients parse. */
  public record Problem(String message, String type, int code) {
    ApiResponse response() {
      return ApiResponse.json(code, Map.of("error", this));
    }
  }

  public static IcebergCall of(ApiRequest request) {
    return new IcebergCall(request.method(), request.path(), request.headers().get(KEY_HEADER));
  }

  /** Writers may send the header with every call, for their write IDs. Only a UUID is a key. */
  public Optional<String> key() {
    return Optional.ofNullable(keyHeader).filter(UUID_TEXT.asMatchPredicate());
  }

  /** Whether it changes a table or a view. */
  public boolean isCommit() {
    return isCommitTo("tables") || isCommitTo("views");
  }

  private boolean isCommitTo(String kind) {
    return method.equals("POST") && path.size() == 5 && path.get(3).equals(kind);
  }

  /**
   * The answer to this call if it fails.
   *
   * @param settled whether it is known that no copy of the call has been made, or ever will be
   */
  public ApiResponse failure(Problem problem, boolean settled) {
    boolean passing = problem.code() == 429 || problem.code() >= 500;
    boolean mayBeRepeat = isCommitTo("tables") && key().isPresent() && !settled;
    return (isCommit() && passing) || mayBeRepeat
        ? unknownOutcome(problem.message())
        : problem.response();
  }

  /** The one failure after which an engine keeps its files. */
  public static ApiResponse unknownOutcome(String message) {
    return new Problem(message, "CommitStateUnknownException", 500).response();
  }
}
