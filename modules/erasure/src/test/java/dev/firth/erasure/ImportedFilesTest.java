package dev.firth.erasure;

import static dev.firth.erasure.OneNode.EVENTS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.tables.ImportTables;
import dev.firth.tables.iceberg.Definition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ImportedFilesTest {
  private static final long GRACE_MS = 600_000;
  private static final int FILES = 100;

  private final OneNode node = new OneNode(GRACE_MS);
  private final Engine engine = new Engine(node);

  @Test
  @ExpectedToFail(
      value = "Compaction takes only the files that nodes have written",
      withExceptions = AssertionError.class)
  void anImportsSmallFilesAreMerged() throws IOException {
    List<DataFile> files = new ArrayList<>();
    for (int i = 0; i < FILES; i++) {
      files.add(engine.upload("part-" + i, 24));
    }
    ImportTables imports = node.tables.imports();
    ImportTables.Target seen = node.loop.await(imports.read(EVENTS));
    Definition table = requireNonNull(node.loop.await(imports.open(seen, "night", null)).table());
    ImportTables.Part part =
        node.loop.await(imports.writeManifest(table, table.prefix() + "0.avro", 1, files, false));
    node.loop.await(imports.commit(EVENTS, "night", List.of(part), ImportTables.Terms.APPEND));

    node.loop.advance(6 * GRACE_MS);

    assertThat(engine.files().size()).isBetween(1, FILES / 10);
  }
}
