package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class NettyLoopTest {
  @Test
  void admittedTasksKeepTheirOrderAndLetOthersGoFirst() {
    try (Threads threads = new Threads()) {
      NettyLoop loop = threads.protocol();
      List<Integer> ran = new ArrayList<>();
      CompletableFuture<Integer> ranBeforeOther = new CompletableFuture<>();
      CompletableFuture<Void> done = new CompletableFuture<>();

      loop.execute(
          () -> {
            for (int i = 0; i < 100; i++) {
              int number = i;
              loop.admit(
                  () -> {
                    LockSupport.parkNanos(1_000_000);
                    ran.add(number);
                  });
            }
            loop.admit(() -> done.complete(null));
            loop.execute(() -> ranBeforeOther.complete(ran.size()));
          });

      done.join();
      assertThat(ranBeforeOther.join()).isLessThan(10);
      assertThat(ran).hasSize(100).isSorted();
    }
  }
}
