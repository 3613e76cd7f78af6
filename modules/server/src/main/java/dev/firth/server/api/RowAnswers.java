package dev.firth.server.api;

import dev.firth.rows.RowPrinter;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Prints followers' rows as HTTP answers. Unread answers share their memory with writers' bodies,
 * so rows are refused while half of that is in use. Used on the loop.
 */
final class RowAnswers {
  private static final String ARROW = "application/vnd.apache.arrow.stream";
  private static final String JSON_LINES = "application/x-ndjson";

  /** A page this small is printed by its connection's thread, and queues behind no large one. */
  private static final int SMALL_BYTES = 32 << 10;

  private final Loop loop;
  private final BodyBudget budget;
  private final Gate printing;

  RowAnswers(Loop loop, BodyBudget budget) {
    this.loop = loop;
    this.budget = budget;
    this.printing = new Gate(budget.limit() / 2);
  }

  CompletableFuture<ApiResponse> print(ApiRequest request, BucketPage page, Executor io) {
    boolean arrow = request.headers().getOrDefault("accept", "").contains(ARROW);
    long bytes = page.bytes();
    if (bytes > 0 && !(budget.hasRoomToWait() && printing.admits(bytes))) {
      throw new FirthException(
          ErrorCode.OVERLOADED, "The node has no memory left for followers' rows; try again");
    }
    return bytes < SMALL_BYTES
        ? Futures.callOn(io, () -> answer(page, arrow))
        : printing.count(bytes, loop.serve(() -> answer(page, arrow)));
  }

  private static ApiResponse answer(BucketPage page, boolean arrow) {
    StreamLayout layout = page.table().layout();
    RowPrinter.Printed printed =
        arrow ? RowPrinter.arrow(layout, page.rows()) : RowPrinter.jsonLines(layout, page.rows());
    return new ApiResponse(
        200,
        Map.of(
            "Content-Type", arrow ? ARROW : JSON_LINES,
            "Cache-Control", "no-store",
            "Firth-Next-Offset", Long.toString(Math.min(page.next(), printed.leftFrom())),
            "Firth-End-Offset", Long.toString(page.end()),
            "Firth-Table-Uuid", page.table().ref().uuid().toString(),
            "Firth-Buckets", Integer.toString(layout.buckets()),
            "Firth-Schema-Id", Integer.toString(layout.schemaId())),
        printed.body());
  }
}
