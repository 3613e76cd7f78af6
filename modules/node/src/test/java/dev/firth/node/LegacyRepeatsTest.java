package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Rows as 0.4.0 read them repeat that release's writes, and no later one's. */
final class LegacyRepeatsTest {
  private final ManualLoop loop;
  private MemoryStore store;
  private LoneNode node;
  private int writes = SampleStore.WRITES;

  LegacyRepeatsTest() throws IOException {
    StoreDump dump = StoreDump.read(Path.of("src/test/resources/stores/0.4.0.jsonl"));
    loop = new ManualLoop(2, dump.lastModifiedMs());
    store = dump.restore(loop::wallMs);
    node = new LoneNode("upgraded", loop, store);
    loop.advance(15_000);
  }

  @Test
  void throughCheckpointsMergesAndADoubling() {
    write();
    expectOnlyTheOldWritesToMatch();

    for (int checkpoint = 0; checkpoint < 12; checkpoint++) {
      write();
      loop.advance(30_000);
    }
    expectOnlyTheOldWritesToMatch();

    node.catalog(
        "POST namespaces/fleet/tables/events",
        "{'requirements': [], 'updates': [{'action': 'set-properties', 'updates': {'firth.buckets': '6'}}]}");
    write();
    loop.advance(120_000);
    expectOnlyTheOldWritesToMatch();
  }

  @Test
  void whenTheFirstNewOwnerDiesWithIdsOnlyInItsLog() {
    write();
    store = StoreDump.of(store).restore(loop::wallMs);
    node = new LoneNode("heir", loop, store);
    loop.advance(15_000);
    expectOnlyTheOldWritesToMatch();

    loop.advance(120_000);
    expectOnlyTheOldWritesToMatch();
  }

  private void write() {
    node.write("events", SampleStore.id(writes), SampleStore.row(writes));
    writes++;
  }

  private void expectOnlyTheOldWritesToMatch() {
    for (int n = 0; n < writes; n++) {
      Answer answer =
          node.post("events", SampleStore.id(n), SampleStore.row(n), Basis.Claim.LEGACY_REPEAT);

      assertThat(answer instanceof Answer.Refusal refusal ? refusal.code() : null)
          .as(SampleStore.id(n))
          .isEqualTo(n < SampleStore.WRITES ? null : ErrorCode.ID_REUSED);
    }
  }
}
