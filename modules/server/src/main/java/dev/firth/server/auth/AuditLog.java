package dev.firth.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.runtime.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who changed what, as one line of JSON, so that no name can forge a line. */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  private record Line(
      String action,
      String target,
      List<String> details,
      String outcome,
      @Nullable String subject,
      @Nullable String key,
      @Nullable String tokenId) {}

  private AuditLog() {}

  /** Logs a change that has been made. */
  public static void done(Caller by, String action, String target, List<String> details) {
    log(by, action, target, details, "done");
  }

  /** Logs a change that failed in such a way that it may have been made. */
  public static void inDoubt(Caller by, String action, String target, List<String> details) {
    log(by, action, target, details, "unknown");
  }

  private static void log(
      Caller by, String action, String target, List<String> details, String outcome) {
    Credential token = by.credential();
    Line line =
        new Line(
            action,
            target,
            details,
            outcome,
            token == null ? null : token.subject(),
            by.key(),
            token == null ? null : token.id());
    LOG.info("{}", new String(Json.write(line), UTF_8));
  }
}
