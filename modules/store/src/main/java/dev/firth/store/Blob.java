package dev.firth.store;

/** Bytes read from an object, with the object's ETag and whole size. */
public record Blob(byte[] bytes, String etag, long objectSize) {
  public boolean isWhole() {
    return bytes.length == objectSize;
  }
}
