package dev.firth.server.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.Conversion;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.server.net.Refusals;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Recognises a retry that the table would now turn into other rows than it did at first, or refuse.
 * A field that was rescued may have become a column, for example, or a bad row may now fit. The
 * owner says which schema the first try had, and the retry is converted to that schema again, under
 * each of the rules that the table has had. Its methods are called on the I/O thread that they
 * take.
 */
public final class FirstTries {
  private static final List<ErrorCode> IN_DOUBT =
      List.of(ErrorCode.ID_REUSED, ErrorCode.CONFLICT, ErrorCode.INVALID, ErrorCode.TOO_LARGE);

  private static final String IF_A_REPEAT =
      " The table has a write with this ID. If this repeats it, as after an upgrade, then it is stored: do not send it under a new ID.";

  private final Intake intake;

  FirstTries(Intake intake) {
    this.intake = intake;
  }

  /** Whether a write must be kept until its answer, for {@link #reconsider}. */
  public static boolean mayBeNeeded(Target target) {
    return target.table().layout().rules().everConverted();
  }

  /** The receipt itself, unless it refuses what is a retry, or might be. The future never fails. */
  public CompletableFuture<Receipt> reconsider(
      Receipt receipt, Target target, Sent sent, Executor io) {
    if (receipt.error() == null
        || !sent.id().given()
        // In any table, new columns make rows longer.
        || !(mayBeNeeded(target) || receipt.isRefused(ErrorCode.TOO_LARGE))
        || IN_DOUBT.stream().noneMatch(receipt::isRefused)) {
      return completedFuture(receipt);
    }
    CompletableFuture<Receipt> verdict =
        (receipt.firstSchemaId() == Answer.Refusal.NO_SCHEMA
                ? schemaOf(sent.id(), target, io)
                : completedFuture(receipt.firstSchemaId()))
            .thenCompose(
                schemaId ->
                    schemaId == Answer.Refusal.NO_SCHEMA
                        ? completedFuture(receipt)
                        : intake
                            .targets()
                            .find(target.table().ref(), _ -> false)
                            .thenComposeAsync(
                                fresh -> new Search(fresh, schemaId, sent, receipt, io).next(), io))
            .exceptionally(error -> Receipt.refused(receipt.id(), Refusals.of(error)));
    return intake.holding(Receipt.BAD_ROW_BYTES * receipt.badRows().size(), verdict);
  }

  /**
   * Answers a write without rows. It stores nothing, not even its ID, so it cannot be the write
   * that has used that ID. The future never fails.
   */
  public CompletableFuture<Receipt> answerEmpty(WriteId id, Target target, Executor io) {
    if (!id.given()) {
      return completedFuture(Receipt.empty(id.text()));
    }
    return ask(id, target, 1, io)
        .thenApply(answer -> Receipt.of(id.text(), answer))
        .thenApply(
            receipt -> {
              if (receipt.isTurnedBack()) {
                return Receipt.empty(id.text());
              } else if (receipt.error() != null && !receipt.isRefused(ErrorCode.CONFLICT)) {
                return receipt;
              }
              return usedForRows(id);
            });
  }

  public static Receipt usedForRows(WriteId id) {
    String reason = "The ID '%s' was used for a write that had rows".formatted(id.text());
    return Receipt.refused(id.text(), new FirthException(ErrorCode.ID_REUSED, reason));
  }

  /**
   * The schema of the write that has used an ID, or {@link Answer.Refusal#NO_SCHEMA}. It asks by
   * having empty rows compared, which writes nothing.
   */
  CompletableFuture<Integer> schemaOf(WriteId id, Target target, Executor io) {
    if (!id.given()) {
      return completedFuture(Answer.Refusal.NO_SCHEMA);
    }
    // An acknowledgement names no schema. It means that the first try was this very question.
    return ask(id, target, 2, io)
        .thenComposeAsync(
            answer ->
                answer instanceof Answer.Refusal ? completedFuture(answer) : ask(id, target, 3, io),
            io)
        .thenApply(
            answer -> {
              if (!(answer instanceof Answer.Refusal refusal)) {
                return Answer.Refusal.NO_SCHEMA;
              } else if (refusal.code().retry() && refusal.code() != ErrorCode.STALE_REVISION) {
                throw new FirthException(refusal.code(), refusal.message());
              }
              return refusal.firstSchemaId();
            });
  }

