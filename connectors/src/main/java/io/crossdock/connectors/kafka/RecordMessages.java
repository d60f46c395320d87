package io.crossdock.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.connectors.json.FieldNames;
import io.crossdock.connectors.schema.ConnectJson;
import io.crossdock.connectors.schema.FieldSelection;
import io.crossdock.connectors.schema.MessageJson;
import io.crossdock.connectors.schema.MessageJson.Dialect;
import io.crossdock.connectors.schema.PlainChanges;
import io.crossdock.connectors.schema.SchemaRegistry;
import io.crossdock.connectors.schema.UnsupportedChangeException;
import io.crossdock.kafka.RegistryClient;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.SourceEncoding.Envelope;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Splits each record of a chunk into its key, its new row and its old row, by the source's format
 * and envelope. Not thread-safe.
 */
final class RecordMessages {
  /**
   * A string, or an integer that is too long for an Avro integer and too short for an Avro string.
   */
  private static final Pattern JSON_SCALAR = Pattern.compile("(?s)\".*\"|[-0-9][0-9]{1,19}");

  /** The schema's names and defaults can make a converted message far larger than its record. */
  private static final int MAX_CONVERTED_BYTES = 16 << 20;

  private final Envelope envelope;
  private final ChangeOrder changeOrder;
  private final boolean hasSingleKeyColumn;
  private final MessageColumns newRows;
  private final MessageColumns keys;
  private final MessageColumns oldKeys;
  private final ConnectJson valueJson = new ConnectJson();
  private final ConnectJson keyJson = new ConnectJson();
  private final BitSet tombstones = new BitSet();
  private final NavigableMap<Integer, String> unsupportedChanges = new TreeMap<>();
  private final PlainChanges plainChanges;
  private final FieldSelection valueSelection;
  private final FieldSelection keySelection;
  private final FieldNames keyNames;

  RecordMessages(SourceDefinition source, List<String> columnNames) {
    envelope = SourceEncoding.parseOptions(source.options()).envelope();
    changeOrder = new ChangeOrder(source);
    hasSingleKeyColumn = source.primaryKey().size() == 1;
    List<DataType.Field> columns =
        source.columns().stream()
            .filter(column -> !source.metadataColumns().containsKey(column.name()))
            .toList();
    List<DataType.Field> keyColumns =
        columns.stream().filter(column -> source.primaryKey().contains(column.name())).toList();
    newRows =
        new MessageColumns(
            source,
            columns,
            name -> columnNames.contains(name) || source.primaryKey().contains(name));
    plainChanges = new PlainChanges(columns, EventFormat.parseOptions(source.options()));
    keys = new MessageColumns(source, keyColumns, _ -> true);
    oldKeys = new MessageColumns(source, keyColumns, _ -> true);
    keyNames = new FieldNames(keyColumns);
    keySelection = FieldSelection.forType(keys.getRowType());
    valueSelection =
        FieldSelection.forType(
            envelope == Envelope.DEBEZIUM
                ? DataType.ofRow(
                    Stream.concat(
                            ChangeOrder.ENVELOPE_FIELDS.stream(),
                            Stream.of(
                                new DataType.Field("op", DataType.TEXT),
                                new DataType.Field("before", oldKeys.getRowType()),
                                new DataType.Field("after", newRows.getRowType())))
                        .toList())
                : newRows.getRowType());
  }

  /** A record that has neither a new row nor an error here is a deletion. */
  MessageColumns getNewRows() {
    return newRows;
  }

  /** Returns the primary key as each record's key has it. */
  MessageColumns getKeys() {
    return keys;
  }

  /** Returns the primary key as Debezium's old row has it. */
  MessageColumns getOldKeys() {
    return oldKeys;
  }

  ChangeOrder getChangeOrder() {
    return changeOrder;
  }

  /** Debezium's tombstone repeats the deletion that precedes it. */
  boolean isRedundantTombstone(int recordIndex) {
    return envelope == Envelope.DEBEZIUM && tombstones.get(recordIndex);
  }

  /** Returns the message of each {@link UnsupportedChangeException}, by record index. */
  NavigableMap<Integer, String> getUnsupportedChanges() {
    return unsupportedChanges;
  }

