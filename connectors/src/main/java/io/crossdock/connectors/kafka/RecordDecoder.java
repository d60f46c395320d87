package io.crossdock.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.json.JsonDecoder.RecordError;
import io.crossdock.connectors.schema.UnsupportedChangeException;
import io.crossdock.plan.RecordField;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.SourceEncoding;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the records of a source to the rows of its scan. Which records are valid does not depend
 * on the returned columns. Not thread-safe.
 */
public final class RecordDecoder {
  private static final Map<DataType.Field, RecordField> CHANGE_FIELDS =
      Map.of(
          SourceDefinition.PARTITION,
          RecordField.PARTITION,
          SourceDefinition.OFFSET,
          RecordField.OFFSET);

  /**
   * The result for a chunk, valid until the next one is decoded.
   *
   * @param recordIndexes the index in the chunk of each row, in ascending order
   */
  public record DecodedChunk(RowBatch rows, int[] recordIndexes, List<RecordError> errors) {}

  private interface ColumnWriter {
    void appendValue(RecordChunk chunk, int recordIndex, boolean isDeletion, FlatVector output);
  }

  /** Null unless each value is the JSON of a whole row. */
  private final @Nullable JsonDecoder plainDecoder;

  private final SourceDefinition source;
  private final RecordMessages messages;
  private final List<MetadataColumn> metadataColumns;

  /** For each column of the keys, its index in the new rows. */
  private final int[] keyIndexes;

  private final List<ColumnWriter> writers = new ArrayList<>();
  private final List<FlatVector> outputs = new ArrayList<>();
  private final KeyPartitioning partitioning;

  /** The index of {@link SourceDefinition#PARTITIONING} in the outputs, or -1. */
  private final int partitioningIndex;

  private final int[] recordIndexes = new int[RowBatch.MAX_ROW_COUNT];
  private int rowCount;

  /** {@code columnNames} are among {@link SourceDefinition#listScanColumns}. */
  public RecordDecoder(SourceDefinition source, List<String> columnNames) {
    this.source = source;
    boolean isPlain =
        source.metadataColumns().isEmpty()
            && source.primaryKey().isEmpty()
            && SourceEncoding.parseOptions(source.options()).registryUrl() == null;
    plainDecoder = isPlain ? JsonDecoder.forSource(source, columnNames) : null;
    messages = new RecordMessages(source, columnNames);
    keyIndexes =
        messages.getKeys().getColumnNames().stream()
            .mapToInt(messages.getNewRows().getColumnNames()::indexOf)
            .toArray();
    Map<String, DataType.Field> columns =
        Maps.uniqueIndex(source.listScanColumns(), DataType.Field::name);
    metadataColumns =
        source.metadataColumns().entrySet().stream()
            .map(entry ->
                createMetadataColumn(requireNonNull(columns.get(entry.getKey())), entry.getValue()))
            .toList();
    for (String name : columnNames) {
      DataType.Field column = requireNonNull(columns.get(name));
      writers.add(createWriter(column));
      outputs.add(FlatVector.create(column.type()));
    }
    partitioning = new KeyPartitioning(source.primaryKey(), columnNames, outputs);
    partitioningIndex =
        source.hasOriginColumns() ? columnNames.indexOf(SourceDefinition.PARTITIONING.name()) : -1;
  }

  /** If the rows are too large together, this shortens {@code chunk} to those that it returns. */
  public DecodedChunk decodeChunk(RecordChunk chunk) {
    if (plainDecoder != null) {
      RowBatch rows = plainDecoder.decodeRecords(chunk.getPayloads());
      return new DecodedChunk(rows, plainDecoder.getRecordIndexes(), plainDecoder.getErrors());
    }
    messages.decodeChunk(chunk);
    outputs.forEach(FlatVector::clear);
    rowCount = 0;
    List<RecordError> errors = new ArrayList<>();
    for (int i = 0; i < chunk.getRecordCount(); i++) {
      String error = findError(chunk, i);
      if (error == null) {
        boolean hasRow = messages.getNewRows().hasRow(i);
        if (!hasRow || changesKey(i)) {
          appendRow(chunk, i, true);
        }
        if (hasRow) {
          appendRow(chunk, i, false);
        }
      } else if (!messages.isRedundantTombstone(i)) {
        errors.add(new RecordError(i, SqlState.INVALID_TEXT_REPRESENTATION, error));
      }
    }
    return new DecodedChunk(new RowBatch(outputs, rowCount), recordIndexes, errors);
  }

