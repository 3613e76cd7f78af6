package dev.firth.tables.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.Manifest.Count;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the choice of merges through a table's life, on the manifests' sizes alone. */
class ManifestCountTest {
  private static final int FILES = 10_000_000;
  private static final long ENTRY_BYTES = 120;

  private long named;

  @ParameterizedTest
  @ValueSource(ints = {26, 64, 300, 1_024})
  void theNumberOfManifestsFollowsTheFilesAndNotTheCommits(int filesPerCommit) {
    List<Manifest> manifests = new ArrayList<>();
    for (int files = 0; files < FILES; files += filesPerCommit) {
      manifests.addFirst(manifest(filesPerCommit));
      for (List<Manifest> group : Merger.choose(manifests)) {
        manifests.removeAll(group);
        manifests.addFirst(manifest(group.stream().mapToInt(Manifest::liveFiles).sum()));
      }
    }

    assertThat(manifests.size()).isLessThan(FILES / 16_000);
  }

  private Manifest manifest(int files) {
    return new Manifest(
        "m" + named++,
        files * ENTRY_BYTES,
        0,
        false,
        1,
        1,
        1,
        new Count(files, files),
        Count.NONE,
        Count.NONE,
        List.of());
  }
}