  void decodeChunk(RecordChunk chunk) {
    List.of(newRows, keys, oldKeys).forEach(MessageColumns::clearMessages);
    tombstones.clear();
    unsupportedChanges.clear();
    if (envelope == Envelope.NONE && chunk.getRegistry() == null && hasPlainBytes(chunk)) {
      newRows.decodeJson(chunk.getPayloads(), chunk.getRecordCount());
      return;
    }
    for (int i = 0; i < chunk.getRecordCount(); i++) {
      if (newRows.getMessageBytes() + keys.getMessageBytes() + oldKeys.getMessageBytes()
          > MAX_CONVERTED_BYTES) {
        chunk.deferRecords(i);
        break;
      }
      changeOrder.readRecord(chunk, i);
      try {
        readValue(chunk, i);
      } catch (QueryException e) {
        newRows.setError(i, e);
        recordFailure(i, e);
      }
      try {
        readKey(chunk, i);
      } catch (QueryException e) {
        keys.setError(i, e);
        recordFailure(i, e);
      }
    }
    List.of(newRows, keys, oldKeys)
        .forEach(columns -> columns.decodeMessages(chunk.getRecordCount()));
  }

  private void recordFailure(int recordIndex, QueryException failure) {
    if (failure instanceof UnsupportedChangeException) {
      newRows.setError(recordIndex, failure);
      unsupportedChanges.put(recordIndex, failure.getMessage());
    }
  }

  /** Returns false if the source declares an encoding of bytes, which the JSON decoder lacks. */
  private static boolean hasPlainBytes(RecordChunk chunk) {
    return chunk.getEncoding().binaryMode() == null;
  }

  /** Returns the dialect of the latest message of {@code json} or of the registry. */
  private static Dialect selectDialect(RecordChunk chunk, ConnectJson json) {
    return Dialect.forMessage(
        chunk.getEncoding(), chunk.getRegistry() != null || json.hasAppliedSchema());
  }

  private void readValue(RecordChunk chunk, int recordIndex) {
    Object value = null;
    boolean hasMutableKey = envelope == Envelope.DEBEZIUM && hasMutableKey(chunk, recordIndex);
    if (!chunk.getPayloads().isNull(recordIndex)) {
      byte[] message = chunk.getPayloads().getBytes(recordIndex);
      SchemaRegistry registry = chunk.getRegistry();
      if (registry == null
          && envelope == Envelope.UPSERT
          && hasPlainBytes(chunk)
          && !valueJson.isWrapped(message)
          && !PlainChanges.mayHavePlaceholder(message)) {
        newRows.setJson(recordIndex, message);
        return;
      }
      PlainChanges.Change change =
          registry == null
                  && envelope == Envelope.DEBEZIUM
                  && !changeOrder.needsEnvelope(chunk, recordIndex, hasMutableKey)
              ? plainChanges.findChange(message)
              : null;
      if (change != null) {
        newRows.setJson(recordIndex, change.newRow());
        if (change.oldRow() != null) {
          oldKeys.setJson(recordIndex, change.oldRow());
        }
        return;
      }
      value =
          registry == null
              ? valueJson.decodeMessage(message)
              : registry.decodeMessage(message, valueSelection);
    }

    if (value == null) {
      tombstones.set(recordIndex);
      if (envelope == Envelope.DEBEZIUM) {
        changeOrder.readTombstone(chunk, recordIndex, hasMutableKey);
      }
    } else if (envelope != Envelope.DEBEZIUM) {
      newRows.setValue(recordIndex, value, selectDialect(chunk, valueJson));
    } else if (value instanceof Map<?, ?> change && change.get("op") instanceof String operation) {
      changeOrder.readChange(chunk, recordIndex, change, hasMutableKey);
      if (operation.equals("d")) {
        changeOrder.readDeletion(chunk, recordIndex, change, hasMutableKey);
      }
      readChange(recordIndex, operation, change, selectDialect(chunk, valueJson));
    } else {
      throw MessageJson.createInvalid(
          "the value is not a Debezium envelope, because it has no field \"op\"");
    }
  }

