package dev.firth.imports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SharedPlanTest {
  @Test
  void workersThatAskAtOnceShareOneCopyOfTheirPlan() {
    ManualLoop loop = new ManualLoop(0);
    MemoryStore store = new MemoryStore(loop::wallMs);
    Object column = Map.of("id", 1, "name", "n", "type", "int", "required", false);
    Object schema = Map.of("type", "struct", "fields", List.of(column));
    new TestNode(loop, store)
        .ask("PUT night", Map.of("table", "fleet.history", "parts", 200, "schema", schema));
    Records cold = new Records(new Storage(loop, new UnsteadyStore(loop, store)));

    List<Plan> plans = loop.await(Futures.map(Collections.nCopies(200, "night"), cold::plan));

    assertThat(plans).allSatisfy(plan -> assertThat(plan).isSameAs(plans.getFirst()));
  }
}
