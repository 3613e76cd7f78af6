package dev.firth.importworker;

import dev.firth.client.BulkImport;
import dev.firth.client.FirthClient;
import dev.firth.client.ImportStatus;
import dev.firth.importworker.input.InputFile;
import dev.firth.tables.ImportTables;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Judges the imports that earlier runs of a recurring job have left open, so that a run that died
 * never holds up the later ones. An abort loses only work, since the next plan covers the files.
 *
 * @param settings the digest of the job's options
 * @param found the files that are at the job's places now
 */
record OpenRuns(
    FirthClient client, Job job, String settings, List<InputFile> found, Consumer<String> notes) {
  /** A little longer than a killed run counts as running. */
  private static final int WAIT_SECONDS = 35;

  /** A shell's glob that has grown gives other places, and so another ID, to the same job. */
  boolean covers(BulkImport earlier) {
    return earlier.status().options().path("settings").asText().equals(settings)
        && found.stream()
            .map(InputFile::uri)
            .collect(Collectors.toSet())
            .containsAll(new PinnedFiles(earlier).files().keySet());
  }

  /** Aborts a dead run under another ID that has reserved the name of the job's new table. */
  void freeTableOf(BulkImport other) {
    if (ExistingTable.find(client, job.table()).isEmpty()
        && covers(other)
        && !isRunning(other.status())) {
      abort(other, "It had stopped while making the table");
    }
  }

  /**
   * Tells whether to resume a run of this job, and otherwise aborts it.
   *
   * @param needed the files that it must have
   */
  boolean keep(BulkImport earlier, List<InputFile> needed) {
    boolean onlyNew = job.load().mode() == Load.Mode.NEW_FILES;
    PinnedFiles pinned = new PinnedFiles(earlier);
    Map<String, InputFile> files = pinned.files();
    boolean overtaken =
        onlyNew && new LoadedInputs(client, job.table(), List.copyOf(files.values())).anyLoaded();
    // Read last, since the run's own commit may have loaded them.
    ImportStatus status = earlier.status();
    if (status.state() != ImportStatus.State.OPEN) {
      return status.state() == ImportStatus.State.COMMITTED;
    } else if (overtaken) {
      abort(earlier, "Another has loaded some of its files, or texts that begin as they do");
      return false;
    }
    Optional<String> lacking =
        needed.stream().map(InputFile::uri).filter(uri -> !files.containsKey(uri)).findFirst();
    Optional<String> obstacle =
        pinned
            .difference(found, Set.copyOf(status.missing()), onlyNew)
            .or(() -> lacking.map("Input %s is new"::formatted))
            .or(
                () ->
                    pinned.changed(found).stream()
                        .findFirst()
                        .filter(_ -> columnsGoByFiles())
                        .map(
                            file ->
                                "Input "
                                    + file.uri()
                                    + " has changed, and may need other columns"));
    if (obstacle.isPresent() && !isRunning(status)) {
      abort(earlier, obstacle.get());
      return false;
    }
    return true;
  }

  private boolean columnsGoByFiles() {
    return ExistingTable.find(client, job.table())
        .map(table -> table.mayGrow() || !table.property(ImportTables.UNTYPED_PROPERTY).isEmpty())
        .orElse(job.schema() == null);
  }

  /**
   * Waits until the run has closed, or would be seen to have died. It does not end when the run
   * merely stops running, as a live one does between its last part and its commit.
   */
  static void await(BulkImport earlier) throws InterruptedIOException {
    try {
      for (int s = 0;
          s < WAIT_SECONDS && earlier.status().state() == ImportStatus.State.OPEN;
          s++) {
        TimeUnit.SECONDS.sleep(1);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Stopped while waiting for an earlier import");
    }
  }

  private static boolean isRunning(ImportStatus status) {
    return status.activity().equals(Optional.of("running"));
  }

  private void abort(BulkImport earlier, String reason) {
    notes.accept("Aborted import %s. %s".formatted(earlier.abort().id(), reason));
  }
}
