package dev.firth.cluster.rounds;

import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Candidates;
import dev.firth.cluster.ingest.Gathering;
import dev.firth.cluster.log.Round;
import dev.firth.wire.TableRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a table's owners and its sequencer say to each other. */
final class Messages {
  private Messages() {}

  /** Any of them, addressed to one incarnation. Exactly one of the last three is there. */
  record Envelope(
      String to,
      Member from,
      TableRef table,
      @Nullable Report report,
      @Nullable Prepare prepare,
      @Nullable End end) {}

  /** All that an owner has gathered. It replaces that owner's last report. */
  record Report(int sequencerBucket, List<Candidates.Candidate> shares) {}

  /** Asks for a vote, whose outcome will follow within the patience. */
  record Prepare(Round round, List<Gathering.Verdict> writes, long patienceMs) {}

  /** The round has been committed with this time, or else aborted. */
  record End(Round round, @Nullable Long timeMs) {}

  /** Whether a report has reached the sequencer, or a vote is for the round, and then its time. */
  record Reply(boolean yes, long timeMs) {
    static final Reply YES = new Reply(true, 0);
    static final Reply NO = new Reply(false, 0);
  }
}
