package dev.firth.importworker;

import static dev.firth.importworker.schema.Widening.NOTHING;

import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.schema.ColumnNames;
import dev.firth.importworker.schema.Member;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.schema.Widening;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
 * Gives a table with {@code firth.unknown-fields=add} the columns that some files have and it
 * lacks, and widens those that Parquet declares wider.
 */
final class AddedColumns {
  private static final int TRIES = 3;

  private final TableChange table;
  private final Field row;
  private final WriteRules rules;
  private final List<String> added = new ArrayList<>();
  private final List<String> widened = new ArrayList<>();

  private AddedColumns(TableChange table) {
    this.table = table;
    TableMetadata now = table.metadata();
    rules = WriteRules.of(now.properties());
    // A former name still means its column, so it must not make a new one.
    row = Field.row(now.schema().columns(), PartitionSpec.unpartitioned(), now.schemas());
  }

  /** Tells whether the schema may have changed. It starts over if another change comes between. */
  static boolean addTo(
      Supplier<TableChange> table, List<InputFile> files, Readers readers, Consumer<String> notes)
      throws IOException {
    for (int tries = 1; ; tries++) {
      AddedColumns columns = new AddedColumns(table.get());
      if (readers.options().noHeader() || !columns.plan(files, readers)) {
        return tries > 1;
      }
      try {
        columns.table.commit(List.of());
        columns.added.forEach(one -> notes.accept("Added the column " + one));
        columns.widened.forEach(one -> notes.accept("Widened the column " + one));
        return true;
      } catch (FirthException e) {
        if (e.code() == ErrorCode.CONFLICT && tries < TRIES) {
          continue;
        } else if (columns.added.isEmpty()) {
          // The values may well fit the narrower types, and any that does not is refused.
          return tries > 1;
        }
        throw columns.refusal(e.code(), e.getMessage());
      }
    }
  }

  private boolean plan(List<InputFile> files, Readers readers) throws IOException {
    Inference inference = new Inference(readers);
    Type extra = inference.beyond(row, this::beyond, files);
    if (Widening.names(extra).isEmpty()) {
      return false;
    }
    Schema typed = inference.finish(extra);
    Type noted = Units.of(typed, files, readers).notedIn(typed).asStruct();
    try {
      table.update(schema -> change(schema, row, noted));
    } catch (ValidationException | IllegalArgumentException clash) {
      throw refusal(ErrorCode.INVALID, clash.getMessage());
    }
    int most = rules.maxColumns();
    if (!added.isEmpty() && StreamLayout.columns(table.schema()) > most) {
      throw refusal(
          ErrorCode.INVALID,
          "The table would have over %d columns (%s)".formatted(most, WriteRules.MAX_COLUMNS));
    }
    List<String> untyped =
        Member.of(extra).stream().filter(Member::isUntyped).map(Member::path).toList();
    if (readers.guessesTypes(files)) {
      table.noteNewColumnsAsInferred();
    }
    if (!untyped.isEmpty() && table.takesStreams()) {
      // As a string, it would refuse the senders that later have numbers for it.
      throw refusal(
          ErrorCode.INVALID,
          "'%s' has no value to tell its type, which a table with streams cannot change later"
              .formatted(untyped.getFirst()));
    } else if (!untyped.isEmpty()) {
      String before = table.metadata().property(ImportTables.UNTYPED_PROPERTY, "");
      String more = UntypedColumns.propertyOf(table.schema(), untyped, List.of());
      table.set(ImportTables.UNTYPED_PROPERTY, before.isEmpty() ? more : before + "," + more);
    }
    return true;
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
        if (at < 0 && !rules.reserves(column, field.name())) {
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
            && shown instanceof Type.PrimitiveType type
            && !type.equals(column.type)
            && TypeUtil.isPromotionAllowed(column.type, type)
            && !partitionsBy(column);
    return wider ? shown : NOTHING;
  }

  /** Streamed rows may still be committed under an earlier spec. */
  private boolean partitionsBy(Field column) {
    TableMetadata now = table.metadata();
    List<PartitionSpec> specs = table.takesStreams() ? now.specs() : List.of(now.spec());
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
