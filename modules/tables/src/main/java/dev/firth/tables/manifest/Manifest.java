package dev.firth.tables.manifest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A manifest as a manifest list describes it. It can be stored as JSON.
 *
 * @param deletes whether it lists delete files rather than data files
 * @param sequence that of the version which added it, or {@link #UNASSIGNED} before that
 * @param minSequence the lowest among its live files, or {@link #UNASSIGNED} if all are new
 */
public record Manifest(
    String uri,
    long length,
    int specId,
    boolean deletes,
    long sequence,
    long minSequence,
    long snapshotId,
    Count added,
    Count existing,
    Count deleted,
    List<Bounds> partitions) {
  public static final long UNASSIGNED = -1;

  /** A manifest of so many files gets no more, since changing one file means copying them all. */
  public static final int FULL_FILES = 32_768;

  /** How many files have one status, and their rows. */
  public record Count(int files, long rows) {
    public static final Count NONE = new Count(0, 0);

    public Count plus(Count other) {
      return new Count(files + other.files, rows + other.rows);
    }
  }

  /** The values of one partition field, in Iceberg's single-value encoding. */
  public record Bounds(
      boolean hasNull, @Nullable Boolean hasNan, byte @Nullable [] lower, byte @Nullable [] upper) {
    static long bytes(List<Bounds> fields) {
      return fields.stream().mapToLong(field -> length(field.lower) + length(field.upper)).sum();
    }

    private static long length(byte @Nullable [] value) {
      return value == null ? 0 : value.length;
    }
  }

  /** No delete file in these manifests applies to a data file with a higher sequence number. */
  public static long lastDeleteSequence(List<Manifest> manifests) {
    return manifests.stream()
        .filter(m -> m.deletes && m.liveFiles() > 0)
        .mapToLong(Manifest::sequence)
        .max()
        .orElse(UNASSIGNED);
  }

  public int liveFiles() {
    return added.files() + existing.files();
  }

  /** This manifest as part of the version that adds it. */
  public Manifest addedBy(long snapshot, long version) {
    long min = minSequence == UNASSIGNED ? version : minSequence;
    return new Manifest(
        uri, length, specId, deletes, version, min, snapshot, added, existing, deleted, partitions);
  }
}
