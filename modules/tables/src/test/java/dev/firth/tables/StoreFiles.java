package dev.firth.tables;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** Gives Iceberg's readers and writers the test's store. */
@SuppressWarnings("serial")
public final class StoreFiles implements FileIO {
  /** The store of the instances that Iceberg's catalog client makes by reflection. */
  static volatile SlowStore served;

  private final SlowStore store;

  public StoreFiles() {
    this(served);
  }

  StoreFiles(SlowStore store) {
    this.store = store;
  }

  @Override
  public InputFile newInputFile(String uri) {
    return new File(uri);
  }

  @Override
  public OutputFile newOutputFile(String uri) {
    return new File(uri);
  }

  @Override
  public void deleteFile(String uri) {
    store.memory.delete(List.of(key(uri))).join();
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }

  private String key(String uri) {
    return uri.replace(store.root(), "");
  }

  private final class File implements InputFile, OutputFile {
    private final String uri;

    File(String uri) {
      this.uri = uri;
    }

    @Override
    public String location() {
      return uri;
    }

    @Override
    public boolean exists() {
      return store.memory.get(key(uri)).join().isPresent();
    }

    @Override
    public long getLength() {
      return bytes().length;
    }

    @Override
    public SeekableInputStream newStream() {
      return new InMemoryInputFile(uri, bytes()).newStream();
    }

    @Override
    public InputFile toInputFile() {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public PositionOutputStream create() {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      return new PositionOutputStream() {
        @Override
        public long getPos() {
          return bytes.size();
        }

        @Override
        public void write(int b) {
          bytes.write(b);
        }

        @Override
        public void write(byte[] b, int offset, int length) {
          bytes.write(b, offset, length);
        }

        @Override
        public void close() {
          store.putNow(key(uri), bytes.toByteArray());
        }
      };
    }

    private byte[] bytes() {
      return store
          .memory
          .get(key(uri))
          .join()
          .orElseThrow(() -> new NotFoundException("%s is missing", uri))
          .bytes();
    }
  }
}
