package dev.firth.cluster.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ownership.BucketRecords;
import dev.firth.cluster.ownership.Directory;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.tables.Owners;
import dev.firth.tables.Owners.End;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@link Owners#ends}. Each bucket's record is read first, so an owner that has since been
 * fenced still knows of every write that was acknowledged before the call.
 */
public final class StreamEnds {
  private static final String OPERATION = "ends";
  private static final long TIMEOUT_MS = 1_000;

  /** A question for an owner, with the epoch at which it should hold each bucket. */
  private record Question(TableRef table, Map<Integer, Long> epochs) {}

  private record Ends(List<End> ends) {}

  private final Context context;
  private final Ingest ingest;
  private final Directory directory;

  public StreamEnds(Context context, Ingest ingest, Directory directory) {
    this.context = context;
    this.ingest = ingest;
    this.directory = directory;
    context
        .peers()
        .serve(
            OPERATION,
            request ->
                completedFuture(Json.write(new Ends(answer(Json.read(request, Question.class))))));
  }

  public CompletableFuture<List<End>> find(TableRef table, List<Integer> buckets) {
    return Futures.map(buckets, bucket -> directory.peek(table, bucket))
        .thenCompose(
            reads -> {
              List<End> ends = new ArrayList<>();
              Map<Member, Question> questions = new LinkedHashMap<>();
              for (BucketRecords.Read read : reads) {
                Member owner = read.record().owner();
                if (owner == null) {
                  ends.add(new End(read.bucket(), read.record().ids().through()));
                } else {
                  questions
                      .computeIfAbsent(owner, _ -> new Question(table, new LinkedHashMap<>()))
                      .epochs()
                      .put(read.bucket(), read.record().epoch());
                }
              }
              return Futures.each(
                      questions.entrySet(),
                      e -> ask(e.getKey(), e.getValue()).thenAccept(ends::addAll))
                  .thenApply(_ -> ends);
            });
  }

  private CompletableFuture<List<End>> ask(Member owner, Question question) {
    return context.isSelf(owner)
        ? completedFuture(answer(question))
        : context
            .peers()
            .call(owner.url(), OPERATION, Json.write(question), TIMEOUT_MS)
            .thenApply(reply -> Json.read(reply, Ends.class).ends())
            .exceptionally(_ -> List.of());
  }

  private List<End> answer(Question question) {
    List<End> ends = new ArrayList<>();
    question
        .epochs()
        .forEach(
            (number, epoch) -> {
              OwnedBucket bucket = ingest.accepting(question.table(), number);
              if (bucket != null && bucket.epoch() >= epoch) {
                ends.add(new End(number, bucket.nextOffset()));
              }
            });
    return ends;
  }
}
