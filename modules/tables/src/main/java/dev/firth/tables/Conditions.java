package dev.firth.tables;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Comparisons of a column with a value, such as {@code speed>=1.5}. */
public final class Conditions {
  private static final Pattern COMPARISON =
      Pattern.compile("\\s*(.+?)\\s*(!=|<=|>=|=|<|>)\\s*('?)(.*?)\\3\\s*", Pattern.DOTALL);

  private static final Pattern NULL_TEST =
      Pattern.compile("(?i)\\s*([^=<>]+?)\\s+is\\s+(not\\s+)?null\\s*");
  private static final Pattern OPERATOR_START = Pattern.compile("[=<>!]");

  /**
   * An unquoted value that looks like more conditions, or begins with another kind of quote. Read
   * as text, it would make {@code =} true of no row, and {@code !=} of every row.
   */
  private static final Pattern AMBIGUOUS =
      Pattern.compile("(?is)[\"\\p{Pi}].*|.*([=<>]|\\s(and|or)\\s).*");

  private static final Pattern FINER_THAN_MICROS = Pattern.compile("\\.\\d{6}0*[1-9]");

  /** Iceberg's Java library puts UUIDs in the order of signed numbers, and not of their bytes. */
  private static final Comparator<Object> UUID_ORDER = Comparator.comparing(Object::toString);

  /** As in Spark and Polars, -0.0 equals 0, and NaN equals itself and is above all else. */
  private static final Comparator<Object> FLOAT_ORDER =
      Comparator.comparingDouble(value -> ((Number) value).doubleValue() + 0.0);

  /** One that Iceberg would get wrong, for a row or for a file's bounds, which leave NaN out. */
  private record Comparison(int fieldId, Expression.Operation operation, Object value) {
    boolean holds(Object found) {
      int order = (value instanceof UUID ? UUID_ORDER : FLOAT_ORDER).compare(found, value);
      return switch (operation) {
        case EQ -> order == 0;
        case NOT_EQ -> order != 0;
        case LT -> order < 0;
        case LT_EQ -> order <= 0;
        case GT -> order > 0;
        default -> order >= 0;
      };
    }
  }

  /**
   * A comparison as it can be stored. It holds through a change of its column's name or type.
   *
   * @param ofFloat whether the column was a float when the value was given. The nearest double is
   *     another number.
   */
  public record Term(
      int fieldId,
      Expression.Operation operation,
      String value,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ofFloat) {
    private Term(Types.NestedField column, Expression.Operation operation, String value) {
      this(column.fieldId(), operation, value, column.type().typeId() == Type.TypeID.FLOAT);
    }

    /** What its text says, whatever the column's type. */
    public Term asWritten() {
      return new Term(fieldId, operation, value, false);
    }
  }

  private final List<Term> terms = new ArrayList<>();
  private final List<Comparison> comparisons = new ArrayList<>();
  private Expression filter = Expressions.alwaysTrue();

  public Conditions(Schema schema, List<String> conditions) {
    conditions.forEach(condition -> add(schema, condition));
  }

  /** The schema must have all the terms' fields. */
  public static Conditions of(Schema schema, List<Term> terms) {
    Conditions conditions = new Conditions(schema, List.of());
    terms.forEach(term -> conditions.add(schema, term));
    return conditions;
  }

  public List<Term> terms() {
    return List.copyOf(terms);
  }

  /** True of at least the rows that match. */
  public Expression filter() {
    return filter;
  }

  /** True of a row of this schema of which every condition is. */
  public Predicate<StructLike> matcher(Schema schema) {
    Predicate<StructLike> all = new Evaluator(schema.asStruct(), filter)::eval;
    for (Comparison one : comparisons) {
      var column = schema.accessorForField(one.fieldId());
      all = all.and(row -> one.holds(column.get(row)));
    }
    return all;
  }

