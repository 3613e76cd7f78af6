package dev.firth.imports;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The inputs of a plan or an amendment, as its request gives them. */
sealed interface GivenInputs {
  /** The whole JSON array. */
  record Inline(byte[] array) implements GivenInputs {
    static Inline of(JsonNode inputs) {
      if (!inputs.isArray() || inputs.isEmpty()) {
        throw notOneForEachPart();
      }
      return new Inline(Json.write(inputs));
    }
  }

  /** The names of pages that were stored before the request. */
  record Paged(List<String> names) implements GivenInputs {
    private static final Pattern NAME = Pattern.compile("[0-9a-f-]{36}");
  }

  /** From a request's {@code inputs} and {@code input_pages}. Null if it has neither. */
  static @Nullable GivenInputs parse(@Nullable JsonNode inputs, @Nullable JsonNode pages) {
    Inline inline = inputs == null || inputs.isNull() ? null : Inline.of(inputs);
    if (pages == null || pages.isNull()) {
      return inline;
    } else if (inline != null) {
      throw new FirthException(ErrorCode.INVALID, "Give 'inputs' or 'input_pages', not both");
    }
    List<String> names = pages.valueStream().map(JsonNode::asText).toList();
    if (!pages.isArray() || !names.stream().allMatch(Paged.NAME.asMatchPredicate())) {
      throw new FirthException(
          ErrorCode.INVALID, "'input_pages' must be an array of the names that input-pages gave");
    }
    return new Paged(names);
  }

  static FirthException notOneForEachPart() {
    return new FirthException(
        ErrorCode.INVALID, "'inputs' must be an array with one value for each part");
  }
}
