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

  /** Keeps the first failure that no call has thrown yet, in case the program ends. */
  void saveUnreported(FirthException failure) throws IOException {
    if (!Files.exists(unreportedFile())) {
      Folders.save(unreportedFile(), spell(failure));
    }
  }

  @Nullable FirthException unreported() throws IOException {
    if (!Files.exists(unreportedFile())) {
      return null;
    }
    String[] parts = new String(Files.readAllBytes(unreportedFile()), UTF_8).split(": ", 2);
    return new FirthException(
        ErrorCode.parse(parts[0]),
        "In an earlier run, perhaps among others: " + parts[parts.length - 1]);
  }

  void forgetUnreported() throws IOException {
    Files.deleteIfExists(unreportedFile());
  }

  private Path reasonFile(Path write) {
    return folder.resolve(Folders.stem(write) + ".txt");
  }

  private Path unreportedFile() {
    return folder.resolve("unreported");
  }

  private static byte[] spell(FirthException failure) {
    return (failure.code().text() + ": " + failure.getMessage()).getBytes(UTF_8);
  }
}
