package dev.firth.importer.input;

/**
 * One version of a file.
 *
 * @param uri an absolute path, or an {@code s3://} URI
 */
public record InputFile(String uri, long size, long modifiedMs) {
  public Range whole() {
    return new Range(this, 0, size);
  }
}
