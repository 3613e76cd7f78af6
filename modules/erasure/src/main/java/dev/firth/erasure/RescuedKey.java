package dev.firth.erasure;

import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.tables.Conditions;
import dev.firth.tables.iceberg.Definition;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a bad row may have been sent with a key that a condition names, though it is stored
 * under another. A key that cannot be read is taken from the write's ID, which may be a gateway's.
 *
 * @param badRows the column of their originals
 * @param names how the key's field starts in JSON, in lower case
 * @param values what the condition's {@code =} asks of the key, in lower case
 * @param isText whether the key's values show in a binary original
 */
record RescuedKey(
    int fieldId,
    Types.NestedField badRows,
    List<Pattern> names,
    List<Pattern> values,
    boolean isText) {

  static @Nullable RescuedKey of(Definition table, List<Conditions.Term> terms) {
    String name = table.properties().get(StreamLayout.KEY_PROPERTY);
    if (name == null
        || !(table.schema().findField(WriteRules.BAD_ROW_COLUMN)
            instanceof Types.NestedField badRows)) {
      return null;
    }
    Types.NestedField key = table.schema().asStruct().field(name);
    List<Conditions.Term> own = terms.stream().filter(t -> t.fieldId() == key.fieldId()).toList();
    if (own.isEmpty()) {
      return null;
    }
    List<Pattern> values =
        own.stream()
            .filter(term -> term.operation() == Expression.Operation.EQ)
            .map(term -> RescuedText.whole(lower(term.value())))
            .toList();
    return new RescuedKey(
        key.fieldId(),
        badRows,
        RescuedText.keys(table.schemas().values(), own.getFirst()),
        values,
        key.type() instanceof Types.StringType && !values.isEmpty());
  }

  /** The stored key counts as the row's own if the original has it, and no other, as its field. */
  boolean mayHide(@Nullable Object original, @Nullable Object stored) {
    if (original == null) {
      return false;
    }
    String text = lower(RescuedText.decode(original));
    String value = "\\s*\"?" + Pattern.quote(lower(String.valueOf(stored))) + "[\",}\\s]";
    return (isText || !RescuedText.isBinary(text))
        && RescuedText.hasAll(text, values)
        && (!hasField(text, value) || hasField(text, "(?!" + value + ")"));
  }

  private boolean hasField(String text, String value) {
    return names.stream()
        .anyMatch(name -> Pattern.compile("\"" + name + value).matcher(text).find());
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