  private CompletableFuture<Answer> ask(WriteId id, Target target, int rowCount, Executor io) {
    return intake.submit(question(id, target, rowCount).share(Place.ALONE), io);
  }

  /** A comparison of empty rows. It writes nothing, and is turned back if its ID is unused. */
  public static Write question(WriteId id, Target target, int rowCount) {
    ByteBuffer rows = Conversion.emptyRows(target.schema(), rowCount);
    return new Write(
        target, id.text(), Write.SPREAD, rowCount, rows, Basis.Claim.REPEAT, List.of());
  }

  /** The ways in which the table may have read a write while it had the schema. */
  private static Iterator<Function<Sent, Write>> readings(Target table, int schemaId) {
    StreamLayout layout = table.table().layout();
    List<Integer> specs = new ArrayList<>(table.compiled().otherSpecs());
    specs.addFirst(layout.spec().specId());
    // A name that a column has got since then was an unknown field.
    List<StreamLayout> namings =
        schemaId == Collections.max(layout.schemas().keySet())
            ? List.of(layout)
            : List.of(layout.upTo(schemaId), layout);
    List<WriteRules> history = new ArrayList<>(layout.rules().history());
    List<WriteRules> former =
        history.stream()
            .filter(WriteRules::rescuesRows)
            .map(WriteRules::withFormerReading)
            .toList();
    history.addAll(former);
    former.forEach(rules -> history.add(rules.withWholeStructs()));
    List<Supplier<Target>> readings = new ArrayList<>();
    for (int specId : specs) {
      for (StreamLayout naming : namings) {
        for (WriteRules rules : history) {
          readings.add(
              () ->
                  new Target(
                      table.table(),
                      RowSchema.of(naming.in(specId).with(rules), schemaId),
                      table.compiled()));
        }
      }
    }
    return readings.stream()
        .<Function<Sent, Write>>map(reading -> sent -> sent.convert(reading.get()).asRepeat())
        .iterator();
  }

  /** An upgrade can change how a write is converted, and a new ID would then double it. */
  private static Receipt explained(Receipt refusal) {
    Receipt.Problem problem = requireNonNull(refusal.error());
    String message = problem.message().replaceFirst("\\.?$", ".") + IF_A_REPEAT;
    return Receipt.of(
            refusal.id(),
            new Answer.Refusal(ErrorCode.parse(problem.code()), message, refusal.firstSchemaId()))
        .listing(refusal.badRows());
  }

  /** Has each distinct reading of one write compared with its first try. */
  private final class Search {
    private final Iterator<Function<Sent, Write>> readings;
    private final TableName table;
    private final Sent sent;
    private final Receipt refusal;
    private final Executor io;
    private final Set<String> compared = new HashSet<>();

    Search(Target target, int schemaId, Sent sent, Receipt refusal, Executor io) {
      this.table = target.table().ref().name();
      this.readings = readings(target, schemaId);
      this.sent = sent;
      this.refusal = refusal;
      this.io = io;
    }

    CompletableFuture<Receipt> next() {
      if (!readings.hasNext()) {
        return completedFuture(explained(refusal));
      }
      Function<Sent, Write> reading = readings.next();
      return intake
          .convert(table, sent.bytes(), () -> ifUntried(reading.apply(sent)), io)
          .thenCompose(write -> intake.submit(write.share(Place.ALONE), write.badRows(), io))
          .exceptionally(error -> Receipt.refused(refusal.id(), Refusals.of(error)))
          .thenComposeAsync(
              receipt ->
                  receipt.error() == null || receipt.asksForRetry()
                      ? completedFuture(receipt)
                      : next(),
              io);
    }

    private Write ifUntried(Write write) {
      byte[] digest = DigestUtils.digest(DigestUtils.getSha256Digest(), write.rows().duplicate());
      if (write.isEmpty() || !compared.add(HexFormat.of().formatHex(digest))) {
        throw new FirthException(ErrorCode.ID_REUSED, "These are not the first try's rows");
      }
      return write;
    }
  }
}
