package dev.firth.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.cluster.follow.BucketReader;
import dev.firth.cluster.follow.Stamps;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.RowPrinter;
import dev.firth.rows.RowRuns;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Prints followers' rows as HTTP answers. Unread answers share their memory with writers' bodies,
 * so rows are refused while half of that is in use. Used on the loop.
 */
final class RowAnswers {
  private static final String ARROW = "application/vnd.apache.arrow.stream";
  private static final String JSON_LINES = "application/x-ndjson";

  /** A page this small is printed by its connection's thread, and queues behind no large one. */
  private static final int SMALL_BYTES = 32 << 10;

  /** The largest row fits even if each of its bytes is a control character, which takes six. */
  private static final int MAX_ANSWER_BYTES = 256 << 20;

  private final Loop loop;
  private final Stamps stamps;
  private final BodyBudget budget;
  private final int maxAnswerBytes;
  private final Gate waiting;
  private final Gate printing = new Gate(2L * BucketReader.MAX_BYTES);

  RowAnswers(Loop loop, Stamps stamps, BodyBudget budget) {
    this.stamps = stamps;
    this.loop = loop;
    this.budget = budget;
    // Less than the largest claim, so that a row which can never fit is told so on a busy node too.
    this.maxAnswerBytes = (int) Math.min(budget.limit() / 8 * 5, MAX_ANSWER_BYTES);
    this.waiting = new Gate(MemoryUse.FOLLOWED_PAGES.of(budget.limit()));
    loop.heap().watch(MemoryUse.FOLLOWED_PAGES, waiting::used);
  }

  CompletableFuture<ApiResponse> print(ApiRequest request, BucketPage page, Executor io) {
    return print(
        request,
        page.table(),
        page.rows(),
        stamps.now(),
        io,
        printed ->
            Map.of(
                "Firth-Next-Offset", Long.toString(Math.min(page.next(), printed.leftFrom())),
                "Firth-End-Offset", Long.toString(page.end())));
  }

  CompletableFuture<ApiResponse> print(
      ApiRequest request, FollowerPosition from, TableRead.Result found, Executor io) {
    List<LoggedRows> rows =
        found.pages().values().stream().flatMap(page -> page.rows().stream()).toList();
    return print(
        request,
        found.table(),
        rows,
        from.stampAfter(found, stamps),
        io,
        printed -> Map.of("Firth-Next-Offsets", nextOffsets(found, printed)));
  }

  private static String nextOffsets(TableRead.Result found, RowPrinter.Printed printed) {
    ObjectNode offsets = Json.MAPPER.createObjectNode();
    for (Map.Entry<Integer, BucketPage> page : found.pages().entrySet()) {
      if (page.getKey() == printed.leftIn()) {
        return offsets.put(page.getKey().toString(), printed.leftFrom()).toString();
      }
      offsets.put(page.getKey().toString(), page.getValue().next());
    }
    return offsets.toString();
  }

  private CompletableFuture<ApiResponse> print(
      ApiRequest request,
      StreamTable table,
      List<LoggedRows> rows,
      String stamp,
      Executor io,
      Function<RowPrinter.Printed, Map<String, String>> offsetHeaders) {
    boolean arrow = request.headers().getOrDefault("accept", "").contains(ARROW);
    long bytes = RowRuns.bytes(rows);
    BodyBudget.Claim memory = budget.open();
    Callable<ApiResponse> answer =
        () -> {
          requireRoom(bytes == 0 || budget.hasRoomToWait());
          RowPrinter printer = new RowPrinter(table.layout(), rows, maxAnswerBytes, memory::resize);
          return answer(
              table, stamp, arrow ? printer.arrow() : printer.jsonLines(), arrow, offsetHeaders);
        };
    if (bytes < SMALL_BYTES) {
      return Futures.callOn(io, answer).whenComplete((_, _) -> memory.release());
    }
    requireRoom(waiting.admits(bytes));
    requireRoom(
        bytes <= HeapBudget.SMALL_BYTES || loop.heap().hasRoom(MemoryUse.FOLLOWED_PAGES, bytes));
    CompletableFuture<ApiResponse> printed = new CompletableFuture<>();
    // The next page waits until this one's connection has counted it, on the thread of `io`.
    var _ =
        waiting.count(
            bytes,
            printing.run(
                bytes,
                () ->
                    loop.serve(answer)
                        .handleAsync(
                            (response, error) -> {
                              memory.release();
                              return error == null
                                  ? printed.complete(response)
                                  : printed.completeExceptionally(error);
                            },
                            io)
                        .whenCompleteAsync((_, _) -> {}, io)
                        .whenCompleteAsync((_, _) -> {}, loop)));
    return printed;
  }

  private static void requireRoom(boolean hasRoom) {
    if (!hasRoom) {
      throw new FirthException(
          ErrorCode.OVERLOADED, "The node has no memory left for followers' rows; try again");
    }
  }

  private static ApiResponse answer(
      StreamTable table,
      String stamp,
      RowPrinter.Printed printed,
      boolean arrow,
      Function<RowPrinter.Printed, Map<String, String>> offsetHeaders) {
    StreamLayout layout = table.layout();
    Map<String, String> headers = new HashMap<>(offsetHeaders.apply(printed));
    headers.put("Content-Type", arrow ? ARROW : JSON_LINES);
    headers.put("Cache-Control", "no-store");
    headers.put("Firth-Table-Uuid", table.ref().uuid().toString());
    headers.put("Firth-Stamp", stamp);
    headers.put("Firth-Buckets", Integer.toString(layout.buckets()));
    headers.put("Firth-Schema-Id", Integer.toString(layout.schemaId()));
    return new ApiResponse(200, headers, printed.body());
  }
}
