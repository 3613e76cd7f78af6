package dev.firth.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Json;
import dev.firth.tables.Conditions;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Type.TypeID;
import org.jspecify.annotations.Nullable;

/** Tells whether what was rescued of a row may meet a condition that its columns do not. */
final class RescuedText {
  /** Values of these types, in these characters, are spelled alike in every format of text. */
  private static final Set<TypeID> SPELLED = Set.of(TypeID.STRING, TypeID.INTEGER, TypeID.LONG);

  private static final Pattern UNESCAPED = Pattern.compile("[\\w .:@-]+");
  private static final Pattern BINARY = Pattern.compile("[\\p{Cntrl}&&\\S]|\\uFFFD");

  private final List<Pattern> values;
  private final List<Field> fields;

  /** How a term's field looks among rescued ones, under any name that its column has had. */
  private record Field(List<Pattern> keys, List<Pattern> values) {
    boolean isIn(String json) {
      String lower = json.toLowerCase(Locale.ROOT);
      return keys.stream().anyMatch(key -> key.matcher(lower).find()) && hasAll(json, values);
    }
  }

  RescuedText(Schema columns, Collection<Schema> schemas, List<Conditions.Term> terms) {
    values = spellings(columns, terms);
    fields =
        terms.stream()
            .filter(term -> term.operation() != Expression.Operation.IS_NULL)
            .map(term -> new Field(keys(schemas, term), spellings(columns, List.of(term))))
            .toList();
  }

  /** Without the opening quote, since a key is a whole path. Nested ones keep their spacing. */
  static List<Pattern> keys(Collection<Schema> schemas, Conditions.Term term) {
    return schemas.stream()
        .map(schema -> schema.findField(term.fieldId()))
        .filter(Objects::nonNull)
        .map(field -> new String(Json.write(field.name()), UTF_8).substring(1))
        .map(key -> key.toLowerCase(Locale.ROOT))
        .distinct()
        .map(key -> Pattern.compile(Pattern.quote(key) + "\\s*:"))
        .toList();
  }

  private static List<Pattern> spellings(Schema columns, List<Conditions.Term> terms) {
    return terms.stream()
        .filter(term -> term.operation() == Expression.Operation.EQ)
        .filter(term -> SPELLED.contains(columns.findType(term.fieldId()).typeId()))
        .map(Conditions.Term::value)
        .filter(UNESCAPED.asMatchPredicate())
        .map(RescuedText::whole)
        .toList();
  }

  /** Finds a value, but not within a longer number. */
  static Pattern whole(String value) {
    return Pattern.compile("(?<!\\d)" + Pattern.quote(value) + "(?!\\d)");
  }

  static String decode(Object original) {
    return (original instanceof ByteBuffer bytes ? UTF_8.decode(bytes.duplicate()) : original)
        .toString();
  }

  static boolean isBinary(String text) {
    return BINARY.matcher(text).find();
  }

  /** False for a row that was not rescued, or whose text lacks a value that the condition names. */
  boolean mayMatch(@Nullable Object original) {
    if (original == null) {
      return false;
    }
    String text = decode(original);
    return isBinary(text) || hasAll(text, values);
  }

  /** Whether a row's unknown fields have a value for a column that the table got later. */
  boolean mayHaveField(@Nullable Object rescued) {
    return rescued != null && fields.stream().anyMatch(field -> field.isIn(rescued.toString()));
  }

  static boolean hasAll(CharSequence text, List<Pattern> values) {
    return values.stream().allMatch(one -> one.matcher(text).find());
  }

  /** Whether a rescue stores this in the place of a value that it could not read. */
  static boolean isPlaceholder(@Nullable Object value) {
    return switch (value) {
      case null -> true;
      case Number number -> number.doubleValue() == 0;
      case Boolean flag -> !flag;
      case UUID uuid -> uuid.equals(new UUID(0, 0));
      case ByteBuffer bytes -> bytes.equals(ByteBuffer.allocate(bytes.remaining()));
      default -> value.toString().isEmpty();
    };
  }
}
