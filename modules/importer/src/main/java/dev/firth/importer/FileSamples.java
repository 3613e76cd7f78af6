package dev.firth.importer;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Lets a table know a file on a disk under another path. A move keeps its size and time, but two
 * logs may share those, so its first and last bytes are compared too.
 */
final class FileSamples {
  private static final int END_BYTES = 4096;
  private static final int FILES_PER_TASK = 256;
  private static final int TASKS_AT_ONCE = 32;

  private FileSamples() {}

  /** The same files, where each that is on a disk and has any bytes has its sample. */
  static List<InputFile> addTo(List<InputFile> files, Inputs inputs) throws IOException {
    InputFile[] sampled = files.toArray(InputFile[]::new);
    Parallel.each(
        IntStream.iterate(0, first -> first < sampled.length, first -> first + FILES_PER_TASK)
            .boxed()
            .toList(),
        TASKS_AT_ONCE,
        first -> {
          for (int i = first; i < Math.min(sampled.length, first + FILES_PER_TASK); i++) {
            sampled[i] = addTo(sampled[i], inputs);
          }
        });
    return List.of(sampled);
  }

  private static InputFile addTo(InputFile file, Inputs inputs) throws IOException {
    if (file.sample() != null || file.size() == 0 || Inputs.onStore(file.uri())) {
      return file;
    }
    CRC32C digest = new CRC32C();
    digest.update(inputs.read(file, 0, END_BYTES));
    if (file.size() > END_BYTES) {
      digest.update(inputs.read(file, file.size() - END_BYTES, END_BYTES));
    }
    return file.withSample(Long.toHexString(digest.getValue()));
  }
}
