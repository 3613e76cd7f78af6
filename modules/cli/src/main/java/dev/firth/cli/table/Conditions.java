package dev.firth.cli.table;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Comparisons of a column with a value, such as {@code speed>=1.5}. */
public final class Conditions {
  private static final Pattern COMPARISON =
      Pattern.compile("\\s*(.+?)\\s*(!=|<=|>=|=|<|>)\\s*('?)(.*?)\\3\\s*", Pattern.DOTALL);

  private Conditions() {}

  /** True of a row of which every condition is. */
  public static Expression parse(Schema schema, List<String> conditions) {
    return conditions.stream()
        .map(condition -> parse(schema, condition))
        .reduce(Expressions.alwaysTrue(), Expressions::and);
  }

  /** The column, or a failure that lists those that there are. */
  public static Types.NestedField column(Schema schema, String name) {
    Types.NestedField field = schema.findField(name);
    if (field == null) {
      throw new IllegalArgumentException(
          "There is no column '%s' among %s"
              .formatted(name, schema.columns().stream().map(Types.NestedField::name).toList()));
    }
    return field;
  }

  private static Expression parse(Schema schema, String condition) {
    Matcher parts = COMPARISON.matcher(condition);
    if (!parts.matches()) {
      throw new IllegalArgumentException("A condition is like speed>=1.5, not '" + condition + "'");
    }
    String name = parts.group(1);
    Expression.Operation operation =
        switch (parts.group(2)) {
          case "=" -> Expression.Operation.EQ;
          case "!=" -> Expression.Operation.NOT_EQ;
          case "<" -> Expression.Operation.LT;
          case "<=" -> Expression.Operation.LT_EQ;
          case ">" -> Expression.Operation.GT;
          default -> Expression.Operation.GT_EQ;
        };
    Type type = column(schema, name).type();
    try {
      // As in SQL, no comparison is true of a null.
      return Expressions.and(
          Expressions.notNull(name),
          Expressions.predicate(operation, name, literal(type, parts.group(4))));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new IllegalArgumentException(
          "Cannot compare '%s', of type %s, with '%s'".formatted(name, type, parts.group(4)), e);
    }
  }

  private static Literal<?> literal(Type type, String text) {
    return switch (type.typeId()) {
      case BOOLEAN -> {
        if (!text.matches("true|false")) {
          throw new IllegalArgumentException(text);
        }
        yield Literal.of(text.equals("true"));
      }
      case INTEGER, LONG -> Literal.of(Long.parseLong(text));
      case FLOAT, DOUBLE -> Literal.of(Double.parseDouble(text));
      case DECIMAL -> Literal.of(new BigDecimal(text).setScale(((Types.DecimalType) type).scale()));
      case STRING -> Literal.of(text);
      case DATE, TIME, TIMESTAMP, UUID -> {
        Object value = Literal.of(text).to(type).value();
        yield value instanceof Number number ? Literal.of(number.longValue()) : Literal.of(text);
      }
      default -> throw new IllegalArgumentException(text);
    };
  }
}
