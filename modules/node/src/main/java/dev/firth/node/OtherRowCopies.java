package dev.firth.node;

import static java.util.function.Predicate.not;

import dev.firth.cluster.checkpoint.Checkpointer;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Segment;
import dev.firth.cluster.log.SegmentSearch;
import dev.firth.cluster.routing.Letterbox;
import dev.firth.erasure.Erasures;
import dev.firth.imports.Redaction;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.tables.erasure.LiveTables;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Shows erasures the objects of the cluster and of imports that hold rows. */
record OtherRowCopies(Loop loop, Storage storage, Membership nodes, Peers peers)
    implements Erasures.OtherCopies {
  private static final long CALL_MS = 1_000;

  /** Fillers are left out. They have no rows, and stay for as long as their log is idle. */
  @Override
  public CompletableFuture<List<String>> logs() {
    return DeadLog.segments(storage)
        .thenCombine(
            Letterbox.letters(storage),
            (segments, letters) ->
                Stream.concat(segments.stream().filter(not(Segment::isFiller)), letters.stream())
                    .map(Listed::key)
                    .toList());
  }

  @Override
  public CompletableFuture<Boolean> mayHaveRows(String key, TableRef table) {
    return key.startsWith(Segment.PREFIX)
        ? SegmentSearch.mayHaveRows(storage, key, table.uuid())
        : CompletableFuture.completedFuture(true);
  }

  @Override
  public void sweepLogs() {
    for (Peer node : nodes.members()) {
      var _ = peers.call(node.url(), Checkpointer.SWEEP_LOG, new byte[0], CALL_MS);
    }
  }

  @Override
  public CompletableFuture<Void> redactImports(
      TableRef table,
      Supplier<CompletableFuture<List<String>>> openImports,
      Supplier<CompletableFuture<LiveTables>> liveTables) {
    return new Redaction(loop, storage, table, openImports, liveTables).run();
  }
}
