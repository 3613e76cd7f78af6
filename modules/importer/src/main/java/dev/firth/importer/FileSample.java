package dev.firth.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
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
 * @param inode its inode and when that was made, or null if it is empty or they are not known
 * @param lengths the aliases by which it is found at the start of a longer file
 */
record FileSample(
    InputFile file, @Nullable String bytes, @Nullable String inode, List<String> lengths) {
  private static final int READERS = 64;

  static List<FileSample> of(List<InputFile> files, Inputs inputs) throws IOException {
    FileSample[] samples = new FileSample[files.size()];
    Parallel.each(
        IntStream.range(0, Math.min(READERS, samples.length)).boxed().toList(),
        READERS,
        first -> {
          for (int i = first; i < samples.length; i += READERS) {
            samples[i] = of(files.get(i), inputs);
          }
        });
    return List.of(samples);
  }

  private static FileSample of(InputFile file, Inputs inputs) throws IOException {
    if (file.size() == 0) {
      return new FileSample(file, null, null, List.of());
    }
    Prefixes prefixes = new Prefixes(file, inputs);
    return new FileSample(file, prefixes.sample(file.size()), inodeOf(file), prefixes.remembered());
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
    return Inputs.onStore(file.uri())
        ? List.of()
        : alias(content("at " + file.modifiedMs()), sameFolders);
  }

  /** As {@link #moved}, for the alias that it shares with its copies. */
  List<String> copied(boolean sameFolders) {
    return alias(content(""), sameFolders);
  }

  /**
   * The aliases of a loaded file whose rows it may repeat: as a copy, or as that file grown and
   * moved.
   */
  List<String> origins() {
    return Stream.concat(copied(true).stream(), alias(inode, true).stream()).toList();
  }

  /** The file for a plan, whose commit is refused if the table has had one of these aliases. */
  InputFile knownBy(List<String> own) {
    return file.withAliases(
        own,
        Stream.of(moved(true), moved(false), origins(), copied(false), lengths)
            .flatMap(List::stream)
            .distinct()
            .filter(alias -> !own.contains(alias))
            .toList());
  }

  private @Nullable String content(String time) {
    return bytes == null ? null : file.size() + " " + bytes + " " + time;
  }

  private List<String> alias(@Nullable String identity, boolean sameFolders) {
    return identity == null ? List.of() : List.of(alias(file, identity, sameFolders));
  }

  static String alias(InputFile file, String identity, boolean sameFolders) {
    String folders =
        Inputs.COLUMN_FOLDER
            .matcher(sameFolders ? file.uri() : "")
            .results()
            .map(MatchResult::group)
            .collect(Collectors.joining());
    return digest((identity + folders).getBytes(UTF_8));
  }

  /**
   * Inodes are used again, so one counts only with its time. Where a file system keeps none, Java
   * gives that of the last change.
   */
  private static @Nullable String inodeOf(InputFile file) throws IOException {
    if (file.size() == 0 || Inputs.onStore(file.uri())) {
      return null;
    }
    BasicFileAttributes found =
        Files.readAttributes(Path.of(file.uri()), BasicFileAttributes.class);
    return found.fileKey() == null || found.creationTime().toMillis() <= 0
        ? null
        : found.fileKey() + " made " + found.creationTime();
  }

  /** It is short, since a plan may have millions. */
  static String digest(byte[] content) {
    UUID hash = UUID.nameUUIDFromBytes(content);
    ByteBuffer bits = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    bits.putLong(hash.getMostSignificantBits()).putInt((int) hash.getLeastSignificantBits());
    return Base64.getUrlEncoder().encodeToString(bits.array());
  }
}
