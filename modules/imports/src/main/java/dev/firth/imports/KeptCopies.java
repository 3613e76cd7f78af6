package dev.firth.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/**
 * Names the copies of an attempt's files, and knows those that have been made.
 *
 * <p>A file is copied only once it has passed its checks, and workers cannot write where copies
 * are. So a copy is the record of the check: its name has a digest of the file's version and of all
 * that it was checked against. Any node can then go on where another has stopped. A name takes no
 * text from the worker's, which could make it match a worker's grant.
 */
final class KeptCopies {
  private static final Pattern NAME = Pattern.compile("([0-9a-f]{32})-[0-9a-f]{16}\\.parquet");

  private final String prefix;
  private final Function<String, Map<String, ?>> statedPartitions;
  private final String checks;
  private final Map<String, String> byDigest = new HashMap<>();

  /** The {@code listed} objects are those under the prefix. */
  KeptCopies(String prefix, Report report, PartitionSpec spec, List<Listed> listed) {
    this(
        prefix,
        report::partition,
        SchemaParser.toJson(spec.schema())
            + PartitionSpecParser.toJson(spec)
            + report.checksPages(),
        listed);
  }

  /** For copies of copies, which need no further check. */
  static KeptCopies renewing(String prefix, List<Listed> listed) {
    return new KeptCopies(prefix, _ -> Map.of(), "", listed);
  }

  private KeptCopies(
      String prefix,
      Function<String, Map<String, ?>> statedPartitions,
      String rules,
      List<Listed> listed) {
    this.prefix = prefix;
    this.statedPartitions = statedPartitions;
    this.checks = sha256(rules.getBytes(UTF_8));
    for (Listed object : listed) {
      Matcher name = NAME.matcher(object.key().substring(prefix.length()));
      if (name.matches()) {
        byDigest.putIfAbsent(name.group(1), object.key());
      }
    }
  }

  /** The key of the copy of this version of a file, if one has been made. */
  Optional<String> find(String uri, String etag) {
    return byDigest.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(byDigest.get(digest(uri, etag)));
  }

  /** Each try has a nonce of its own, so one that lands late replaces nothing. */
  String newKey(Copier.Source file, String nonce) {
    String digest = digest(file.uri(), file.etag());
    return prefix + digest + "-" + nonce + ".parquet";
  }

  private String digest(String uri, String etag) {
    List<Object> all = List.of(checks, uri, etag, new TreeMap<>(statedPartitions.apply(uri)));
    return sha256(Json.write(all));
  }

  /** The first 128 bits. */
  private static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
