package dev.firth.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** A place that all of a run's processes can reach. A message appears whole or not at all. */
public interface Mailbox {
  void put(String name, byte[] message) throws IOException;

  Optional<byte[]> get(String name) throws IOException;

  /** For processes on one machine. */
  record Folder(Path dir) implements Mailbox {
    @Override
    public void put(String name, byte[] message) throws IOException {
      Path draft = Files.createTempFile(dir, name, ".draft");
      Files.move(Files.write(draft, message), dir.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public Optional<byte[]> get(String name) throws IOException {
      Path file = dir.resolve(name);
      return Files.exists(file) ? Optional.of(Files.readAllBytes(file)) : Optional.empty();
    }
  }

  /** For processes on many machines: a prefix on the object store. */
  record Prefix(FileIO io, String uri) implements Mailbox {
    @Override
    public void put(String name, byte[] message) throws IOException {
      try (PositionOutputStream out = io.newOutputFile(uri + "/" + name).createOrOverwrite()) {
        out.write(message);
      }
    }

    @Override
    public Optional<byte[]> get(String name) throws IOException {
      InputFile file = io.newInputFile(uri + "/" + name);
      if (!file.exists()) {
        return Optional.empty();
      }
      try (SeekableInputStream in = file.newStream()) {
        return Optional.of(in.readAllBytes());
      }
    }
  }
}
