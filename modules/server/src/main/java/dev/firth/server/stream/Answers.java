package dev.firth.server.stream;

import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One connection's answers. They gather until the next flush, and only then become bytes. */
final class Answers {
  private static final class Gathered {
    final int tag;
    final Answer answer;
    @Nullable Gathered next;

    Gathered(int tag, Answer answer) {
      this.tag = tag;
      this.answer = answer;
    }
  }

  private final StreamServer server;
  private final Link link;
  private @Nullable Gathered first;
  private @Nullable Gathered last;
  private String lastOwner = "";

  Answers(StreamServer server, Link link) {
    this.server = server;
    this.link = link;
  }

  void send(int tag, Answer answer) {
    Gathered gathered = new Gathered(tag, answer);
    if (last == null) {
      first = gathered;
      server.flushSoon(this);
    } else {
      last.next = gathered;
    }
    last = gathered;
  }

  void flush() {
    while (first != null) {
      ByteBuffer out = server.scratch.clear();
      for (; first != null && out.remaining() >= Frames.HEAD_BYTES; first = first.next) {
        Frames.putAnswer(out, first.tag, first.answer, lastOwner);
        if (first.answer instanceof Answer.Ack ack) {
          lastOwner = ack.owner();
        }
      }
      last = first == null ? null : last;
      link.write(out.flip());
    }
  }
}
