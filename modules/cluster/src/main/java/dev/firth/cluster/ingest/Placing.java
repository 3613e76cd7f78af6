package dev.firth.cluster.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Logs gathered shares in two steps. The first puts them in the log and changes nothing else, so
 * they can still come to nothing. Nothing else of the table may be logged until the second.
 */
final class Placing {
  private final OwnedTable table;
  private final List<Gathering.Settling> shares;
  private final Queue<OwnedTable.Logged> logged = new ArrayDeque<>();

  Placing(OwnedTable table, List<Gathering.Settling> shares) {
    this.table = table;
    this.shares = shares;
  }

  void log() {
    Map<OwnedBucket, Long> ends = new HashMap<>();
    for (Gathering.Settling settling : shares) {
      if (settling.isLogged()) {
        OwnedBucket bucket = settling.gathered().bucket();
        Share share = requireNonNull(settling.gathered().fresh());
        long offset = ends.getOrDefault(bucket, bucket.nextOffset());
        logged.add(table.append(share, bucket.epoch(), offset));
        ends.put(bucket, offset + share.rowCount());
      }
    }
  }

  /** Makes the shares count, and answers them. */
  void confirm() {
    List<Answer> answers = new ArrayList<>();
    // An answer may bring the next share at once, so all offsets are given before the first.
    for (Gathering.Settling settling : shares) {
      Gathered gathered = settling.gathered();
      if (settling.isLogged()) {
        answers.add(gathered.bucket().confirm(logged.remove(), gathered.filesCost()));
      } else {
        answers.add(requireNonNullElse(gathered.answer(), settling.refusal()));
        if (gathered.callback() != null && Candidates.passes(settling.refusal())) {
          gathered.bucket().pass(gathered.share());
        }
      }
      table.gathering().settled(gathered);
    }
    for (int i = 0; i < shares.size(); i++) {
      if (shares.get(i).gathered().callback() instanceof Consumer<Answer> callback) {
        table.log().answer(answers.get(i), callback);
      }
    }
  }

  /** Lets the shares wait again. Their offsets will be given anew. */
  void undo() {
    shares.forEach(settling -> table.gathering().giveBack(settling.gathered()));
  }

  /** Gives up on shares that may count or not, as this node no longer has the table. */
  void abandon() {
    Answer unknown = new Answer.Refusal(ErrorCode.UNAVAILABLE, "The table's owner has stopped");
    for (Gathering.Settling settling : shares) {
      table.gathering().settled(settling.gathered());
      if (settling.gathered().callback() instanceof Consumer<Answer> callback) {
        callback.accept(unknown);
      }
    }
  }
}
