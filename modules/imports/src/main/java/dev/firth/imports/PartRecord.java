package dev.firth.imports;

import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables.Part;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The attempt that won a part. It is created once, and its size does not depend on the files.
 *
 * @param nonce also names the part's manifest and its {@link FileList}
 * @param digest of the reported names, which tells a repeat from a different report
 * @param etags a {@link #digestOfEtags digest} of the reported objects; null in earlier releases
 * @param copies a {@link Report#digest digest} of the names of the copies that the manifest names.
 *     It is null in earlier releases, whose manifests name the workers' own files.
 * @param files how many of the reported files have rows; the others are left out
 * @param manifest null when no file has rows
 * @param badRows how many rows it set aside
 * @param inputChecksum of the amended input that it read; null for the plan's own
 */
record PartRecord(
    int format,
    String nonce,
    String attempt,
    String digest,
    @Nullable String etags,
    @Nullable String copies,
    int files,
    long rows,
    @Nullable Part manifest,
    long badRows,
    @Nullable Integer inputChecksum)
    implements Versioned {

  /**
   * The names of a part's files within their attempt's folder.
   *
   * @param etags one for each name; null in earlier releases
   * @param copies the name of each one's copy, within the part's kept folder; null likewise
   */
  record FileList(
      int format, List<String> names, @Nullable List<String> etags, @Nullable List<String> copies)
      implements Versioned {
    /** The keys that the manifest names, given the folder in which this list lies. */
    List<String> keys(String folder, String attempt) {
      return copies == null
          ? names.stream().map((folder + copyPrefix(attempt))::concat).toList()
          : copies.stream().map(folder::concat).toList();
    }
  }

  /** The ETags are given by the files' URIs. */
  static String digestOfEtags(Map<String, String> etags) {
    return UUID.nameUUIDFromBytes(Json.write(new TreeMap<>(etags))).toString();
  }

  boolean isCopied() {
    return copies != null;
  }

  /** How the names of an attempt's copies start, within the part's kept folder. */
  static String copyPrefix(String attempt) {
    return attempt + "/";
  }

  long bytes() {
    return manifest == null ? 0 : manifest.bytes();
  }

  static String manifestKey(String partFolder, String nonce) {
    return partFolder + nonce + ".avro";
  }

  static String fileListKey(String partFolder, String nonce) {
    return partFolder + nonce + ".json";
  }
}