  private void readChange(int recordIndex, String operation, Map<?, ?> change, Dialect dialect) {
    if (change.get("before") instanceof Map<?, ?> oldRow) {
      oldKeys.setValue(recordIndex, oldRow, dialect);
    }
    switch (operation) {
      case "c", "r", "u" -> {
        Object newRow = change.get("after");
        if (newRow == null) {
          throw MessageJson.createInvalid(
              "the Debezium operation \"%s\" has no row in \"after\"".formatted(operation));
        }
        newRows.setValue(recordIndex, newRow, dialect);
      }
      case "d" -> {}
      case "t" ->
          throw new UnsupportedChangeException(
              "the table was truncated; create the source again, with a startup_mode that starts after this record");
      default ->
          throw MessageJson.createInvalid(
              "the Debezium operation \"%s\" is not c, r, u or d".formatted(operation));
    }
  }

  /** Returns false for text in braces, such as a GUID. */
  private static boolean startsObject(byte[] key) {
    int index = 1;
    while (index < key.length && Character.isWhitespace(key[index])) {
      index++;
    }
    return index < key.length && key[0] == '{' && (key[index] == '"' || key[index] == '}');
  }

  /**
   * Returns true if the bytes after a registry's prefix are JSON and have no binary reading. A
   * single digit is also an Avro integer, and any 8 bytes are also a big-endian long.
   */
  private static boolean hasJsonAfterPrefix(byte[] key) {
    byte[] message = Arrays.copyOfRange(key, RegistryClient.PREFIX_BYTES, key.length);
    return key.length != Long.BYTES
        && (startsObject(message) || JSON_SCALAR.matcher(new String(message, UTF_8)).matches());
  }

  /** Returns true if the record's key can change while the primary key stays the same. */
  private boolean hasMutableKey(RecordChunk chunk, int recordIndex) {
    byte[] key = keys.getColumnNames().isEmpty() ? null : chunk.getKey(recordIndex);
    if (key == null) {
      return false;
    }
    boolean hasPrefix = RegistryClient.findSchemaId(ByteBuffer.wrap(key)) > 0;
    if (!hasPrefix && !startsObject(key)) {
      return !hasSingleKeyColumn || !MetadataColumn.isText(key);
    }
    SchemaRegistry registry = hasPrefix ? chunk.getRegistry() : null;
    try {
      Object value =
          registry == null
              ? keyJson.decodeMessage(key)
              : registry.decodeMessage(key, FieldSelection.ALL);
      return value instanceof Map<?, ?> fields
          ? fields.keySet().stream().anyMatch(name -> keyNames.findField(name.toString()) < 0)
          : !hasSingleKeyColumn;
    } catch (QueryException _) {
      // readKey reports the error.
      return true;
    }
  }

  /** A key has fields, or is the value of the primary key's only column. */
  private void readKey(RecordChunk chunk, int recordIndex) {
    byte[] key = keys.getColumnNames().isEmpty() ? null : chunk.getKey(recordIndex);
    if (key == null) {
      return;
    }
    SchemaRegistry registry = chunk.getRegistry();
    boolean hasPrefix = RegistryClient.findSchemaId(ByteBuffer.wrap(key)) > 0;
    int firstByte = key.length == 0 ? -1 : key[0];
    boolean isObject = startsObject(key);
    Object value;
    if (hasPrefix && registry != null) {
      value = registry.decodeMessage(key, keySelection);
    } else if (hasPrefix && !hasJsonAfterPrefix(key)) {
      throw MessageJson.createInvalid(
          "it can be binary, such as Avro or an 8-byte integer; make a BYTEA column with METADATA FROM 'key' the primary key");
    } else if (isObject
        && !keyJson.isWrapped(key)
        && (envelope == Envelope.UPSERT ? hasPlainBytes(chunk) : plainChanges.isPlainRow(key))) {
      keys.setJson(recordIndex, key);
      return;
    } else if (hasPrefix || isObject || firstByte == '"') {
      value = keyJson.decodeMessage(key);
    } else if (MetadataColumn.isText(key)) {
      value = new String(key, UTF_8);
    } else {
      throw MessageJson.createInvalid(
          "it is binary; make a BYTEA column with METADATA FROM 'key' the primary key");
    }

    if (value instanceof Map) {
      keys.setValue(recordIndex, value, selectDialect(chunk, keyJson));
    } else if (value != null && hasSingleKeyColumn) {
      keys.setValue(
          recordIndex,
          Map.of(keys.getColumnNames().getFirst(), value),
          firstByte == '"'
              ? selectDialect(chunk, keyJson)
              : Dialect.forMessage(chunk.getEncoding(), true));
    }
  }
}
