package dev.firth.importworker;

import static dev.firth.importworker.schema.Widening.NOTHING;

import dev.firth.client.FirthClient;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.schema.Widening;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Gives a table the columns that some files have values for and it lacks: its {@link EmptyFields},
 * and with {@code firth.unknown-fields=add} any. That also widens those that Parquet declares
 * wider.
 */
final class AddedColumns {
  private static final int TRIES = 3;

  private final ExistingTable existing;
  private final EmptyFields empty;
  private final TableChange table;
  private final Field row;
  private final WriteRules rules;
  private final List<String> added = new ArrayList<>();
  private final List<String> widened = new ArrayList<>();

  private AddedColumns(FirthClient client, ExistingTable existing) {
    this.existing = existing;
    empty = existing.emptyFields();
    table = new TableChange(client, existing);
    rules = WriteRules.of(table.metadata().properties());
    row = existing.row();
  }

  /** Tells whether the schema may have changed. It starts over if another change comes between. */
  static boolean addTo(
      FirthClient client,
      ExistingTable table,
      List<InputFile> files,
      Inference inference,
      Consumer<String> notes)
      throws IOException {
    Readers readers = inference.readers();
    for (int tries = 1; ; tries++) {
      ExistingTable now = tries == 1 ? table : ExistingTable.load(client, table.name());
      AddedColumns columns = new AddedColumns(client, now);
      if (!now.mayGrow()
          || !columns.plan(
              files, readers.with(now.tell(readers.options())), inference.thorough())) {
        return tries > 1;
      }
      try {
        columns.table.commit();
        columns.added.forEach(one -> notes.accept("Added the column " + one));
        columns.widened.forEach(one -> notes.accept("Widened the column " + one));
        return tries > 1 || !columns.added.isEmpty() || !columns.widened.isEmpty();
      } catch (FirthException e) {
        if (e.code() == ErrorCode.CONFLICT && tries < TRIES) {
          continue;
        } else if (columns.added.isEmpty()) {
          // The rows may well fit the columns as they are, and any that does not is refused.
          return tries > 1;
        }
        throw columns.refusal(e.code(), e.getMessage());
      }
    }
  }

  private boolean plan(List<InputFile> files, Readers readers, boolean thorough)
      throws IOException {
    Inference inference = new Inference(readers, thorough);
    List<String> columns = EmptyFields.columnsOf(table.schema());
    List<String> awaited =
        empty.after().keySet().stream()
            .map(
                path ->
                    columns.stream()
                        .filter(c -> empty.after().get(path) == null && path.startsWith(c + "."))
                        .findFirst()
                        .orElse(path))
            .toList();
    boolean others = rules.addsFields() && !readers.options().noHeader();
    Type extra = inference.beyond(row, this::beyond, awaited, others, files);
    EmptyFields all = empty.and(extra, columns);
    if (Widening.filled(extra).equals(NOTHING)) {
      remember(all);
      return !all.equals(empty);
    }
    Schema typed = inference.finish(extra);
    Type noted = Units.of(typed, files, readers).notedIn(typed).asStruct();
    try {
      table.update(schema -> change(schema, row, noted));
      table.update(
          schema ->
              empty.keepPlaces(schema, existing.schema(), EmptyFields.columnsOf(table.schema())));
    } catch (ValidationException | IllegalArgumentException clash) {
      throw refusal(ErrorCode.INVALID, clash.getMessage());
    }
    int most = rules.maxColumns();
    if (!added.isEmpty() && StreamLayout.columns(table.schema()) > most) {
      throw refusal(
          ErrorCode.INVALID,
          "The table would have over %d columns (%s)".formatted(most, WriteRules.MAX_COLUMNS));
    }
    if (readers.guessesTypes(files)) {
      table.noteNewColumnsAsInferred();
    }
    EmptyFields left = all.without(table.schema());
    remember(left);
    // A type is for good, so files that will not load must not choose it.
    readers.with(left.tell(readers.options(), table.schema())).tryOut(files, table.schema());
    return true;
  }

  private void remember(EmptyFields fields) {
    table.set(
        EmptyFields.PROPERTY, existing.listedFields().keptWith(fields, table.schema()).property());
  }

  private Type beyond(Type shown, boolean declared) {
    return beyond(row, shown, declared);
  }

  /** The part of a type that the column lacks, under the table's names. */
  private Type beyond(Field column, Type shown, boolean declared) {
    if (column.kind == Kind.STRUCT && shown instanceof Types.StructType struct) {
      List<NestedField> extra = new ArrayList<>();
      for (NestedField field : struct.fields()) {
        int at = ColumnNames.indexOf(column, field.name());
        Type part = at < 0 ? NOTHING : beyond(column.children[at], field.type(), declared);
        if (at < 0
            && !rules.reserves(column, field.name())
            && (rules.addsFields() || empty.has(column.pathOf(field.name())))) {
          extra.add(field);
        } else if (!part.equals(NOTHING)) {
          extra.add(Widening.field(column.children[at].name, part));
        }
      }
      return extra.isEmpty() ? NOTHING : Types.StructType.of(extra);
    } else if (column.kind == Kind.LIST && shown instanceof Types.ListType list) {
      Type part = beyond(column.children[0], list.elementType(), declared);
      return part.equals(NOTHING) ? NOTHING : Widening.list(part);
    }
    boolean wider =
        declared
            && rules.addsFields()
            && shown instanceof Type.PrimitiveType type
            && !type.equals(column.type)
            && TypeUtil.isPromotionAllowed(column.type, type)
            && !partitionsBy(column);
    return wider ? shown : NOTHING;
  }

  /** Streamed rows may still be committed under an earlier spec. */
  private boolean partitionsBy(Field column) {
    TableMetadata now = table.metadata();
    List<PartitionSpec> specs = existing.takesStreams() ? now.specs() : List.of(now.spec());
    return specs.stream().anyMatch(spec -> !spec.getFieldsBySourceId(column.id).isEmpty());
  }

  private void change(UpdateSchema schema, Field column, Type extra) {
    if (column.kind == Kind.LIST) {
      change(schema, column.children[0], extra.asListType().elementType());
    } else if (column.kind != Kind.STRUCT) {
      schema.updateColumn(column.path, extra.asPrimitiveType());
      widened.add("'%s' to %s".formatted(column.path, TypeText.of(extra)));
    } else {
      for (NestedField field : extra.asStructType().fields()) {
        int at = column.indexOf(field.name());
        if (at >= 0) {
          change(schema, column.children[at], field.type());
          continue;
        }
        String parent = column.id == Field.ROW_ID ? null : column.path;
        added.add("'%s' as %s".formatted(column.pathOf(field.name()), TypeText.of(field.type())));
        schema.addColumn(parent, field.name(), field.type(), field.doc());
      }
    }
  }

  private FirthException refusal(ErrorCode code, @Nullable String why) {
    return new FirthException(
        code,
        "The inputs have %d new column(s), such as %s, which cannot be added. %s. Add them with 'firth table alter', or give --skip-column"
            .formatted(added.size(), added.getFirst(), why));
  }
}
