package dev.firth.standin.disk;

import java.util.List;
import java.util.Map;

/** What the index holds under a name: bytes, in the order of their files, and a description. */
public record Entry(
    List<BodyFile> files, String etag, long modifiedMs, Map<String, String> headers) {
  public long size() {
    long size = 0;
    for (BodyFile file : files) {
      size += file.size();
    }
    return size;
  }

  public void release() {
    files.forEach(BodyFile::release);
  }

  boolean tryRetain() {
    for (int i = 0; i < files.size(); i++) {
      if (!files.get(i).tryRetain()) {
        files.subList(0, i).forEach(BodyFile::release);
        return false;
      }
    }
    return true;
  }
}
