package dev.firth.tables;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Json;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.rules.Undone;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which versions count as rolled back, after what Iceberg's own library commits. */
final class UndoneVersionsTest extends HistoryFixture {
  @Test
  void aCherryPickBringsOneVersionBackUntilItIsRolledBackToo() {
    List<Long> ids = threeVersions();
    engine().manageSnapshots().rollbackTo(ids.getFirst()).commit();
    assertThat(undone()).containsExactly(new Undone(2, 3));

    engine().manageSnapshots().cherrypick(ids.getLast()).commit();
    assertThat(undone()).containsExactly(new Undone(2, 2));

    engine().manageSnapshots().rollbackTo(ids.getFirst()).commit();
    assertThat(undone()).containsExactly(new Undone(2, 4));
  }

  @Test
  void aBranchThatReplacesMainUndoesOnlyWhatFollowedItsStart() {
    List<Long> ids = threeVersions();
    engine().manageSnapshots().createBranch("side", ids.get(1)).commit();
    engine().newAppend().appendFile(newFile()).toBranch("side").commit();
    assertThat(undone()).isEmpty();

    engine().manageSnapshots().replaceBranch("main", "side").commit();
    assertThat(undone()).containsExactly(new Undone(3, 3));
  }

  private List<Long> threeVersions() {
    table = cluster.create(1);
    recreateWithoutStreams(Map.of());
    return Stream.generate(
            () -> {
              engine().newAppend().appendFile(newFile()).commit();
              return engine().currentSnapshot().snapshotId();
            })
        .limit(3)
        .toList();
  }

  private List<Undone> undone() {
    Head head = Json.read(stored(Keys.head(TestCluster.EVENTS)), Head.class);
    return Objects.requireNonNull(head.table()).imported().undone();
  }
}
