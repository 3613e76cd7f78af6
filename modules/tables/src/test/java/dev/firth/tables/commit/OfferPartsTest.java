package dev.firth.tables.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.FirthException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class OfferPartsTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final HeapBudget heap = new HeapBudget(32 << 20, loop::nowMs);
  private final Loop withHeap =
      (Loop)
          Proxy.newProxyInstance(
              Loop.class.getClassLoader(),
              new Class<?>[] {Loop.class},
              (_, method, arguments) ->
                  method.getName().equals("heap") ? heap : method.invoke(loop, arguments));

  @Test
  @ExpectedToFail(
      value = "A version needs all its owners' entries in one heap, and nothing bounds their sum",
      withExceptions = AssertionError.class)
  void aCommitterHoldsNoMoreOfItsOwnersOffersThanItsHeap() {
    OfferParts parts = new OfferParts(withHeap);
    byte[] part = new byte[3 << 20];
    long held = 0;
    for (int owner = 0; owner < 16; owner++) {
      held += takes(parts, new OfferParts.Part("ticket-" + owner, 0, part)) ? part.length : 0;
    }

    assertThat(held).isLessThan(heap.heapBytes());
  }

  private static boolean takes(OfferParts parts, OfferParts.Part part) {
    try {
      parts.add(part);
      return true;
    } catch (FirthException _) {
      return false;
    }
  }
}
