package dev.firth.server.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Caller;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BoundTokenTest extends StreamFixture {
  /** Its owner's answer would tell whether the other's ID has been written. */
  @Test
  void aShareMayFollowOnlyItsOwnRobotsWrites() {
    EmbeddedChannel robot =
        connect(new Caller(Set.of(Scope.WRITE), List.of("*"), "k", false, Caller.NEVER));

    send(robot, frame(1, following("k:2", "k:1")));
    send(robot, frame(2, following("k:3", "other:1")));

    assertThat(answers(robot)).isEqualTo(Map.of(1, "ack", 2, "out_of_order"));
    assertThat(submitted).containsExactly("k:2");
  }

  private static Share following(String id, String after) {
    Place place = new Place(2, after, 1);
    return new Share(TABLE, 0, id, place, 0, 1, share(id).rows());
  }
}
