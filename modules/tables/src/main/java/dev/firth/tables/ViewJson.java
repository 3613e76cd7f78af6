package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.firth.runtime.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;

/**
 * Iceberg's metadata of a view, as the JSON object that its head has. It stays text, since a tree
 * of a wide view's columns takes ten times the memory.
 */
@JsonDeserialize(using = ViewJson.Copier.class)
public final class ViewJson {
  private final byte[] utf8;

  public ViewJson(String json) {
    this(json.getBytes(UTF_8));
  }

  private ViewJson(byte[] utf8) {
    this.utf8 = utf8;
  }

  /** The bytes themselves, which must not be changed. */
  public byte[] bytes() {
    return utf8;
  }

  @JsonValue
  @JsonRawValue
  @Override
  public String toString() {
    return new String(utf8, UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ViewJson view && Arrays.equals(utf8, view.utf8);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(utf8);
  }

  static final class Copier extends JsonDeserializer<ViewJson> {
    @Override
    public ViewJson deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      if (!parser.isExpectedStartObjectToken()) {
        return (ViewJson) context.handleUnexpectedToken(ViewJson.class, parser);
      }
      ByteArrayOutputStream text = new ByteArrayOutputStream();
      try (JsonGenerator copy = Json.MAPPER.createGenerator(text)) {
        copy.copyCurrentStructure(parser);
      }
      return new ViewJson(text.toByteArray());
    }
  }
}
