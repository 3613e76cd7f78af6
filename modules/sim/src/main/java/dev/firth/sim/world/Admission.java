package dev.firth.sim.world;

import dev.firth.cluster.Writes;
import dev.firth.runtime.Futures;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import java.util.concurrent.CompletableFuture;

/** What a server does before it submits a share: it makes sure of the table and the schema. */
final class Admission {
  private Admission() {}

  static CompletableFuture<Void> check(Writes writes, Request request) {
    if (!(request instanceof Share share)) {
      return Futures.done();
    }
    return writes
        .table(share.table().name())
        .thenCompose(cached -> fits(cached, share) ? Futures.done() : reload(writes, share));
  }

  private static CompletableFuture<Void> reload(Writes writes, Share share) {
    return writes
        .reload(share.table().name())
        .thenAccept(
            fresh -> {
              if (!fits(fresh, share)) {
                throw new FirthException(
                    ErrorCode.STALE_TABLE, share.table() + " is another table");
              }
            });
  }

  private static boolean fits(StreamTable table, Share share) {
    return table.ref().equals(share.table())
        && share.bucket() < table.layout().buckets()
        && table.layout().schemas().containsKey(share.schemaId());
  }
}
