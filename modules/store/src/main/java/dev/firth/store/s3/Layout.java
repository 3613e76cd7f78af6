package dev.firth.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Which process of a stand-in store holds each key.
 *
 * <p>A key is placed by a hash of its whole name. The exception is a key in a folder that matches
 * {@code together}: only the outermost such folder is hashed, so that one process can list it.
 *
 * @param together matches a folder's whole path, with its last slash. If a group named {@code by}
 *     takes part, only that is hashed, so that several folders can share a process.
 */
public record Layout(List<URI> endpoints, Pattern together) {
  /** The response header by which a store of several processes offers its layout. */
  public static final String HEADER = "x-firth-layout";

  public static final String PATH = "/_firth/layout";

  /** The index of the process that holds a key. Keys do not include the bucket. */
  public int holder(String key) {
    return endpoints.size() == 1 ? 0 : place(folder(key).orElse(key));
  }

  /** The index of the process that holds every key with this prefix, if one does. */
  public Optional<Integer> holderOfAll(String prefix) {
    return endpoints.size() == 1 ? Optional.of(0) : folder(prefix).map(this::place);
  }

  private Optional<String> folder(String key) {
    Matcher match = together.matcher(key);
    for (int slash = key.indexOf('/'); slash >= 0; slash = key.indexOf('/', slash + 1)) {
      if (match.region(0, slash + 1).matches()) {
        String part = match.namedGroups().containsKey("by") ? match.group("by") : null;
        return Optional.of(part == null ? match.group() : part);
      }
    }
    return Optional.empty();
  }

  /** A CRC alone is linear, and spreads numbered keys unevenly, so its bits are mixed. */
  private int place(String name) {
    CRC32C crc = new CRC32C();
    crc.update(name.getBytes(UTF_8));
    long mixed = (crc.getValue() * 0x9E3779B97F4A7C15L) >>> 32;
    return (int) ((mixed * endpoints.size()) >>> 32);
  }
}
