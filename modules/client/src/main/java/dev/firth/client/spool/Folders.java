package dev.firth.client.spool;

import static java.util.Objects.requireNonNull;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** A spool's folders, whose files' names begin with a number that gives their order. */
final class Folders {
  private static final int DIGITS = 12;

  private Folders() {}

  static void create(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      create(parent);
      Files.createDirectories(folder);
      sync(parent);
    }
  }

  static void sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }

  /** Makes or replaces the file in one step, and returns once it is on the disk. */
  static void save(Path file, byte[] data) throws IOException {
    Path folder = requireNonNull(file.getParent());
    create(folder);
    Path unfinished = folder.resolve("unfinished");
    try {
      try (FileOutputStream out = new FileOutputStream(unfinished.toFile())) {
        out.write(data);
        out.getFD().sync();
      }
      Files.move(unfinished, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(unfinished);
    }
    sync(folder);
  }

  static List<Path> numberedFiles(Path folder) throws IOException {
    return files(folder, "\\d{" + DIGITS + "}-.*\\..*");
  }

  static List<Path> files(Path folder, String namePattern) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.getFileName().toString().matches(namePattern))
          .sorted()
          .toList();
    }
  }

  static long lastNumber(Path folder) throws IOException {
    return numberedFiles(folder).stream()
        .mapToLong(file -> Long.parseLong(stem(file).substring(0, DIGITS)))
        .max()
        .orElse(0);
  }

  static String stem(Path file) {
    String name = file.getFileName().toString();
    return name.substring(0, name.lastIndexOf('.'));
  }
}
