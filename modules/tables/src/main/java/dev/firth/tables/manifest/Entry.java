package dev.firth.tables.manifest;

import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * One file in a manifest. A null number is inherited from the version that adds the manifest.
 *
 * @param snapshotId the snapshot that added the file or, for a deleted one, that deleted it
 */
public record Entry(
    Status status,
    @Nullable Long snapshotId,
    @Nullable Long sequence,
    @Nullable Long fileSequence,
    DataFile file) {

  /** What a manifest says of a file. */
  public enum Status {
    EXISTING(0),
    ADDED(1),
    DELETED(2);

    final int id;

    Status(int id) {
      this.id = id;
    }
  }

  public static Entry added(DataFile file) {
    return new Entry(Status.ADDED, null, null, null, file);
  }

  public Entry deleted() {
    return new Entry(Status.DELETED, null, sequence, fileSequence, file);
  }
}
