package dev.firth.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** On a store of eight processes, where a key's first digit names the one that holds it. */
class SlowPartsTest {
  private static final int LARGE = 4 << 20;

  private final ManualLoop loop = new ManualLoop(1);
  private final Map<String, Integer> sent = new HashMap<>();
  private final Storage storage = new Storage(loop, store());
  private String slow = "0";
  private long slowMs = 1_500;

  @Test
  void aSlowProcessGetsNoCopiesAndNoNewNamesUntilItIsForgotten() {
    putAll(10, "0/first", "1/quick");
    putAll(10, "0/small");
    putAll(LARGE, "0/large");

    assertThat(sent).containsEntry("0/small", 1).containsEntry("0/large", 1);
    assertThat(storage.quickName(List.of("0/a", "0/b", "2/c").iterator()::next)).isEqualTo("2/c");
    loop.advance(30_000);
    assertThat(storage.isSlow("0/a")).isFalse();
  }

  @Test
  void noProcessIsSlowWhileNoneAnswers() {
    slow = "01";
    putAll(10, "0/a", "1/b");

    assertThat(storage.hasSlowParts()).isFalse();
  }

  @Test
  void onlyTheSlowestQuarterIsAvoided() {
    slow = "0123";
    putAll(10, "0/a", "0/b", "0/c", "1/a", "1/b", "2/a", "3/a", "7/quick");

    assertThat(List.of("0/", "1/", "2/", "3/")).filteredOn(storage::isSlow).hasSize(2);
  }

  @Test
  void slowKeysOnMostProcessesSayNothingOfOtherKeys() {
    slow = "012345";
    putAll(10, "0/a", "1/a", "2/a", "3/a", "4/a", "5/a", "7/quick");

    assertThat(List.of("0/a", "5/a")).allMatch(storage::isSlow);
    assertThat(List.of("0/b", "1/b", "2/b", "3/b", "4/b", "5/b")).noneMatch(storage::isSlow);
  }

  @Test
  void aLargeFileIsSoonPutUnderAnotherNameAndItsProcessIsAvoided() {
    ByteBuf file = Unpooled.wrappedBuffer(new byte[32 << 20]);
    slowMs = 9_000;

    CompletableFuture<String> put = storage.putUnderAny("0/a.parquet", () -> "1/b.parquet", file);
    loop.advance(2_000);

    assertThat(put).isCompletedWithValue("1/b.parquet");
    assertThat(storage.isSlow("0/c.parquet")).isTrue();
  }

  private void putAll(int bytes, String... keys) {
    for (String key : keys) {
      var _ = storage.put(key, Unpooled.wrappedBuffer(new byte[bytes]));
    }
    loop.advance(2_000);
  }

  private Store store() {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              if (method.getName().equals("processes")) {
                return 8;
              }
              String key = (String) arguments[0];
              if (method.getName().equals("processOf")) {
                return key.charAt(0) - '0';
              }
              sent.merge(key, 1, Integer::sum);
              return loop.sleep(slow.indexOf(key.charAt(0)) < 0 ? 100 : slowMs)
                  .thenApply(_ -> new PutResult.Won("etag"));
            });
  }
}
