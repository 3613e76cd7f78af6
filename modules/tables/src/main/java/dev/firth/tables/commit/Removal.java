package dev.firth.tables.commit;

import dev.firth.tables.manifest.Manifest;
import java.util.List;

/**
 * The files that an import takes the place of, as manifests that mark them deleted.
 *
 * @param bytes the size of those files
 * @param imports how many imports the table had had when the files were chosen
 * @param definition the table's definition counter at that time
 */
public record Removal(Replacement manifests, long bytes, long imports, long definition) {
  /**
   * Whether these are still all the files to replace. Only streamed rows may have come since, which
   * stay, as if they had followed the import.
   */
  boolean appliesTo(List<Manifest> current, long counter, long importsNow, long definitionNow) {
    return imports == importsNow
        && definition == definitionNow
        && manifests.appliesTo(current, counter);
  }

  long rows() {
    return manifests.added().stream().mapToLong(manifest -> manifest.deleted().rows()).sum();
  }
}
