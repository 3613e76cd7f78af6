package dev.firth.standin.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.standin.admin.Counts.KeyCount;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BusiestKeysTest {
  @Test
  void eachSecondIsCountedByItselfAndOldOnesAreForgotten() {
    BusiestKeys keys = new BusiestKeys();
    keys.count("old", 1);
    List.of("a", "b", "b", "a", "b").forEach(key -> keys.count(key, 1000));
    List.of("b", "a", "a").forEach(key -> keys.count(key, 1001));

    assertThat(keys.bySecond())
        .isEqualTo(Map.of(1000L, new KeyCount("b", 3), 1001L, new KeyCount("a", 2)));
  }
}
