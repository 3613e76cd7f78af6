package dev.firth.imports.loaded;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.firth.runtime.Json;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A file that an import reads, as its plan names it.
 *
 * @param version tells its contents apart from others under the name; empty if it is not known
 * @param aliases further names, such as digests. A table that has had one has had the file.
 * @param sharedAliases further names that a table remembers, but that a new file may also have
 */
public record SourceFile(
    String name, String version, List<String> aliases, List<String> sharedAliases) {
  private static final Pattern LOCATION = Pattern.compile("/.+|[a-z][a-z0-9]*://.+");
  private static final Pattern HADOOP_S3 = Pattern.compile("^s3[an]://");

  /** Hadoop's {@code s3a} and {@code s3n} name the same objects as {@code s3}. */
  public SourceFile {
    name = HADOOP_S3.matcher(name).replaceFirst("s3://");
  }

  public SourceFile(String name, String version) {
    this(name, version, List.of(), List.of());
  }

  /** An alias as it is remembered. No file has such a name. */
  public static SourceFile alias(String alias) {
    return new SourceFile(FileHash.isPseudonym(alias) ? alias : "*= " + alias, "");
  }

  /** The same file to a table's record, under names that tell nothing. */
  public SourceFile hashed() {
    return new SourceFile(
        FileHash.pseudonym(name), version, hashAliases(aliases), hashAliases(sharedAliases));
  }

  private static List<String> hashAliases(List<String> aliases) {
    return aliases.stream().map(one -> FileHash.pseudonym(alias(one).name())).toList();
  }

  /** The files that a plan's array of inputs names, each once. It parses one part's at a time. */
  public static List<SourceFile> inInputs(byte[] array) throws IOException {
    Map<String, SourceFile> files = new LinkedHashMap<>();
    try (MappingIterator<JsonNode> inputs = values(array)) {
      while (inputs.hasNextValue()) {
        JsonNode input = requireNonNullElse(inputs.nextValue(), NullNode.instance);
        Stream.concat(texts(input), input.findParents("uri").stream())
            .flatMap(value -> of(value).stream())
            .forEach(file -> files.putIfAbsent(file.name(), file));
      }
    }
    return List.copyOf(files.values());
  }

  /** The first text in a plan's array of inputs that names no file, such as a relative path. */
  public static Optional<JsonNode> firstOtherText(byte[] array) throws IOException {
    Optional<JsonNode> other = Optional.empty();
    try (MappingIterator<JsonNode> inputs = values(array)) {
      while (other.isEmpty() && inputs.hasNextValue()) {
        JsonNode input = requireNonNullElse(inputs.nextValue(), NullNode.instance);
        other = texts(input).filter(text -> of(text).isEmpty()).findFirst();
      }
    }
    return other;
  }

  private static MappingIterator<JsonNode> values(byte[] array) throws IOException {
    return Json.MAPPER
        .readerFor(JsonNode.class)
        .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .readValues(array);
  }

  private static Stream<JsonNode> texts(JsonNode input) {
    return (input.isArray() ? input.valueStream() : Stream.of(input)).filter(JsonNode::isTextual);
  }

  /** The file that a URI, an absolute path or an object with a {@code uri} names. */
  public static Optional<SourceFile> of(JsonNode value) {
    if (value.isTextual()) {
      return Optional.of(new SourceFile(value.asText(), ""))
          .filter(file -> LOCATION.matcher(file.name()).matches());
    }
    String name = value.path(value.hasNonNull("resolved") ? "resolved" : "uri").textValue();
    return Optional.ofNullable(name)
        .map(
            found ->
                new SourceFile(
                    found,
                    version(value),
                    aliases(value.path("aliases")),
                    aliases(value.path("shared_aliases"))));
  }

  private static List<String> aliases(JsonNode array) {
    return texts(array).map(JsonNode::asText).toList();
  }

  /** An object that is uploaded again with the same bytes has a new time, but the same ETag. */
  private static String version(JsonNode file) {
    if (file.hasNonNull("etag")) {
      return file.get("etag").asText().replace("\"", "");
    }
    return Stream.of("size", "modified_ms")
        .filter(file::hasNonNull)
        .map(field -> file.get(field).asText())
        .collect(Collectors.joining("/"));
  }
}
