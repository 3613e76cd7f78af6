package dev.firth.erasure;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.Conditions;
import dev.firth.tables.iceberg.Definition;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a bad row's original may meet a condition on one column, though the value that is
 * stored does not. A torn line may have another row joined to it. And a key that cannot be read is
 * taken from the write's ID, which may be a gateway's.
 *
 * @param names how the column's field starts in JSON, in lower case
 * @param values what the condition's {@code =} asks of it, in lower case
 * @param isText whether those values show in a binary original
 */
record RescuedColumn(List<Pattern> names, List<Pattern> values, boolean isKey, boolean isText) {
  static RescuedColumn of(Definition table, Types.NestedField column, List<Conditions.Term> terms) {
    List<Conditions.Term> own =
        terms.stream().filter(t -> t.fieldId() == column.fieldId()).toList();
    List<Pattern> values =
        own.stream()
            .filter(term -> term.operation() == Expression.Operation.EQ)
            .map(term -> RescuedText.whole(lower(term.value())))
            .toList();
    String key = table.properties().get(StreamLayout.KEY_PROPERTY);
    return new RescuedColumn(
        RescuedText.keys(table.schemas().values(), own.getFirst()).stream()
            .map(name -> Pattern.compile("\"" + name))
            .toList(),
        values,
        key != null && key.equals(table.schema().findColumnName(column.fieldId())),
        column.type() instanceof Types.StringType && !values.isEmpty());
  }

  boolean mayHide(@Nullable Object original, @Nullable Object stored) {
    if (original == null) {
      return false;
    }
    String text = lower(RescuedText.decode(original));
    long fields = names.stream().flatMap(name -> name.matcher(text).results()).count();
    return (isText || !RescuedText.isBinary(text))
        && RescuedText.hasAll(text, values)
        && (fields > 1 || (isKey && !hasField(text, stored)));
  }

  private boolean hasField(String text, @Nullable Object value) {
    String spelled = "\\s*\"?" + Pattern.quote(lower(String.valueOf(value))) + "[\",}\\s]";
    return names.stream().anyMatch(name -> Pattern.compile(name + spelled).matcher(text).find());
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
