package dev.firth.cli;

import dev.firth.client.FirthClient;
import dev.firth.importworker.FileWrites;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "write",
    description = "Streams rows from CSV, JSON or Parquet files, or from standard input.")
final class WriteCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "TABLE", description = "As namespace.table.")
  String table = "";

  @Parameters(
      index = "1..*",
      paramLabel = "INPUT",
      description = "Files, folders or s3:// URIs. None, or '-', reads standard input.")
  List<String> inputs = List.of();

  @Option(
      names = "--writer",
      paramLabel = "NAME",
      description =
          "Makes the write IDs from this name, so that a repeat adds nothing even if the files were made anew (from each file's path, time and bytes).")
  @Nullable String writer;

  @Option(
      names = "--again",
      description = "Add the rows even of files that were written before, or look like copies.")
  boolean again;

  @Mixin FolderOptions folders = new FolderOptions();
  @Mixin TextOptions text = new TextOptions();
  @Mixin WorkerAccess access = new WorkerAccess();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    boolean piped = inputs.isEmpty() || inputs.equals(List.of("-"));
    if (piped && writer != null) {
      throw new IllegalArgumentException(
          "--writer needs files, since a pipe's rows are not batched the same way twice");
    }
    if (again && writer != null) {
      throw new IllegalArgumentException("Give only one of --again and --writer");
    }
    String name = again ? UUID.randomUUID().toString() : writer;
    try (FirthClient client = access.connect()) {
      FileWrites writes = new FileWrites(client, table);
      FileWrites.Written written =
          piped
              ? writes.pipe(System.in, text.settings(), access::note)
              : writes.files(
                  inputs,
                  name,
                  folders.rules(),
                  access.stores(client),
                  text.settings(),
                  access::note);
      output.print(written, () -> describe(written));
    }
    return 0;
  }

  private String describe(FileWrites.Written written) {
    String added = "Wrote " + written.rows() + " row(s) to " + table + ".";
    return written.duplicates() == 0
        ? added
        : "%s It already had the other %d under the same IDs.%s"
            .formatted(
                added,
                written.duplicates(),
                writer == null ? " To add them once more, give --again." : "");
  }
}
