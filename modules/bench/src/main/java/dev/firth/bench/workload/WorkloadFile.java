package dev.firth.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads workloads strictly: a misspelt field would otherwise quietly run an easier test. */
public final class WorkloadFile {
  private WorkloadFile() {}

  /** Reads a file, or fails with a {@link FirthException} that names the field at fault. */
  public static Workload read(Path file) throws IOException {
    try {
      return parse(Files.readString(file), file.toString());
    } catch (NoSuchFileException e) {
      throw new FirthException(ErrorCode.NOT_FOUND, "There is no workload file " + file, e);
    }
  }

  /** The workload of {@code firth demo}, which the build copies from workloads/. */
  public static Workload demo() throws IOException {
    try (InputStream in = requireNonNull(WorkloadFile.class.getResourceAsStream("demo.json"))) {
      return parse(new String(in.readAllBytes(), UTF_8), "demo.json");
    }
  }

  /** Like {@link #read}; {@code source} names the text in errors. */
  public static Workload parse(String json, String source) {
    try {
      Workload workload =
          Json.MAPPER
              .readerFor(Workload.class)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
              .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
              .readValue(json);
      if (workload == null) {
        throw new FirthException(ErrorCode.INVALID, source + ": a workload is a JSON object");
      }
      return workload;
    } catch (JsonProcessingException e) {
      throw new FirthException(ErrorCode.INVALID, source + ": " + place(e) + problem(e), e);
    }
  }

  private static String place(JsonProcessingException e) {
    if (!(e instanceof JsonMappingException mapping) || mapping.getPath().isEmpty()) {
      return e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
    }
    StringBuilder path = new StringBuilder();
    for (JsonMappingException.Reference step : mapping.getPath()) {
      path.append(
          step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName());
    }
    return path.substring(1) + ": ";
  }

  private static String problem(JsonProcessingException e) {
    if (e instanceof UnrecognizedPropertyException unknown) {
      return "no such field; there are "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    return e.getCause() instanceof IllegalArgumentException broken
        ? String.valueOf(broken.getMessage())
        : e.getOriginalMessage();
  }
}
