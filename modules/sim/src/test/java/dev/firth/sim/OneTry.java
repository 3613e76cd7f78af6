package dev.firth.sim;

import dev.firth.sim.check.Write;
import dev.firth.sim.load.Stream;
import dev.firth.sim.world.Host;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.RowWriter;
import dev.firth.wire.Share;
import java.util.List;
import java.util.function.Consumer;

/** A sender that never tries again. */
final class OneTry {
  private OneTry() {}

  /** Sends a row in the table's first definition. */
  static Answer submit(Story story, Host to, int bucket, Place place) {
    Share share = share(story, "via-" + to, bucket, place);
    return story.await(then -> send(to, share, then));
  }

  static void send(Host to, Share share, Consumer<Answer> then) {
    to.loop().execute(() -> to.node().writes().submit(share, then));
  }

  static Share share(Story story, String id, int bucket, Place place) {
    return share(story, write(story, id, bucket), bucket, place);
  }

  static Write write(Story story, String id, int bucket) {
    StreamTable table = story.table;
    String atHome = Stream.atHome(id, bucket);
    return story
        .rig
        .ledger()
        .newWrite(table.ref().uuid(), bucket, table.layout().buckets(), atHome, 1, null);
  }

  static Share share(Story story, Write write, int bucket, Place place) {
    StreamTable table = story.table;
    RowWriter row = new RowWriter(32);
    int bitmap = row.putBitmap(3);
    List.of(0, 1, 2).forEach(column -> row.setPresent(bitmap, column));
    row.putLong(write.key(0));
    row.putLong(write.value(0));
    row.putInt((int) ~write.value(0));
    Share share =
        new Share(table.ref(), bucket, write.id(), place, 0, 1, row.bytes())
            .on(new Basis(table.layout().revision(), 0, Basis.Claim.NEW));
    story.rig.ledger().sending(List.of(write), place.ticket());
    return share;
  }
}
