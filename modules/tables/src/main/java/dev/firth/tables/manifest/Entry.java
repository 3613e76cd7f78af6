package dev.firth.tables.manifest;

import org.apache.iceberg.DataFile;

/**
 * A live file, as read from a manifest.
 *
 * @param snapshotId the snapshot that added it
 */
public record Entry(long snapshotId, long sequence, long fileSequence, DataFile file) {}
