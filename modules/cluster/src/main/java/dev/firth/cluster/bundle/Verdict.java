package dev.firth.cluster.bundle;

import dev.firth.cluster.Records;
import dev.firth.cluster.membership.Decisions;
import java.util.List;
import java.util.Objects;

/**
 * The outcome of all the bundles of a coordinator whose log is sealed. Its heirs put it if absent,
 * and it is never deleted.
 *
 * @param recorded what the coordinator's frozen record says
 * @param committed those of the other bundles that count
 */
public record Verdict(int format, Decisions recorded, List<Long> committed) {
  public Verdict {
    Records.checkFormat(format);
  }

  static String key(String coordinator) {
    return "verdicts/" + coordinator;
  }

  public boolean commits(long bundle) {
    return Objects.requireNonNullElseGet(
        recorded.commits(bundle), () -> committed.contains(bundle));
  }
}
