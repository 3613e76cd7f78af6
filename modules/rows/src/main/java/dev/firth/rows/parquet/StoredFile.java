package dev.firth.rows.parquet;

import dev.firth.rows.format.Field;
import dev.firth.rows.format.RowBytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;

/** A Parquet file that Firth wrote, read back whole. */
public final class StoredFile {
  private static final int TRAILER_BYTES = 8;

  final byte[] bytes;
  final FileMetaData footer;

  /** Throws {@link IllegalArgumentException} for a file of any other writer or version. */
  public StoredFile(byte[] bytes) {
    this.bytes = bytes;
    this.footer = footer(bytes);
    if (!ParquetFile.CREATED_BY.equals(footer.getCreated_by())) {
      throw new IllegalArgumentException("The file was written by " + footer.getCreated_by());
    }
  }

  /** Whether this is a file of such rows. */
  public boolean holds(Field row) {
    return footer.getSchema().equals(footer(Footer.write(row, List.of())).getSchema());
  }

  public boolean hasSchemaOf(StoredFile other) {
    return footer.getSchema().equals(other.footer.getSchema());
  }

  public long rows() {
    return footer.getNum_rows();
  }

  /** How much memory its columns take once decoded. */
  public long plainBytes() {
    return footer.getKey_value_metadata().stream()
        .filter(entry -> entry.getKey().equals(Footer.PLAIN_BYTES))
        .mapToLong(entry -> Long.parseLong(entry.getValue()))
        .sum();
  }

  private static FileMetaData footer(byte[] file) {
    int end = file.length - TRAILER_BYTES;
    int length = end < 0 ? -1 : RowBytes.littleEndian(ByteBuffer.wrap(file)).getInt(end);
    if (length < 0 || length > end) {
      throw new IllegalArgumentException("The file has no Parquet footer");
    }
    try {
      return Util.readFileMetaData(new ArrayInput(file, end - length, length));
    } catch (IOException malformed) {
      throw new IllegalArgumentException("The file's footer is malformed", malformed);
    }
  }
}