  /**
   * Returns the error that stops a reader of the latest decoded {@code chunk}, if a change at or
   * after {@code firstOffset} cannot be applied.
   */
  public Optional<QueryException> findFatalError(RecordChunk chunk, long firstOffset) {
    if (chunk.getEncoding().skipsUnsupportedChanges()) {
      return Optional.empty();
    }
    return listUnsupportedChanges().entrySet().stream()
        .filter(change -> chunk.getOffset(change.getKey()) >= firstOffset)
        .findFirst()
        .map(change ->
            new UnsupportedChangeException(
                "cannot apply offset %d of partition %d of topic \"%s\": %s. To omit the change and keep stale rows, set %s = 'skip' on the source"
                    .formatted(
                        chunk.getOffset(change.getKey()),
                        chunk.getPartitionId(),
                        KafkaSettings.getTopic(source),
                        change.getValue(),
                        SourceEncoding.ON_UNSUPPORTED_CHANGE)));
  }

  /**
   * Returns the error that fails a query, which has no error table, for the first invalid event of
   * the latest decoded {@code chunk} at or after {@code firstOffset}.
   */
  public Optional<QueryException> findInvalidEvent(
      RecordChunk chunk, List<RecordError> errors, long firstOffset) {
    if (errors.isEmpty() || chunk.getEncoding().skipsInvalidEvents()) {
      return Optional.empty();
    }
    Set<Integer> unsupportedIndexes = listUnsupportedChanges().keySet();
    return errors.stream()
        .filter(error ->
            chunk.getOffset(error.recordIndex()) >= firstOffset
                && !unsupportedIndexes.contains(error.recordIndex()))
        .findFirst()
        .map(error ->
            new QueryException(
                error.sqlState(),
                "invalid event at offset %d of partition %d of topic \"%s\": %s. To omit invalid events from queries, run ALTER SOURCE %s SET (%s = 'skip')"
                    .formatted(
                        chunk.getOffset(error.recordIndex()),
                        chunk.getPartitionId(),
                        KafkaSettings.getTopic(source),
                        error.reason(),
                        source.name(),
                        SourceEncoding.ON_INVALID_EVENT)));
  }

  /** Returns the reason of each change of the latest chunk that cannot be applied, by its index. */
  private NavigableMap<Integer, String> listUnsupportedChanges() {
    NavigableMap<Integer, String> reasons = new TreeMap<>(messages.getUnsupportedChanges());
    (plainDecoder != null
            ? plainDecoder.getErrors().stream()
            : Stream.of(messages.getNewRows(), messages.getKeys(), messages.getOldKeys())
                .flatMap(columns -> columns.getDecoderErrors().stream()))
        .filter(error -> error.sqlState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE)
        .forEach(error -> reasons.putIfAbsent(error.recordIndex(), error.reason()));
    return reasons;
  }

  private @Nullable String findError(RecordChunk chunk, int recordIndex) {
    String valueError = messages.getNewRows().getError(recordIndex);
    boolean hasRow = messages.getNewRows().hasRow(recordIndex);
    if (valueError != null || (!hasRow && source.primaryKey().isEmpty())) {
      return requireNonNullElse(valueError, "the record has no value");
    }
    for (MetadataColumn column : metadataColumns) {
      String error = column.findError(chunk, recordIndex);
      if (error != null && (hasRow || source.primaryKey().contains(column.column().name()))) {
        return error;
      }
    }
    return findKeyError(recordIndex);
  }

  private @Nullable String findKeyError(int recordIndex) {
    MessageColumns keys = messages.getKeys();
    MessageColumns newRows = messages.getNewRows();
    for (int i = 0; i < keyIndexes.length; i++) {
      boolean isInRow = newRows.hasValue(recordIndex, keyIndexes[i]);
      if (keys.hasValue(recordIndex, i)) {
        // A tombstone with this key would not delete the row.
        if (isInRow && !keys.hasEqualValue(recordIndex, i, newRows, keyIndexes[i])) {
          return "the record's key and value differ in the PRIMARY KEY column \"%s\""
              .formatted(keys.getColumnNames().get(i));
        }
      } else if (newRows.hasRow(recordIndex)
          ? !isInRow
          : !messages.getOldKeys().hasValue(recordIndex, i)) {
        String keyError = keys.getError(recordIndex);
        return keyError == null
            ? "the PRIMARY KEY column \"%s\" is missing or null"
                .formatted(keys.getColumnNames().get(i))
            : "the record's key is invalid: " + keyError;
      }
    }
    return null;
  }

