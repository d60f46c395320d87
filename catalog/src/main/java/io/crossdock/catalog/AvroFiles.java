package io.crossdock.catalog;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;

/** Reads manifests and manifest lists as generic Avro records. */
final class AvroFiles {
  /** The cache of the fast reader never releases a schema, and each file has its own instance. */
  private static final GenericData DATA_MODEL = new GenericData().setFastReaderEnabled(false);

  private AvroFiles() {}

  static DataFileStream<GenericRecord> openRecords(byte[] content) throws IOException {
    return new DataFileStream<>(
        new ByteArrayInputStream(content), new GenericDatumReader<>(null, null, DATA_MODEL));
  }
}
