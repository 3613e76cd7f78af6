package dev.firth.tables.manifest;

import org.apache.avro.io.DatumWriter;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;
import org.jspecify.annotations.Nullable;

/**
 * An Avro record type, with what is costly to derive from it. Safe for any thread.
 *
 * @param writer writes the record, or the one field of it that was asked for
 */
record RecordFormat(Schema schema, String avroSchema, DatumWriter<StructLike> writer) {
  static RecordFormat of(Schema schema, String name, @Nullable String writtenField) {
    org.apache.avro.Schema avro = AvroSchemaUtil.convert(schema, name);
    org.apache.avro.Schema written =
        writtenField == null ? avro : avro.getField(writtenField).schema();
    return new RecordFormat(schema, avro.toString(), InternalWriter.create(written));
  }
}
