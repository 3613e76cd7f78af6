package dev.firth.server.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import dev.firth.rows.BucketRows;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * Has a write compared with a first try from before a doubling. Shares that are refused with {@link
 * ErrorCode#SHARE_PARTED} are joined as fewer buckets would have had them, and sent again. Their ID
 * is used, so they add no rows and need no place in a stream's order. Shares that are new go again
 * with them as one write, and so are logged only if the rest proves to be a retry.
 */
public final class PartedShares {
  private PartedShares() {}

  /** As {@link Intake#submitWhole}, for one share of each of the write's parts. */
  public static CompletableFuture<List<Answer>> submit(
      Intake intake, Write write, List<Share> shares, Executor io) {
    CompletableFuture<List<Answer>> answers = intake.submitWhole(shares, io);
    int buckets = write.target().table().layout().buckets();
    // Any other write's rows are garbage as soon as they are logged.
    return shares.size() < 2 || buckets == write.target().table().firstBuckets()
        ? answers
        : answers.thenCompose(all -> join(intake, write, shares, all, buckets, io));
  }

  /** {@code sentAs} is the N under which the parted shares were last sent. */
  private static CompletableFuture<List<Answer>> join(
      Intake intake,
      Write write,
      List<Share> shares,
      List<Answer> answers,
      int sentAs,
      Executor io) {
    List<Integer> parted = refusedWith(ErrorCode.SHARE_PARTED, answers);
    if (parted.isEmpty()) {
      return CompletableFuture.completedFuture(answers);
    }
    int buckets = nextToJoin(write.parts(), parted, sentAs);
    Map<Integer, List<BucketRows>> groups =
        write.parts().stream().collect(groupingBy(part -> part.bucket() % buckets));
    List<Integer> all = List.copyOf(groups.keySet());
    List<Integer> wanted =
        parted.stream().map(i -> write.parts().get(i).bucket() % buckets).distinct().toList();
    List<Share> joined = new ArrayList<>();
    for (int bucket : wanted) {
      BucketRows rows = joined(bucket, requireNonNull(groups.get(bucket)));
      joined.add(write.share(rows, Place.ALONE, Share.wholeFrom(bucket, buckets, all, b -> b)));
    }
    // After any other refusal the write has failed, and its new shares must stay out.
    List<Integer> held = refusedWith(ErrorCode.SIBLING_PARTED, answers);
    long refused = answers.stream().filter(Answer.Refusal.class::isInstance).count();
    List<Integer> again = refused == parted.size() + held.size() ? held : List.of();
    again.forEach(i -> joined.add(shares.get(i)));
    return intake
        .submitWhole(joined, io)
        .thenCompose(
            results -> {
              List<Answer> next = new ArrayList<>(answers);
              for (int i : parted) {
                next.set(i, results.get(wanted.indexOf(write.parts().get(i).bucket() % buckets)));
              }
              for (int n = 0; n < again.size(); n++) {
                next.set(again.get(n), results.get(wanted.size() + n));
              }
              return join(intake, write, shares, next, buckets, io);
            });
  }

  /**
   * The greatest N under which a parted share has more rows. Under any greater, the same shares
   * would be refused again, and in a cut each trip takes a second or more.
   */
  private static int nextToJoin(List<BucketRows> parts, List<Integer> parted, int sentAs) {
    int wholeFrom =
        parted.stream()
            .mapToInt(i -> parts.get(i).bucket() % sentAs)
            .map(bucket -> Share.wholeFrom(bucket, sentAs, parts, part -> part.bucket() % sentAs))
            .max()
            .orElseThrow();
    return wholeFrom / 2;
  }

  private static List<Integer> refusedWith(ErrorCode code, List<Answer> answers) {
    return IntStream.range(0, answers.size())
        .filter(i -> answers.get(i) instanceof Answer.Refusal refusal && refusal.code() == code)
        .boxed()
        .toList();
  }

  private static BucketRows joined(int bucket, List<BucketRows> parts) {
    return new BucketRows(
        bucket,
        parts.stream().mapToInt(BucketRows::rowCount).sum(),
        requireNonNull(parts.getFirst().order())
            .join(parts.stream().collect(toMap(BucketRows::bucket, BucketRows::bytes))));
  }
}
