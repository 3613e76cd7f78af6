package dev.firth.bench.check;

import dev.firth.bench.Parallel;
import dev.firth.bench.model.TableModel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.io.FileIO;

/**
 * The data files of each of a table's versions, from its manifests. Snapshot summaries are not
 * trusted. Versions that have expired since are read too: a query may still be running on them.
 */
public final class TableHistory {
  private static final int READS_AT_ONCE = 16;
  private static final List<String> COLUMNS =
      List.of("file_path", "file_size_in_bytes", "record_count");

  private final TableModel table;
  private final FileIO io;
  private final Violations violations;
  private final List<Version> versions = new ArrayList<>();
  private final List<List<String>> manifestsOfVersion = new ArrayList<>();
  private final Map<String, List<DataFileRef>> filesOfManifest = new ConcurrentHashMap<>();

  /** Reads the metadata of versions given in order of sequence number. */
  public TableHistory(TableModel table, List<Version> offered, FileIO io, Violations violations) {
    this.table = table;
    this.io = io;
    this.violations = violations;
    Map<String, ManifestFile> manifests = new ConcurrentHashMap<>();
    List<List<String>> listed = Parallel.map(offered, READS_AT_ONCE, v -> readList(v, manifests));
    versions.addAll(offered);
    manifestsOfVersion.addAll(listed);
    Parallel.map(manifests.values(), READS_AT_ONCE, this::readManifest);
  }

  private List<String> readList(Version version, Map<String, ManifestFile> manifests) {
    List<String> paths = new ArrayList<>();
    try {
      for (ManifestFile manifest : SnapshotParser.fromJson(version.snapshot()).allManifests(io)) {
        if (manifest.content() == ManifestContent.DATA) {
          paths.add(manifests.computeIfAbsent(manifest.path(), path -> manifest).path());
        } else {
          violations.add(Breach.LOST, table, "version " + version.sequence() + " deletes rows");
        }
      }
    } catch (RuntimeException e) {
      violations.add(Breach.UNREADABLE_VERSION, table, "version " + version.sequence() + ": " + e);
    }
    return paths;
  }

  private List<DataFileRef> readManifest(ManifestFile manifest) {
    List<DataFileRef> files = new ArrayList<>();
    Map<Integer, PartitionSpec> specs = Map.of(0, PartitionSpec.unpartitioned());
    try (ManifestReader<DataFile> reader = ManifestFiles.read(manifest, io, specs)) {
      for (DataFile file : reader.select(COLUMNS)) {
        files.add(new DataFileRef(file.location(), file.fileSizeInBytes(), file.recordCount()));
      }
    } catch (IOException | RuntimeException e) {
      violations.add(Breach.UNREADABLE_VERSION, table, manifest.path() + ": " + e);
    }
    filesOfManifest.put(manifest.path(), files);
    return files;
  }

  public TableModel table() {
    return table;
  }

  List<Version> versions() {
    return versions;
  }

  /** Every data file that any version holds. */
  public List<DataFileRef> files() {
    return filesOfManifest.values().stream().flatMap(List::stream).distinct().toList();
  }

  /** The data files of the last version. */
  List<DataFileRef> liveFiles() {
    return versions.isEmpty()
        ? List.of()
        : manifestsOfVersion.getLast().stream().flatMap(m -> filesOf(m).stream()).toList();
  }

  /** What each version holds, given what each of {@link #files} does. */
  List<Coverage> coverages(Map<String, FileFindings> findings, int sequences) {
    Map<String, Coverage> ofManifest = new HashMap<>();
    filesOfManifest.forEach(
        (manifest, files) -> {
          Coverage sum = Coverage.empty(sequences);
          files.forEach(f -> sum.add(Objects.requireNonNull(findings.get(f.path())).coverage()));
          ofManifest.put(manifest, sum);
        });
    List<Coverage> ofVersion = new ArrayList<>();
    for (List<String> manifests : manifestsOfVersion) {
      Coverage sum = Coverage.empty(sequences);
      manifests.forEach(manifest -> sum.add(Objects.requireNonNull(ofManifest.get(manifest))));
      ofVersion.add(sum);
    }
    return ofVersion;
  }

  private List<DataFileRef> filesOf(String manifest) {
    return Objects.requireNonNull(filesOfManifest.get(manifest));
  }
}
