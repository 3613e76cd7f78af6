package dev.firth.upkeep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Overwrites by filter that still remove what arrived while they ran. */
class UnguardedOverwritesTest {
  private final OneNode node = new OneNode(3_600_000);

  @Test
  @ExpectedToFail(
      value = "Its commit looks like that of a program that has read the files",
      withExceptions = AssertionError.class)
  void aProgramsOwnOverwriteKeepsARowThatWasStreamedMeanwhile() throws IOException {
    Engine engine = new Engine(node);
    OverwriteFiles overwrite = overwriteAll(engine);
    node.write(OneNode.SELF, "{'robot': 1, 'n': 11}");

    var _ = catchThrowable(overwrite::commit);

    assertThat(engine.numbers()).contains(11);
  }

  @Test
  @ExpectedToFail(
      value = "Only a streaming table is guarded",
      withExceptions = AssertionError.class)
  void sparksOverwriteKeepsAFileThatWasImportedMeanwhileIntoATableWithoutStreams()
      throws IOException {
    Engine engine = new Engine(node, Map.of());
    OverwriteFiles overwrite = overwriteAll(engine).set("spark.app.id", "job").set("app-id", "job");
    DataFile imported =
        DataFiles.builder(engine.table().spec())
            .copy(engine.upload("rows", 3))
            .withPath(engine.table().location() + "/_imported/plan/0/a.parquet")
            .build();
    engine.table().newAppend().appendFile(imported).commit();

    var _ = catchThrowable(overwrite::commit);

    assertThat(engine.files()).map(DataFile::location).contains(imported.location());
  }

  private static OverwriteFiles overwriteAll(Engine engine) throws IOException {
    return engine
        .table()
        .newOverwrite()
        .overwriteByRowFilter(Expressions.alwaysTrue())
        .addFile(engine.upload("result", 1));
  }
}
