package dev.firth.imports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** The manifest entries and the pages of a report have a bounded share of a node's heap. */
class ReportRoomTest {
  private static final Schema SCHEMA =
      new Schema(Types.NestedField.optional(1, "n", Types.IntegerType.get()));

  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final Inspector inspector = new Inspector(loop, new Storage(loop, store), 30_000);

  @Test
  void aReportThatWouldNotFitIsRefusedAndLeavesItsRoomFree() {
    assertThatThrownBy(() -> inspect(120)).hasMessageContaining("may have 40 columns between them");
    assertThatThrownBy(() -> inspect(41)).hasMessageContaining("may have 40 columns between them");

    assertThat(inspect(40)).hasSize(40);
    assertThat(inspect(40)).hasSize(40);
  }

  @Test
  void pagesThatWouldNotFitAreNotDecoded() {
    assertThatThrownBy(() -> inspect(1, 10_000)).hasMessageContaining("no room to decode");
  }

  @Test
  void onlyTheFootersThatFitWaitForTheirPages() {
    UnsteadyStore slow = new UnsteadyStore(loop, store);
    Inspector small = new Inspector(loop, new Storage(loop, slow), 600_000);

    var checked = start(small, 100, 1);
    loop.advance(240);

    assertThat(slow.forwardReads).isBetween(1, 40);
    assertThat(loop.await(checked)).hasSize(100);
  }

  private List<Inspector.Checked> inspect(int count) {
    return inspect(count, 1);
  }

  private List<Inspector.Checked> inspect(int count, int rowsEach) {
    return loop.await(start(inspector, count, rowsEach));
  }

  private CompletableFuture<List<Inspector.Checked>> start(Inspector by, int count, int rowsEach) {
    PartitionSpec spec = PartitionSpec.builderFor(SCHEMA).build();
    List<String> files = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      TextRows rows = new TextRows(RowSchema.unkeyed(SCHEMA, spec));
      for (int row = 0; row < rowsEach; row++) {
        rows.addCells(List.of("n"), List.of("" + row * row), 1);
      }
      store
          .put(
              "f" + i + ".parquet",
              rows.encode(UnpooledByteBufAllocator.DEFAULT).getFirst().bytes())
          .join();
      files.add(store.root() + "f" + i + ".parquet");
    }
    Report report = new Report("a", files, Map.of(), null, null, null);
    KeptCopies kept = new KeptCopies("kept/", report, spec, List.of());
    return by.inspect(report, spec, kept, new ReportProgress(), CompletableFuture::completedFuture);
  }
}
