package dev.firth.importworker;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.schema.Widening;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * The string columns that release 0.6.0 made for fields without a value. A property lists their
 * IDs. Numbers and times must not go into them as text, and only the user may drop one.
 */
final class UntypedColumns {
  private UntypedColumns() {}

  static void requireOnlyText(ExistingTable table, List<InputFile> files, Readers readers)
      throws IOException {
    // A question mark follows the ID if a plan, which may have failed, had text for the column.
    List<Integer> ids =
        ImportTables.fieldIds(table.property(ImportTables.UNTYPED_PROPERTY).replace("?", ""));
    List<Member> listed =
        Member.of(table.schema().asStruct()).stream()
            .filter(one -> ids.contains(one.field().fieldId()))
            .toList();
    if (listed.isEmpty()) {
      return;
    }
    List<String> order = table.emptyFields().among(EmptyFields.columnsOf(table.schema()));
    Map<Integer, String> cells = new TreeMap<>();
    order.forEach(name -> cells.put(cells.size(), name));
    Inference inference =
        new Inference(readers.with(readers.options().with("empty_cells", cells)), false);
    Type row = inference.typesOf(listed.stream().map(Member::column).toList(), files);
    for (Member shown : Member.of(row)) {
      for (Member column : listed) {
        if (ColumnNames.match(shown.path(), column.path())
            && !shown.isEmpty()
            && !shown.type().equals(Types.StringType.get())) {
          Type alone = Types.StructType.of(Widening.field("v", shown.type()));
          throw refusal(
              column.path(), TypeText.of(inference.finish(alone).findType("v")) + " values");
        }
      }
    }
  }

  static FirthException refusal(String column, String values) {
    return new FirthException(
        ErrorCode.CONFLICT,
        "Column '%1$s' is a string only because it was empty when the table was made, and the inputs have %2$s for it. If it holds nothing that you need, run 'firth table alter' with --drop %1$s, and then with --add '%1$s TYPE'. To take the values as text, run it with --unset %3$s"
            .formatted(column, values, ImportTables.UNTYPED_PROPERTY));
  }
}
