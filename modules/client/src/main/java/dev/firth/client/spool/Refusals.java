package dev.firth.client.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** The folder of the writes that the table will not take, and of bytes that were damaged. */
public record Refusals(Path folder) {
  /** Returns the bytes taken, once they are on the disk. A repeat replaces the same files. */
  long add(Entry entry, String reason) throws IOException {
    byte[] text = reason.getBytes(UTF_8);
    Folders.create(folder);
    save(entry.name() + ".txt", text);
    save(
        entry.name() + (entry.state() == Entry.State.INTACT ? ".write" : ".damaged"), entry.data());
    Folders.sync(folder);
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

  private Path reasonFile(Path write) {
    return folder.resolve(Folders.stem(write) + ".txt");
  }

  private void save(String name, byte[] data) throws IOException {
    Path unfinished = folder.resolve("unfinished");
    try (FileOutputStream out = new FileOutputStream(unfinished.toFile())) {
      out.write(data);
      out.getFD().sync();
    }
    Files.move(unfinished, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
