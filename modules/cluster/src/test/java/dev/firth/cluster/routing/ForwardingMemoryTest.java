package dev.firth.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ForwardingMemoryTest {
  private static final TableRef FLOODED = new TableRef(new UUID(1, 1), new TableName("a", "t"));
  private static final TableRef QUIET = new TableRef(new UUID(2, 2), new TableName("a", "u"));

  @Test
  void aTableThatFloodsASilentOwnerLeavesRoomForOtherTablesAndOwners() {
    ForwardingMemory memory = new ForwardingMemory(90 << 20);
    Share share = new Share(FLOODED, 0, "w", Place.ALONE, 0, 1, ByteBuffer.allocate(100_000));
    List<Consumer<Answer>> held = new ArrayList<>();
    while (memory.room("silent", FLOODED) > 0) {
      held.add(memory.hold("silent", share, _ -> {}));
    }

    assertThat(memory.room("silent", QUIET)).isGreaterThan(9 << 20);
    assertThat(memory.room("other", FLOODED)).isGreaterThan(9 << 20);
    held.forEach(callback -> callback.accept(Answer.PONG));
    assertThat(memory.room("silent", FLOODED)).isEqualTo(60 << 20);
  }
}
