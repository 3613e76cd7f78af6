package dev.firth.node;

import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.routing.Letterbox;
import dev.firth.imports.Redaction;
import dev.firth.runtime.Loop;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.upkeep.Erasures;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Shows erasures the objects of the cluster and of imports that hold rows. */
record OtherRowCopies(Loop loop, Storage storage) implements Erasures.OtherCopies {
  @Override
  public CompletableFuture<List<String>> logs() {
    return DeadLog.segments(storage)
        .thenCombine(
            Letterbox.letters(storage),
            (segments, letters) ->
                Stream.concat(segments.stream(), letters.stream()).map(Listed::key).toList());
  }

  @Override
  public CompletableFuture<Void> redactImports(UUID table) {
    return new Redaction(loop, storage).run(table);
  }
}
