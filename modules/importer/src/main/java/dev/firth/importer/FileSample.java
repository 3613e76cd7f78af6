package dev.firth.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a file the aliases by which a table knows it under another path.
 *
 * @param bytes a digest of its first and last 4 KB, or null if it is empty
 */
record FileSample(InputFile file, @Nullable String bytes) {
  private static final int END_BYTES = 4096;
  private static final int READERS = 64;

  static List<FileSample> of(List<InputFile> files, Inputs inputs) throws IOException {
    FileSample[] samples = new FileSample[files.size()];
    Parallel.each(
        IntStream.range(0, Math.min(READERS, samples.length)).boxed().toList(),
        READERS,
        first -> {
          for (int i = first; i < samples.length; i += READERS) {
            samples[i] = new FileSample(files.get(i), bytesOf(files.get(i), inputs));
          }
        });
    return List.of(samples);
  }

  /** The files for a plan that lets copies pass. */
  static List<InputFile> addTo(List<InputFile> files, Inputs inputs) throws IOException {
    return of(files, inputs).stream().map(one -> one.knownBy(one.moved(false))).toList();
  }

  /**
   * The alias that it shares only with itself after a move, if it has one. That takes its time,
   * which a move on a store does not keep.
   *
   * @param sameFolders whether it holds only under folders that give columns the same values
   */
  List<String> moved(boolean sameFolders) {
    return Inputs.onStore(file.uri()) ? List.of() : alias("at " + file.modifiedMs(), sameFolders);
  }

  /** As {@link #moved}, for the alias that it shares with its copies. */
  List<String> copied(boolean sameFolders) {
    return alias("", sameFolders);
  }

  /** The file for a plan, whose commit is refused if the table has had one of these aliases. */
  InputFile knownBy(List<String> own) {
    return file.withAliases(
        own,
        Stream.of(moved(true), moved(false), copied(true), copied(false))
            .flatMap(List::stream)
            .distinct()
            .filter(alias -> !own.contains(alias))
            .toList());
  }

  private List<String> alias(String time, boolean sameFolders) {
    if (bytes == null) {
      return List.of();
    }
    String folders =
        Inputs.COLUMN_FOLDER
            .matcher(sameFolders ? file.uri() : "")
            .results()
            .map(MatchResult::group)
            .collect(Collectors.joining());
    return List.of(digest((file.size() + " " + bytes + " " + time + folders).getBytes(UTF_8)));
  }

  private static @Nullable String bytesOf(InputFile file, Inputs inputs) throws IOException {
    if (file.size() == 0) {
      return null;
    }
    String start = digest(inputs.read(file, 0, END_BYTES));
    return file.size() <= END_BYTES
        ? start
        : start + digest(inputs.read(file, file.size() - END_BYTES, END_BYTES));
  }

  /** It is short, since a plan may have millions. */
  private static String digest(byte[] content) {
    UUID hash = UUID.nameUUIDFromBytes(content);
    ByteBuffer bits = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    bits.putLong(hash.getMostSignificantBits()).putInt((int) hash.getLeastSignificantBits());
    return Base64.getUrlEncoder().encodeToString(bits.array());
  }
}
