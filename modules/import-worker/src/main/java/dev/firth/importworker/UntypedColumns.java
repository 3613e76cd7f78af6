package dev.firth.importworker;

import static dev.firth.tables.ImportTables.UNTYPED_PROPERTY;
import static java.util.stream.Collectors.joining;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.schema.Widening;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * The columns that had no value when an import made their table. Iceberg has no type for that, so
 * they are strings, and a property lists their field IDs until their first values come.
 */
final class UntypedColumns {
  /** Follows the ID of a column for which a plan has shown text. That import may yet fail. */
  private static final String TEXT_PLANNED = "?";

  private UntypedColumns() {}

  static String propertyOf(Schema schema, List<String> waiting, List<String> text) {
    return Member.of(schema.asStruct()).stream()
        .filter(one -> waiting.contains(one.path()) || text.contains(one.path()))
        .map(one -> one.field().fieldId() + (text.contains(one.path()) ? TEXT_PLANNED : ""))
        .collect(joining(","));
  }

  /** Gives them the types that the files show, and tells whether that has changed the schema. */
  static boolean settle(
      TableChange table, List<InputFile> files, Readers readers, Consumer<String> notes)
      throws IOException {
    String before = table.metadata().property(UNTYPED_PROPERTY, "");
    List<String> listed = List.of(before.split(","));
    List<Member> all = new ArrayList<>();
    for (Member one : Member.of(table.schema().asStruct())) {
      String id = Integer.toString(one.field().fieldId());
      if (isText(one.type())
          && (listed.contains(id)
              || (listed.contains(id + TEXT_PLANNED) && table.hasOnlyNulls(one)))) {
        all.add(one);
      }
    }
    Inference inference = new Inference(readers);
    Type row = all.isEmpty() ? Widening.NOTHING : inference.typesOf(all, files);
    List<String> text = new ArrayList<>();
    List<String> waiting = new ArrayList<>();
    SequencedMap<String, String> changed = new LinkedHashMap<>();
    for (Member column : all) {
      Type shown = Inference.typeIn(row, column).orElse(Widening.NOTHING);
      // A struct or a list that has come may itself have members without values.
      Member.of(Types.StructType.of(Widening.field(column.path(), shown))).stream()
          .filter(Member::isUntyped)
          .forEach(one -> waiting.add(one.path()));
      Type type = inference.finish(Types.StructType.of(Widening.field("v", shown))).findType("v");
      if (!isText(type)) {
        changed.put(column.path(), TypeText.of(type));
        if (table.obstacleToReplacing(column).orElse(null) instanceof String obstacle) {
          throw refusal(column.path(), TypeText.of(type) + " values", obstacle);
        }
        table.replace(column, type);
      } else if (!shown.equals(Widening.NOTHING)) {
        text.add(column.path());
      }
    }
    String after = propertyOf(table.schema(), waiting, text);
    if (after.equals(before)) {
      return false;
    }
    if (readers.guessesTypes(files)) {
      table.noteNewColumnsAsInferred();
    }
    table.set(UNTYPED_PROPERTY, after.isEmpty() ? null : after);
    try {
      table.commitIfSameRows();
    } catch (FirthException e) {
      // Text needs no new type, and a job may lack the right to shorten the list.
      if (!changed.isEmpty()) {
        Map.Entry<String, String> one = changed.firstEntry();
        throw refusal(
            one.getKey(),
            one.getValue() + " values",
            "its change was refused (%s). If another import of the table is open, run this again once that has ended"
                .formatted(e.getMessage()));
      }
    }
    changed.forEach(
        (path, type) ->
            notes.accept(
                "Column '%s' has its first values, and is now of the type %s"
                    .formatted(path, type)));
    return !changed.isEmpty();
  }

  private static boolean isText(Type type) {
    return type.equals(Types.StringType.get());
  }

  static FirthException refusal(String column, String values, String obstacle) {
    return new FirthException(
        ErrorCode.CONFLICT,
        "Column '%s' is a string only because it was empty when the table was made. The inputs have %s for it, but %s. With 'firth table alter', drop the column and add it with its type, or to take the values as text, unset %s"
            .formatted(column, values, obstacle, UNTYPED_PROPERTY));
  }
}
