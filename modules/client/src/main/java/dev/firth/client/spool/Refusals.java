package dev.firth.client.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The folder of the writes that the table will not take, and of bytes that were damaged. */
public record Refusals(Path folder) {
  private static final String UNREPORTED = "unreported";

  /** Returns the bytes taken, once they are on the disk. A repeat replaces the same files. */
  long add(Entry entry, FirthException reason) throws IOException {
    byte[] text = spell(reason);
    String suffix = entry.state() == Entry.State.INTACT ? ".write" : ".damaged";
    Folders.save(folder.resolve(entry.name() + ".txt"), text);
    Folders.save(folder.resolve(entry.name() + suffix), entry.data());
    return (long) text.length + entry.data().length;
  }

  public List<Path> writes() throws IOException {
    return Folders.numberedFiles(folder).stream()
        .filter(file -> file.toString().endsWith(".write"))
        .toList();
  }

  public String reason(Path write) throws IOException {
    return Files.readString(reasonFile(write));
  }

  void remove(Path write) throws IOException {
    Files.delete(write);
    Files.delete(reasonFile(write));
  }

  long size() throws IOException {
    return Folders.numberedFiles(folder).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /**
   * Keeps the first failure that no call has thrown yet, in case the program ends. Damage is kept
   * apart, under its segment's name and length, since a copy may mend it.
   */
  void saveUnreported(FirthException failure, @Nullable Entry damage) throws IOException {
    String name = UNREPORTED;
    if (damage != null) {
      long length = Math.max(damage.segment.confirmed, damage.end);
      name += "_" + Folders.stem(damage.segment.path) + "_" + length;
    }
    if (!Files.exists(folder.resolve(name))) {
      Folders.save(folder.resolve(name), spell(failure));
    }
  }

  void forgetMended(List<Segment> segments) throws IOException {
    for (Path file : Folders.files(folder, UNREPORTED + "_[^_]+_\\d+")) {
      String[] parts = file.getFileName().toString().split("_", 3);
      for (Segment segment : segments) {
        if (Folders.stem(segment.path).equals(parts[1])
            && segment.isSoundUpTo(Long.parseLong(parts[2]))) {
          Files.delete(file);
        }
      }
    }
  }

  @Nullable FirthException unreported() throws IOException {
    List<Path> files = unreportedFiles();
    if (files.isEmpty()) {
      return null;
    }
    String[] parts = new String(Files.readAllBytes(files.get(0)), UTF_8).split(": ", 2);
    return new FirthException(
        ErrorCode.parse(parts[0]),
        "In an earlier run, perhaps among others: " + parts[parts.length - 1]);
  }

  void forgetUnreported() throws IOException {
    for (Path file : unreportedFiles()) {
      Files.delete(file);
    }
  }

  private Path reasonFile(Path write) {
    return folder.resolve(Folders.stem(write) + ".txt");
  }

  private List<Path> unreportedFiles() throws IOException {
    return Folders.files(folder, UNREPORTED + ".*");
  }

  private static byte[] spell(FirthException failure) {
    return (failure.code().text() + ": " + failure.getMessage()).getBytes(UTF_8);
  }
}
