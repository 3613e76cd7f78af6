package dev.firth.importer.parquet;

import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.schema.Widening;
import dev.firth.imports.footer.Misfit;
import dev.firth.imports.footer.ParquetTypes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;

/** The table that a Parquet file suggests. Types that Iceberg lacks go to the nearest it has. */
public final class ParquetSchema {
  private final Iterator<SchemaElement> elements;

  private ParquetSchema(List<SchemaElement> depthFirst) {
    elements = depthFirst.iterator();
  }

  public static Type rowType(Inputs inputs, InputFile file) throws IOException {
    ParquetSchema schema = new ParquetSchema(ParquetSlice.footer(inputs, file).getSchema());
    try {
      return schema.single(schema.elements.next());
    } catch (Misfit e) {
      throw e.of(file.uri());
    }
  }

  private Type field(SchemaElement element) {
    Type type = single(element);
    return element.getRepetition_type() == FieldRepetitionType.REPEATED
        ? Widening.list(type)
        : type;
  }

  /** The type of one occurrence of an element. */
  private Type single(SchemaElement element) {
    if (element.isSetType()) {
      return ParquetTypes.of(element).map(Type.class::cast).orElseGet(() -> nearest(element));
    }
    return switch (ParquetTypes.ofGroup(element)) {
      case LIST -> {
        SchemaElement entry = elements.next();
        boolean wrapper =
            ParquetRows.wraps(element.getName(), entry.getName(), entry.getNum_children());
        yield Widening.list(wrapper ? field(elements.next()) : single(entry));
      }
      case MAP -> {
        List<Types.NestedField> entry = fields(elements.next());
        yield Widening.map(entry.getFirst().type(), entry.getLast().type());
      }
      default -> Types.StructType.of(fields(element));
    };
  }

  private List<Types.NestedField> fields(SchemaElement group) {
    List<Types.NestedField> fields = new ArrayList<>();
    for (int i = 0; i < group.getNum_children(); i++) {
      SchemaElement child = elements.next();
      fields.add(Widening.field(child.getName(), field(child)));
    }
    return fields;
  }

  private static Type nearest(SchemaElement leaf) {
    LogicalType logical = leaf.isSetLogicalType() ? leaf.getLogicalType() : new LogicalType();
    return switch (logical.getSetField()) {
      case TIMESTAMP ->
          logical.getTIMESTAMP().isIsAdjustedToUTC()
              ? Types.TimestampType.withZone()
              : Types.TimestampType.withoutZone();
      case TIME -> Types.TimeType.get();
      case INTEGER ->
          logical.getINTEGER().getBitWidth() < Long.SIZE
              ? Types.LongType.get()
              : Types.DecimalType.of(20, 0);
      case ENUM, JSON -> Types.StringType.get();
      case FLOAT16 -> Types.FloatType.get();
      case UNKNOWN -> Widening.NOTHING;
      case null, default ->
          throw new Misfit(
              "column '%s' is %s. Give its type with --schema",
              leaf.getName(), ParquetTypes.describe(leaf));
    };
  }
}
