package dev.firth.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A swap whose first put gets no answer. */
class SparingSwapTest {
  private static final byte[] RECORD = "{\"nonce\": \"a\"}".getBytes(UTF_8);

  private final ManualLoop loop = new ManualLoop(1);
  private int puts;

  @Test
  void aPutThatHasLandedIsNotSentAgain() {
    assertThat(swap(true)).isInstanceOf(Swap.Won.class);
    assertThat(puts).isOne();
  }

  @Test
  void aPutThatHasNotLandedIsSentAgain() {
    assertThat(swap(false)).isInstanceOf(Swap.Won.class);
    assertThat(puts).isEqualTo(2);
  }

  private Swap swap(boolean firstLands) {
    Store memory = new MemoryStore(loop::wallMs);
    Store store =
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  boolean first = method.getName().equals("putIf") && puts++ == 0;
                  Object answer = first && !firstLands ? null : method.invoke(memory, arguments);
                  return first ? new CompletableFuture<>() : answer;
                });
    return loop.await(new Storage(loop, store).swapSparingly("key", null, RECORD));
  }
}
