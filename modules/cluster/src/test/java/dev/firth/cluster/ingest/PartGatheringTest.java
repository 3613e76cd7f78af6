package dev.firth.cluster.ingest;

import static dev.firth.cluster.Writes.SEGMENT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.ids.IdSnapshot;
import dev.firth.rows.BucketRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.Home;
import dev.firth.wire.Lease;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** When an owner logs the parts of bundles, beside writes of one key. */
class PartGatheringTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 1), new TableName("a", "t"));

  private final ManualLoop loop = new ManualLoop(1);
  private final Ingest ingest =
      Fixtures.ingest(Fixtures.context(loop, new HoldingStore(loop), "owner"));
  private final Participant owner = ingest.participant();
  private final OwnedBucket bucket = adopt();
  private final List<Long> offsets = new ArrayList<>();

  @Test
  void theSegmentClosesAsTheLastPromisedPartComes() {
    write("opens the segment");
    long first = propose("x");
    long second = propose("y");
    send("x", first);
    loop.advance(SEGMENT_MS / 2);
    assertThat(ingest.log().openSlot()).isZero();

    send("y", second);
    loop.advance(1);

    assertThat(List.of(owner.vote("x", 1), owner.vote("y", 1)))
        .allSatisfy(vote -> assertThat(vote).isCompletedWithValue(Vote.DURABLE));
    assertThat(ingest.log().openSlot()).isEqualTo(1);
  }

  @Test
  void aWriteOfOneKeyDoesNotWaitForTheOutcomeOfAPartInItsOwnSegment() {
    long first = propose("x");
    long second = propose("y");
    send("x", first);
    write("between");
    send("y", second);

    loop.advance(SEGMENT_MS);

    assertThat(offsets).containsExactly(0L);
  }

  @Test
  void rowsThatNeverComeHoldNothingUpForLong() {
    propose("silent");
    send("x", propose("x"));
    write("plain");

    loop.advance(SEGMENT_MS + 1);

    assertThat(offsets).containsExactly(0L);
    assertThat(owner.vote("x", 1)).isCompletedWithValue(Vote.DURABLE);
  }

  @Test
  void proposalsThatNeverPauseKeepNoSegmentOpen() {
    write("plain");
    for (int ms = 0; ms < 2 * SEGMENT_MS; ms += 5) {
      propose("silent " + ms);
      loop.advance(5);
    }

    assertThat(offsets).containsExactly(0L);
  }

  private long propose(String coordinator) {
    Share share = share(coordinator);
    Proposal.Write write =
        new Proposal.Write(share.id(), share.basis(), List.of(0), 0, false, false);
    Proposal proposal = new Proposal(0, bucket.buckets(), 0, 10_000, false, List.of(write));
    long token = owner.propose(bucket.table(), coordinator, 1, proposal).token();
    assertThat(token).isNotZero();
    return token;
  }

  private void send(String coordinator, long token) {
    Share share = share(coordinator);
    BundlePart.Write write = new BundlePart.Write(share.id(), 1, 1, 0, share.basis(), 1);
    owner.log(
        coordinator,
        1,
        new BundlePart(token, loop.wallMs(), 0, true, List.of(write)),
        List.of(new BucketRows(0, 1, share.rows(), null)),
        Lease.NONE);
  }

  private void write(String id) {
    bucket.accept(share(id), answer -> offsets.add(((Answer.Ack) answer).offset()));
  }

  private static Share share(String id) {
    Place place = Place.first(id.hashCode());
    return new Share(TABLE, 0, id + Home.suffix(0), place, 0, 1, ByteBuffer.allocate(100));
  }

  private OwnedBucket adopt() {
    var _ = ingest.adopt(Fixtures.table(TABLE), 0, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    loop.advance(10);
    return ingest.accepting(TABLE, 0);
  }
}
