package dev.firth.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.client.stream.Payload;
import dev.firth.client.stream.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has a write that was refused for its ID compared as its first try may have been stored. Owners
 * have only a digest of that, and cannot restore what this client has rounded to a float. Nothing
 * that is sent from here can add rows.
 */
final class OtherForms {
  private final KnownTable table;
  private final Api api;
  private final Outbox outbox;
  private final String id;
  private final long refusedAtNanos = System.nanoTime();

  OtherForms(KnownTable table, Api api, Outbox outbox, String id) {
    this.table = table;
    this.api = api;
    this.outbox = outbox;
    this.id = id;
  }

  /** Whether the table has these rows under the ID, in any form. It fails if it cannot tell. */
  CompletableFuture<Boolean> isWritten(Rows rows) {
    Comparison plain = send(rows);
    return plain
        .result
        .thenCompose(
            acks -> {
              Answer.Refusal refusal = plain.refusal;
              if (refusal == null
                  || refusal.code() == ErrorCode.STALE_REVISION
                  || refusal.code().isMisfit()) {
                return completedFuture(acks);
              } else if (refusal.code() != ErrorCode.ID_REUSED
                  && (refusal.code() != ErrorCode.CONFLICT
                      || refusal.firstSchemaId() == Answer.Refusal.NO_SCHEMA)) {
                throw new FirthException(refusal.code(), "Write " + id + ": " + refusal.message());
              }
              return rows.source() instanceof RowsBuilder.Values values
                  ? compare(rows, values, refusal.code())
                  : completedFuture(acks);
            })
        .thenApply(acks -> !acks.isEmpty());
  }

  /** Gives the acks if the write is a duplicate after all, and else none. It does not block. */
  CompletableFuture<List<Answer.Ack>> compare(
      Rows sent, RowsBuilder.Values values, ErrorCode code) {
    return CompletableFuture.supplyAsync(() -> forms(sent, values, code), TableCache.REFRESHER)
        .thenCompose(forms -> tryEach(forms.iterator(), sent))
        .thenApplyAsync(
            acks -> acks.isEmpty() && table.layout(api).hasHadRules() ? asJson(values) : acks,
            TableCache.REFRESHER);
  }

  /** The first try may have gone as JSON, when it did not fit. */
  private List<Answer.Ack> asJson(RowsBuilder.Values values) {
    return new TypedRows(table, api, values.rows()).compare(id);
  }

  /**
   * An owner says {@code conflict} if the first try's schema had a double for one of the floats.
   */
  private List<Supplier<Rows>> forms(Rows sent, RowsBuilder.Values values, ErrorCode code) {
    List<TableLayout> earlier =
        code == ErrorCode.CONFLICT ? table.earlier(api, refusedAtNanos) : List.of();
    RowsBuilder.Values text = values.asText();
    return Stream.concat(
            Stream.<Supplier<Rows>>of(() -> text.encode(sent.layout())),
            earlier.stream()
                .flatMap(
                    layout ->
                        Stream.<Supplier<Rows>>of(
                            () -> values.encode(layout), () -> text.encode(layout))))
        .toList();
  }

  private CompletableFuture<List<Answer.Ack>> tryEach(Iterator<Supplier<Rows>> forms, Rows last) {
    while (forms.hasNext()) {
      Rows rows;
      try {
        rows = forms.next().get();
      } catch (FirthException misfit) {
        continue;
      }
      if (rows.layout().schemaId() != last.layout().schemaId()
          || !rows.parts().equals(last.parts())) {
        return send(rows)
            .result
            .thenComposeAsync(
                acks -> acks.isEmpty() ? tryEach(forms, rows) : completedFuture(acks),
                TableCache.REFRESHER);
      }
    }
    return completedFuture(List.of());
  }

  private Comparison send(Rows rows) {
    Comparison comparison = new Comparison();
    Payload payload = table.payload(id, rows, rows.layout().revision(), Basis.Claim.REPEAT);
    // As spread, it finds its buckets even if they have been doubled.
    outbox.submitBeside(new Write(id, payload.spread(), comparison));
    return comparison;
  }

  private static final class Comparison implements Write.Listener {
    final CompletableFuture<List<Answer.Ack>> result = new CompletableFuture<>();
    volatile Answer.@Nullable Refusal refusal;

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      result.complete(acks);
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      this.refusal = refusal;
      result.complete(List.of());
    }
  }
}
