package dev.firth.standin.disk;

import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the index holds under a name: bytes, in the order of their files, and a description. */
public record Entry(
    List<BodyFile> files, String etag, long modifiedMs, Map<String, String> headers) {
  /** The header that gives an object so many zeros before its body, which take no room. */
  public static final String HOLLOW = "x-firth-hollow-bytes";

  /** The header with the bytes between the zeros and the files, in Base64. */
  private static final String INLINE = "x-firth-inline";

  public static long hollowBytes(Map<String, String> headers) {
    return Long.parseLong(headers.getOrDefault(HOLLOW, "0"));
  }

  /** The headers, for an object that starts with so many zeros and has no inline bytes. */
  public static Map<String, String> withHollowBytes(Map<String, String> headers, long bytes) {
    Map<String, String> changed = new HashMap<>(headers);
    changed.remove(INLINE);
    changed.compute(HOLLOW, (_, _) -> bytes == 0 ? null : Long.toString(bytes));
    return Map.copyOf(changed);
  }

  /** The headers, with inline bytes. Equal ones share their memory. */
  public static Map<String, String> withInline(Map<String, String> headers, byte[] bytes) {
    Map<String, String> changed = new HashMap<>(headers);
    if (bytes.length > 0) {
      changed.put(INLINE, Base64.getEncoder().encodeToString(bytes).intern());
    }
    return Map.copyOf(changed);
  }

  public byte[] inline() {
    return Base64.getDecoder().decode(headers.getOrDefault(INLINE, ""));
  }

  public long hollowBytes() {
    return hollowBytes(headers);
  }

  public long size() {
    long size = hollowBytes() + inline().length;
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
