package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpeningBucketsTest {
  /** No checkpoint has the bucket meanwhile, so a pack that it named would pass for garbage. */
  @Test
  void aBucketThatWaitsToBeOwnedNamesNoPackThatHasSettledMeanwhile() {
    Rig rig = new Rig(1, 1, 1 << 20);
    IdSnapshot unmerged = IdSnapshot.EMPTY;
    for (int n = 0; n < 12; n++) {
      var write = new WriteIds.Logged("id-" + n, new Sighting.Recent(n, 1, 0, 0));
      var tail = new WriteIds.Tail(Rig.TABLE, 0, unmerged, List.of(write));
      unmerged = rig.loop.await(rig.ids.extend(List.of(tail))).getFirst();
    }
    rig.takeOver(List.of(IdSnapshot.EMPTY));
    CompletableFuture<Void> allowed = new CompletableFuture<>();
    CompletableFuture<BucketIds> opening = rig.ids.open(Rig.TABLE, 1, unmerged, allowed);
    rig.loop.advance(5_000);
    rig.write(0, "another bucket's");
    rig.checkpoint();

    allowed.complete(null);
    rig.buckets.add(rig.loop.await(opening));

    assertThat(rig.checkpoint().getLast().keys()).isSubsetOf(unmerged.keys().toList());
    assertThat(rig.checkpoint().getLast().runs()).hasSizeLessThan(unmerged.runs().size());
  }
}
