package io.crossdock.connectors.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * What the latest schema of a subject adds to the records of an earlier one: the defaults of its
 * new fields, and the new names of its renamed ones. Immutable.
 */
final class AvroEvolution {
  static final AvroEvolution NONE = new AvroEvolution();

  /** {@code encodedDefault} is the default in Avro's binary encoding. */
  @SuppressWarnings("ArrayRecordComponent")
  record AddedField(Schema.Field field, byte[] encodedDefault) {}

  /** Both by the full name of the writer's record. */
  private final ListMultimap<String, AddedField> addedFields = ArrayListMultimap.create();

  private final Table<String, String, String> newNames = HashBasedTable.create();

  private AvroEvolution() {}

  AvroEvolution(Schema writerSchema, Schema latestSchema) throws IOException {
    Map<String, Schema> latestRecords = new HashMap<>();
    List<Schema> records = listRecords(latestSchema);
    // Avro resolves records by their unqualified names and their aliases.
    records.forEach(record -> latestRecords.put(record.getName(), record));
    records.forEach(record -> record.getAliases().forEach(name -> latestRecords.put(name, record)));
    records.forEach(record -> latestRecords.put(record.getFullName(), record));
    for (Schema written : listRecords(writerSchema)) {
      Schema latest =
          latestRecords.getOrDefault(written.getFullName(), latestRecords.get(written.getName()));
      if (latest != null) {
        compareRecords(written, latest);
      }
    }
  }

  List<AddedField> listAddedFields(Schema record) {
    return addedFields.isEmpty() ? List.of() : addedFields.get(record.getFullName());
  }

  @Nullable String findNewName(Schema record, Schema.Field field) {
    return newNames.isEmpty() ? null : newNames.get(record.getFullName(), field.name());
  }

  private void compareRecords(Schema written, Schema latest) throws IOException {
    for (Schema.Field field : latest.getFields()) {
      if (written.getField(field.name()) != null) {
        continue;
      }
      Optional<String> oldName =
          field.aliases().stream().filter(alias -> written.getField(alias) != null).findFirst();
      if (oldName.isPresent()) {
        newNames.put(written.getFullName(), oldName.get(), field.name());
      } else if (field.hasDefaultValue() && !JsonProperties.NULL_VALUE.equals(field.defaultVal())) {
        addedFields.put(written.getFullName(), new AddedField(field, encodeDefault(field)));
      }
    }
  }

  private static byte[] encodeDefault(Schema.Field field) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    GenericData data = new GenericData();
    new GenericDatumWriter<>(field.schema(), data)
        .write(data.getDefaultValue(field), EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static List<Schema> listRecords(Schema root) {
    Map<String, Schema> recordsByName = new LinkedHashMap<>();
    collectRecords(root, recordsByName);
    return List.copyOf(recordsByName.values());
  }

  private static void collectRecords(Schema schema, Map<String, Schema> recordsByName) {
    if (schema.getType() != Schema.Type.RECORD
        || recordsByName.putIfAbsent(schema.getFullName(), schema) == null) {
      AvroSchema.listChildren(schema).forEach(child -> collectRecords(child, recordsByName));
    }
  }
}
