package dev.firth.tables.manifest;

import org.apache.avro.io.DatumWriter;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.avro.InternalWriter;

/** An Avro record type, with what is costly to derive from it. Safe for any thread. */
record RecordFormat(Schema schema, String avroSchema, DatumWriter<StructLike> writer) {
  static RecordFormat of(Schema schema, String name) {
    org.apache.avro.Schema avro = AvroSchemaUtil.convert(schema, name);
    return new RecordFormat(schema, avro.toString(), InternalWriter.create(avro));
  }
}
