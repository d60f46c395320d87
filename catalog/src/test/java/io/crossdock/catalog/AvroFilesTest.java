package io.crossdock.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AvroFilesTest {
  private static WeakReference<Schema> readSchema(byte[] content) throws IOException {
    try (DataFileStream<GenericRecord> records = AvroFiles.openRecords(content)) {
      assertThat(records.next().get("id")).isEqualTo(1);
      return new WeakReference<>(records.getSchema());
    }
  }

  @Test
  @Timeout(30)
  void releasesTheSchemaOfAClosedFile() throws Exception {
    Schema schema = SchemaBuilder.record("entry").fields().requiredInt("id").endRecord();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.create(schema, content).append(new GenericRecordBuilder(schema).set("id", 1).build());
    }

    WeakReference<Schema> parsedSchema = readSchema(content.toByteArray());
    while (!parsedSchema.refersTo(null)) {
      // Avro's weak caches remove their stale entries when they are used.
      var _ = readSchema(content.toByteArray());
      System.gc();
      Thread.sleep(10);
    }
  }
}
