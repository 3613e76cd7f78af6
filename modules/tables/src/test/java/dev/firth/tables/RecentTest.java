package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.tables.head.Recent;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class RecentTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final Recent<Object> recent = new Recent<>(loop, 100, 1_000, Object::new);

  @Test
  void theLeastRecentlyUsedMakeRoomButTheLastStays() {
    use("a", 40);
    use("b", 40);
    use("a", 50);
    use("c", 40);
    assertThat(held()).containsExactly("a", "c");

    use("b", 500);
    assertThat(held()).containsExactly("b");
  }

  @Test
  void whatIsIdleGivesItsRoomBack() {
    use("a", 90);
    loop.advance(900);
    use("b", 10);
    loop.advance(200);
    recent.forgetIdle();
    assertThat(held()).containsExactly("b");

    use("c", 90);
    assertThat(held()).containsExactly("b", "c");
  }

  private void use(String table, long bytes) {
    TableName name = new TableName("fleet", table);
    recent.use(name);
    recent.weigh(name, bytes);
  }

  private List<String> held() {
    return Stream.of("a", "b", "c")
        .filter(t -> recent.peek(new TableName("fleet", t)) != null)
        .toList();
  }
}
