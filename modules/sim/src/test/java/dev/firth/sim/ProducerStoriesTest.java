package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.sim.check.Write;
import dev.firth.sim.world.Host;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.ProducerBatch;
import dev.firth.wire.ProducerIds;
import dev.firth.wire.RowWriter;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.util.List;

class ProducerStoriesTest {
  @Stories
  void aReplacedOwnerCallsNoBatchOutOfSequence(long seed) {
    Story story = new Story(seed, 1);
    Share first = batch(story, 0);
    deliver(story, story.rig.running().getFirst(), first);
    Host replaced = story.owner(0);
    Host other = story.rig.running().stream().filter(h -> h != replaced).findAny().orElseThrow();
    for (Host peer : story.rig.running()) {
      story.faults.cut(peer.name(), replaced.name(), Story.FOREVER);
    }
    // The takeover then ends before the owner's next heartbeat, so it still takes itself to be
    // well.
    story.rig.store().setLatency(0, 1);
    OneTry.send(other, first, _ -> {});
    story.until(() -> story.owner(0) != replaced);
    deliver(story, story.owner(0), batch(story, 1));

    Share next = batch(story, 2);
    Answer answer = story.await(then -> OneTry.send(replaced, next, then));

    assertThat(answer instanceof Answer.Refusal refusal ? refusal.code() : null)
        .isNotEqualTo(ErrorCode.OUT_OF_SEQUENCE);
    story.faults.heal();
    assertThat(deliver(story, other, next).offset()).isEqualTo(2);
    story.end();
  }

  private static Answer.Ack deliver(Story story, Host to, Share batch) {
    Answer answer = story.await(then -> OneTry.send(to, batch, then));
    return answer instanceof Answer.Refusal refusal && refusal.code().retry()
        ? deliver(story, to, batch)
        : (Answer.Ack) answer;
  }

  private static Share batch(Story story, int sequence) {
    String id = ProducerIds.sequenced("", 7, 0, (short) 0, sequence, 1);
    Write write = story.rig.ledger().newBatch(story.table.ref().uuid(), 0, id, 1, null);
    story.rig.ledger().sending(List.of(write), Place.NO_TICKET);
    story.rig.ledger().abandoned(write);
    RowWriter row = new RowWriter(32);
    int bitmap = row.putBitmap(3);
    List.of(0, 1, 2).forEach(column -> row.setPresent(bitmap, column));
    row.putLong(write.key(0));
    row.putLong(write.value(0));
    row.putInt((int) ~write.value(0));
    return new Share(story.table.ref(), 0, id, Place.ALONE, 0, 1, row.bytes())
        .named(id, 1)
        .withBatch(new ProducerBatch(1, 0, false, ByteBuffer.allocate(0)));
  }
}
