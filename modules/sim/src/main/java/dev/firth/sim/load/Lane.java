package dev.firth.sim.load;

import dev.firth.runtime.Futures;
import dev.firth.sim.load.Sender.Sending;
import dev.firth.sim.world.World;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.ArrayList;
import java.util.List;

/**
 * One client's pipeline to one bucket's owner. After a refusal or a silence it sends everything
 * that is unacknowledged again, in order, to any node, while the earlier copies may still be on
 * their way.
 */
final class Lane {
  private record Queued(Sending sending, Share share, long ticket) {}

  final Stream stream;
  String node;
  private final World world;
  private final int bucket;
  private final boolean spread;
  private final List<Queued> queue = new ArrayList<>();
  private String owner = "";
  private int sent;
  private int connection;
  private boolean backingOff;

  Lane(Stream stream, int bucket, boolean spread) {
    this.stream = stream;
    this.world = stream.world;
    this.bucket = bucket;
    this.spread = spread;
    this.node = stream.node;
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  void add(Sending sending) {
    Share share = sending.message().asOneShare(bucket, spread, Place.ALONE);
    queue.add(new Queued(sending, share, Place.newTicket(world.random(), sending.ticket())));
    pump();
  }

  /** Takes back what is unanswered. The answers that still come are checked, and end nothing. */
  List<Sending> abandon() {
    List<Sending> unanswered = queue.stream().map(Queued::sending).toList();
    queue.clear();
    sent = 0;
    connection++;
    return unanswered;
  }

  private void pump() {
    for (; !backingOff && sent < queue.size(); sent++) {
      Queued next = queue.get(sent);
      Queued before = sent == 0 ? null : queue.get(sent - 1);
      Place place =
          before == null
              ? Place.first(next.ticket())
              : new Place(next.ticket(), before.share().id(), before.ticket());
      int sentOn = connection;
      stream.sendOnce(
          node,
          next.sending().message(),
          next.share().at(place),
          next.sending().ticket(),
          answer -> answered(next, sentOn, answer));
    }
  }

  private void answered(Queued queued, int sentOn, Answer answer) {
    int place = queue.indexOf(queued);
    if (answer instanceof Answer.Ack ack && place >= 0) {
      queue.remove(place);
      sent -= place < sent ? 1 : 0;
      Message message = queued.sending().message();
      message.streams().forEach(each -> each.answered(message));
      owner = "";
      goTo(stream.seeksOwner && !ack.owner().equals(Answer.Ack.FORMER_OWNER) ? ack.owner() : node);
      stream.sender.pump();
    } else if (answer instanceof Answer.Refusal refusal
        && sentOn == connection
        && !stream.dropped()) {
      if (refusal.code() == ErrorCode.OUT_OF_ORDER) {
        world.mark("a stream is told that it is out of order");
      }
      resend(refusal.code() != ErrorCode.OVERLOADED && refusal.code() != ErrorCode.OUT_OF_ORDER);
    }
  }

  private void resend(boolean elsewhere) {
    connection++;
    sent = 0;
    backingOff = true;
    Api api = stream.clients.api();
    Futures.on(
        api.once(any -> any.buckets(stream.table.ref().name())),
        map ->
            owner =
                map.uuid().equals(stream.table.ref().uuid()) ? map.buckets().get(bucket).url() : "",
        _ -> {});
    world.after(
        world.between(0, 300),
        () -> {
          goTo(elsewhere ? api.otherNode(node, owner) : owner.isEmpty() ? node : owner);
          backingOff = false;
          pump();
        });
  }

  /** A client's later lanes do not go back to a node that it has found silent. */
  private void goTo(String next) {
    node = next;
    stream.node = next;
  }
}
