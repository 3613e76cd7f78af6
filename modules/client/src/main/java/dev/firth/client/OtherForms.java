package dev.firth.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.client.route.Route;
import dev.firth.client.stream.Splitter;
import dev.firth.client.stream.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Has a write that was refused for its ID compared as its first try may have been stored. Owners
 * have only a checksum of that, and cannot restore what this client has rounded to a float. Nothing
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

  /** Gives the acks if the write is a duplicate after all, and else none. It does not block. */
  CompletableFuture<List<Answer.Ack>> compare(
      Rows sent, RowsBuilder.Values values, ErrorCode code) {
    return CompletableFuture.supplyAsync(() -> forms(sent, values, code), TableCache.REFRESHER)
        .thenCompose(forms -> tryEach(forms.iterator(), sent));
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
        return new Comparison(rows)
            .send()
            .thenComposeAsync(
                acks -> acks.isEmpty() ? tryEach(forms, rows) : completedFuture(acks),
                TableCache.REFRESHER);
      }
    }
    return completedFuture(List.of());
  }

  private final class Comparison implements Write.Listener, Splitter {
    private final CompletableFuture<List<Answer.Ack>> result = new CompletableFuture<>();
    private final Rows rows;

    Comparison(Rows rows) {
      this.rows = rows;
    }

    CompletableFuture<List<Answer.Ack>> send() {
      Write write = new Write(id, rows.layout().schemaId(), this);
      write.onlyAsRepeat(rows.layout().revision());
      add(rows.parts(), write);
      write.splitWith(this, rows.layout().buckets());
      outbox.submitBeside(write);
      return result;
    }

    /** Each part has a route of its own, or it would queue behind the write that waits for it. */
    private void add(List<Rows.Part> parts, Write into) {
      for (Rows.Part part : parts) {
        Route route = new Route(rows.layout().table(), part.bucket());
        route.learn(table.route(part.bucket()).owner());
        into.add(route, part.rowCount(), part.bytes());
      }
    }

    @Override
    public int doubledTo() {
      return table.doubledTo(rows.layout().buckets());
    }

    @Override
    public boolean doubt() {
      table.refresh(api);
      return !table.isGone();
    }

    @Override
    public void split(int rowCount, ByteBuffer bytes, int buckets, Write into) {
      add(rows.layout().split(rowCount, bytes, buckets), into);
    }

    @Override
    public void splitAll(int buckets, Write into) {
      add(rows.among(buckets), into);
    }

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      result.complete(acks);
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      result.complete(List.of());
    }
  }
}
