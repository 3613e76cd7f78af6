package dev.firth.server.auth;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is parsed from files, and parsed again when they change. Files that cannot be used
 * leave the last value in force. Safe for any thread.
 */
public final class ReloadedFiles<T> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadedFiles.class);

  /** Something that reads from the disk. */
  public interface Source<T> {
    T read() throws IOException;
  }

  private final String what;
  private final Source<List<Path>> files;
  private final Source<T> parser;
  private Map<Path, ByteBuffer> contents;
  private volatile T value;
  private volatile @Nullable String problem;

  public ReloadedFiles(String what, Source<List<Path>> files, Source<T> parser) throws IOException {
    this.what = what;
    this.files = files;
    this.parser = parser;
    contents = contentsOf(files.read());
    value = parser.read();
  }

  public T get() {
    return value;
  }

  /** Whether the files, as they were last read, could not be used. */
  public boolean isFailing() {
    return problem != null;
  }

  /** Blocks on the disk. */
  public synchronized void reload() {
    try {
      // Read before parsing, so that a change during the parse is noticed next time.
      Map<Path, ByteBuffer> now = contentsOf(files.read());
      if (!now.equals(contents)) {
        value = parser.read();
        contents = now;
        LOG.info("Reloaded {}", what);
      }
      problem = null;
    } catch (IOException | RuntimeException e) {
      if (!e.toString().equals(problem)) {
        problem = e.toString();
        LOG.warn("Cannot reload {}, so the previous files stay in force: {}", what, problem);
      }
    }
  }

  private static Map<Path, ByteBuffer> contentsOf(List<Path> paths) throws IOException {
    Map<Path, ByteBuffer> all = new HashMap<>();
    for (Path path : paths) {
      all.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
    }
    return all;
  }
}
