package dev.firth.cluster.membership;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a heartbeat says of the bundles that its node coordinates. An abort counts only once it is
 * here, so a node whose record is frozen can abort nothing.
 *
 * @param below every bundle with a lower number is committed, unless it was aborted
 * @param aborted each stays until all its owners have logged the abort or are retired
 */
public record Decisions(long below, List<Long> aborted) {
  public static final Decisions NONE = new Decisions(0, List.of());

  /** Whether a bundle is committed, or null if this does not tell. */
  public @Nullable Boolean commits(long bundle) {
    if (aborted.contains(bundle)) {
      return false;
    }
    return bundle < below ? true : null;
  }
}