  /**
   * Debezium splits an update into a deletion and an insertion only if it changes the record's key.
   */
  private boolean changesKey(int recordIndex) {
    MessageColumns oldKeys = messages.getOldKeys();
    boolean isChanged = false;
    for (int i = 0; i < keyIndexes.length; i++) {
      if (!oldKeys.hasValue(recordIndex, i)
          || !messages.getNewRows().hasValue(recordIndex, keyIndexes[i])) {
        return false;
      }
      isChanged |= !oldKeys.hasEqualValue(recordIndex, i, messages.getNewRows(), keyIndexes[i]);
    }
    return isChanged;
  }

  private void appendRow(RecordChunk chunk, int recordIndex, boolean isDeletion) {
    for (int i = 0; i < writers.size(); i++) {
      writers.get(i).appendValue(chunk, recordIndex, isDeletion, outputs.get(i));
    }
    if (partitioningIndex >= 0) {
      ((LongVector) outputs.get(partitioningIndex))
          .appendLong(
              partitioning.computePartitioning(
                  chunk.getKey(recordIndex),
                  rowCount,
                  chunk.getPartitionId(),
                  chunk.getPartitionCount()));
    }
    recordIndexes[rowCount++] = recordIndex;
  }

  private ColumnWriter createWriter(DataType.Field column) {
    boolean isDeclared = source.columns().contains(column);
    RecordField field =
        isDeclared ? source.metadataColumns().get(column.name()) : CHANGE_FIELDS.get(column);
    if (field != null) {
      MetadataColumn metadata = createMetadataColumn(column, field);
      return (chunk, recordIndex, _, output) -> metadata.appendValue(chunk, recordIndex, output);
    }
    if (!isDeclared && column.equals(SourceDefinition.TIMESTAMP)) {
      return (chunk, recordIndex, isDeletion, output) ->
          messages
              .getChangeOrder()
              .appendTimestamp(chunk, recordIndex, isDeletion, (LongVector) output);
    }
    if (!isDeclared && column.equals(SourceDefinition.POSITION)) {
      return (_, recordIndex, isDeletion, output) ->
          messages.getChangeOrder().appendPosition(recordIndex, isDeletion, (LongVector) output);
    }
    if (!isDeclared && column.equals(SourceDefinition.PARTITIONING)) {
      // It depends on the row's primary key, so appendRow computes it after the other columns.
      return (_, _, _, _) -> {};
    }
    if (!isDeclared) {
      return (_, _, isDeletion, output) -> ((BooleanVector) output).appendBoolean(isDeletion);
    }

    MessageColumns newRows = messages.getNewRows();
    MessageColumns keys = messages.getKeys();
    int valueIndex = newRows.getColumnNames().indexOf(column.name());
    int keyIndex = keys.getColumnNames().indexOf(column.name());
    return (_, recordIndex, isDeletion, output) -> {
      if (!isDeletion && newRows.hasValue(recordIndex, valueIndex)) {
        newRows.appendValue(recordIndex, valueIndex, output);
      } else if (keyIndex < 0) {
        output.appendNull();
      } else if (keys.hasValue(recordIndex, keyIndex)
          && !(isDeletion && newRows.hasRow(recordIndex))) {
        keys.appendValue(recordIndex, keyIndex, output);
      } else {
        messages.getOldKeys().appendValue(recordIndex, keyIndex, output);
      }
    };
  }

  private MetadataColumn createMetadataColumn(DataType.Field column, RecordField field) {
    String name = column.name();
    return new MetadataColumn(
        column,
        field,
        name.equals(source.eventTimeColumn())
            || source.notNullColumns().contains(name)
            || source.primaryKey().contains(name),
        KafkaSettings.getTopic(source));
  }
}