  /** True of a value, in Iceberg's internal form, of which every condition on this field is. */
  public Predicate<@Nullable Object> matcher(Types.NestedField field) {
    Schema alone = new Schema(field.asOptional());
    Predicate<StructLike> matches =
        of(alone, terms.stream().filter(term -> term.fieldId() == field.fieldId()).toList())
            .matcher(alone);
    GenericRecord empty = GenericRecord.create(alone);
    return value -> {
      GenericRecord row = empty.copy();
      row.set(0, value);
      return matches.test(row);
    };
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

  private void add(Schema schema, String condition) {
    Matcher test = NULL_TEST.matcher(condition);
    if (test.matches()) {
      Expression.Operation operation =
          test.group(2) == null ? Expression.Operation.IS_NULL : Expression.Operation.NOT_NULL;
      add(schema, new Term(column(schema, test.group(1)), operation, ""));
      return;
    }
    Matcher parts = COMPARISON.matcher(condition);
    if (!parts.matches()) {
      throw new IllegalArgumentException("A condition is like speed>=1.5, not '" + condition + "'");
    }
    if (parts.group(3).isEmpty() && OPERATOR_START.matcher(parts.group(4)).lookingAt()) {
      throw new IllegalArgumentException(
          "The operator in %s is not one of = != < <= > >=. Put a value that starts like one in single quotes"
              .formatted(condition));
    }
    boolean quoted = !parts.group(3).isEmpty();
    if (quoted ? parts.group(4).replace("''", "").contains("'") : parts.group(4).startsWith("'")) {
      throw new IllegalArgumentException(
          "The quotes in %s do not enclose one value. Give each condition its own --where, and double a quote within quotes"
              .formatted(condition));
    }
    // Read as text, an unset shell variable or SQL's null would make != true of every row.
    if (!quoted && parts.group(4).matches("(?i)(null)?")) {
      throw new IllegalArgumentException(
          "%s compares with no value. Write 'is null' or 'is not null', or put text in single quotes"
              .formatted(condition));
    }
    if (!quoted && AMBIGUOUS.matcher(parts.group(4)).matches()) {
      throw new IllegalArgumentException(
          "The value in %s is ambiguous. Give each condition by itself, and put the value in single quotes"
              .formatted(condition));
    }
    String value = quoted ? parts.group(4).replace("''", "'") : parts.group(4);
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
    add(schema, new Term(column(schema, name), operation, value));
  }

  private void add(Schema schema, Term term) {
    terms.add(term);
    String name = schema.findColumnName(term.fieldId());
    String value = term.value();
    Expression.Operation operation = term.operation();
    Types.NestedField column = schema.findField(term.fieldId());
    if (schema.accessorForField(term.fieldId()) == null) {
      throw new IllegalArgumentException(
          "Cannot compare '" + name + "', which is in a list or a map");
    }
    Type type = column.type();
    if (type.isPrimitiveType()
        && (operation == Expression.Operation.IS_NULL
            || operation == Expression.Operation.NOT_NULL)) {
      filter = Expressions.and(filter, Expressions.predicate(operation, name));
      return;
    }
    // As in SQL, no comparison is true of a null.
    filter = Expressions.and(filter, Expressions.notNull(name));
    try {
      Literal<?> literal = literal(term.ofFloat() ? Types.FloatType.get() : type, value);
      switch (type.typeId()) {
        case FLOAT, DOUBLE, UUID ->
            comparisons.add(new Comparison(column.fieldId(), operation, literal.value()));
        default ->
            filter = Expressions.and(filter, Expressions.predicate(operation, name, literal));
      }
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new IllegalArgumentException(
          "Cannot compare '%s', of type %s, with '%s'".formatted(name, type, value), e);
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
      case FLOAT, DOUBLE -> {
        double value =
            type.typeId() == Type.TypeID.FLOAT ? Float.parseFloat(text) : Double.parseDouble(text);
        if (Double.isInfinite(value) && !text.endsWith("Infinity")) {
          throw new IllegalArgumentException(text);
        }
        yield Literal.of(value);
      }
      case UUID -> Literal.of(UUID.fromString(text));
      case DECIMAL -> Literal.of(new BigDecimal(text).setScale(((Types.DecimalType) type).scale()));
      case STRING -> Literal.of(text);
      case DATE, TIME, TIMESTAMP -> {
        if (FINER_THAN_MICROS.matcher(text).find()) {
          throw new IllegalArgumentException(text);
        }
        Object value = Literal.of(text).to(type).value();
        yield value instanceof Number number ? Literal.of(number.longValue()) : Literal.of(text);
      }
      default -> throw new IllegalArgumentException(text);
    };
  }
}
