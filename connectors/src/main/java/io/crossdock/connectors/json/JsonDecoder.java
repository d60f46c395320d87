package io.crossdock.connectors.json;

import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.text.JsonScanner;
import io.crossdock.vector.text.TextBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes JSON objects straight from bytes into vectors. A missing field is NULL, an unknown field
 * is ignored, and the last of a repeated field counts. Every declared column is validated, so the
 * set of valid records does not depend on which columns are returned. Not thread-safe.
 *
 * <p>Records of one producer nearly always have the same layout. For each member position, the
 * decoder remembers the bytes from the previous value to the start of this value, and skips them
 * with word comparisons. It parses a field name only where those bytes differ. {@link
 * LayoutDecoder} takes the records in which none differ.
 */
public final class JsonDecoder {
  /** Why the record at {@code recordIndex} has no row. */
  public record RecordError(int recordIndex, SqlState sqlState, String reason) {}

  /** A JSON or JSONB column reads this string as the JSON value null, and null as SQL NULL. */
  public static final String JSON_NULL_MARKER = "\0json null\0";

  private static final int MAX_PREDICTED_MEMBERS = 256;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** A schema registry's serializer writes a zero byte and a schema id before the JSON. */
  private static final int SCHEMA_REGISTRY_PREFIX_BYTES = 1 + Integer.BYTES;

  private final FieldDecoder[] fields;
  private final FieldDecoder[] outputFields;
  private final List<FlatVector> outputs;
  private final @Nullable FieldDecoder requiredField;
  private final FieldNames names;
  private final LayoutDecoder layoutDecoder;
  private final MemberPrefix[] prefixes = new MemberPrefix[MAX_PREDICTED_MEMBERS];
  private final JsonScanner scanner = new JsonScanner();
  private final TextBuffer name = new TextBuffer();
  private final List<RecordError> errors = new ArrayList<>();
  private int[] recordIndexes = new int[0];
  private FieldDecoder[] notNullFields = new FieldDecoder[0];
  private boolean isSource;
  private boolean requiresDeclaredMember;
  private boolean hasDeclaredMember;
  private boolean hasSkippedMember;
  private long recordNumber;
  private int slot;

  /**
   * Creates a decoder that returns the columns at {@code outputColumnIndexes}.
   *
   * @param requiredColumnIndex the event time column, in which NULL is an error, or -1
   */
  public JsonDecoder(
      List<DataType.Field> columns,
      int[] outputColumnIndexes,
      int requiredColumnIndex,
      JsonOptions options) {
    JsonValueConverter converter = new JsonValueConverter(options);
    fields =
        columns.stream()
            .map(column -> new FieldDecoder(column, converter))
            .toArray(FieldDecoder[]::new);
    outputFields =
        Arrays.stream(outputColumnIndexes).mapToObj(i -> fields[i]).toArray(FieldDecoder[]::new);
    outputs =
        Arrays.stream(outputColumnIndexes)
            .mapToObj(i -> FlatVector.create(columns.get(i).type()))
            .toList();
    requiredField = requiredColumnIndex < 0 ? null : fields[requiredColumnIndex];
    names = new FieldNames(columns);
    layoutDecoder = new LayoutDecoder(fields);
    Arrays.setAll(prefixes, _ -> new MemberPrefix());
  }

  /**
   * Creates a decoder of the events of {@code source} that returns {@code columnNames}. It rejects
   * a non-empty object without any declared field, such as an envelope, whose content would all be
   * lost.
   */
  public static JsonDecoder forSource(SourceDefinition source, List<String> columnNames) {
    List<String> declaredNames = source.columns().stream().map(DataType.Field::name).toList();
    JsonDecoder decoder =
        new JsonDecoder(
            source.columns(),
            columnNames.stream().mapToInt(declaredNames::indexOf).toArray(),
            source.eventTimeColumn() == null ? -1 : declaredNames.indexOf(source.eventTimeColumn()),
            JsonOptions.parseSourceOptions(source.options()));
    decoder.notNullFields =
        source.notNullColumns().stream()
            .map(columnName -> decoder.fields[declaredNames.indexOf(columnName)])
            .toArray(FieldDecoder[]::new);
    decoder.isSource = true;
    // The record's key can have the columns of the primary key.
    decoder.requiresDeclaredMember = !source.primaryKey().containsAll(declaredNames);
    return decoder;
  }

  /** Returns a row for each valid record, in order. The batch is valid until the next call. */
  public RowBatch decodeRecords(BytesVector payloads) {
    outputs.forEach(FlatVector::clear);
    errors.clear();
    if (recordIndexes.length < payloads.getSize()) {
      recordIndexes = new int[Math.max(payloads.getSize(), RowBatch.MAX_ROW_COUNT)];
    }
    int rowCount = 0;
    for (int first = 0; first < payloads.getSize(); first += FieldDecoder.SLOT_COUNT) {
      long validMask =
          decodeBlock(
              payloads, first, Math.min(FieldDecoder.SLOT_COUNT, payloads.getSize() - first));
      for (int column = 0; column < outputFields.length; column++) {
        outputFields[column].appendValues(validMask, payloads.getData(), outputs.get(column));
      }
      for (; validMask != 0; validMask &= validMask - 1) {
        recordIndexes[rowCount++] = first + Long.numberOfTrailingZeros(validMask);
      }
    }
    return new RowBatch(outputs, rowCount);
  }

  /**
   * Leaves the values of {@code count} records in the fields, and returns the mask of the valid
   * ones.
   */
  private long decodeBlock(BytesVector payloads, int firstRecord, int count) {
    for (FieldDecoder field : fields) {
      field.startBlock();
    }
    long validMask = layoutDecoder.decodeBlock(payloads, firstRecord, count);
    validMask &= requiredField == null ? -1 : requiredField.getNonNullMask();
    for (FieldDecoder field : notNullFields) {
      validMask &= field.getNonNullMask();
    }
    for (FieldDecoder field : fields) {
      field.clearSlots(~validMask);
    }
    for (long remaining = ~validMask & (-1L >>> -count);
        remaining != 0;
        remaining &= remaining - 1) {
      int i = firstRecord + Long.numberOfTrailingZeros(remaining);
      RecordError error =
          payloads.isNull(i)
              ? createError(i, "the record has no value")
              : decodeRecord(
                  i, payloads.getData(), payloads.getStarts()[i], payloads.getLengths()[i]);
      if (error == null) {
        validMask |= Long.lowestOneBit(remaining);
      } else {
        errors.add(error);
      }
    }
    return validMask;
  }

  /** Returns, for each row of the last batch, the index of its record. */
  public int[] getRecordIndexes() {
    return recordIndexes;
  }

  /** Returns the invalid records of the last call, in order. */
  public List<RecordError> getErrors() {
    return errors;
  }

  private boolean hasValue(FieldDecoder field) {
    return (field.getNonNullMask() & (1L << slot)) != 0;
  }

  private static RecordError createError(int recordIndex, String reason) {
    return new RecordError(recordIndex, SqlState.INVALID_TEXT_REPRESENTATION, reason);
  }

  /** Leaves the record's values in the fields, or returns the reason why it is invalid. */
  private @Nullable RecordError decodeRecord(int recordIndex, byte[] data, int start, int length) {
    recordNumber++;
    slot = recordIndex % FieldDecoder.SLOT_COUNT;
    hasDeclaredMember = false;
    hasSkippedMember = false;
    try {
      int memberCount = decodeMembers(data, start, start + length, null);
      if (layoutDecoder.needsLayout() && memberCount < MAX_PREDICTED_MEMBERS) {
        layoutDecoder.offerLayout(Arrays.asList(prefixes).subList(0, memberCount));
      }
    } catch (QueryException e) {
      QueryException error = decodeEffectiveMembers(data, start, start + length, e);
      if (error != null) {
        return new RecordError(recordIndex, error.getSqlState(), error.getMessage());
      }
    }
    if (requiresDeclaredMember && hasSkippedMember && !hasDeclaredMember) {
      return createError(recordIndex, "no field of the event is a column of the source");
    }
    for (FieldDecoder field : notNullFields) {
      if (!hasValue(field)) {
        return createError(
            recordIndex,
            "the NOT NULL column \"%s\" is missing or null".formatted(field.getName()));
      }
    }
    return requiredField == null || hasValue(requiredField)
        ? null
        : createError(
            recordIndex,
            "the event time column \"%s\" is missing or null".formatted(requiredField.getName()));
  }

  /**
   * Decodes a record again after {@code firstError}, without the members that a later one
   * overrides. Returns the error that remains, if any.
   */
  private @Nullable QueryException decodeEffectiveMembers(
      byte[] data, int start, int end, QueryException firstError) {
    recordNumber++;
    Map<FieldDecoder, Integer> valueStarts = new LinkedHashMap<>();
    try {
      decodeMembers(data, start, end, valueStarts);
    } catch (QueryException _) {
      return firstError;
    }
    try {
      valueStarts.forEach((field, valueStart) -> field.decodeValue(slot, scanner, valueStart, end));
      return null;
    } catch (QueryException e) {
      return e;
    }
  }

  /**
   * Returns the member count. With {@code valueStarts}, only collects the position of each field's
   * value in it.
   */
  private int decodeMembers(
      byte[] data, int start, int end, @Nullable Map<FieldDecoder, Integer> valueStarts) {
    scanner.reset(data, start, end - start);
    int position = start;
    for (int member = 0; ; member++) {
      if (member > 0 && position == end - 1 && data[position] == '}') {
        return member;
      }
      MemberPrefix prefix = prefixes[Math.min(member, MAX_PREDICTED_MEMBERS - 1)];
      int valueStart = prefix.matchBytes(data, position, end);
      if (valueStart < 0) {
        valueStart = parseMemberPrefix(prefix, member == 0, position, end);
        if (valueStart < 0) {
          return member;
        }
      }
      int fieldIndex = prefix.getFieldIndex();
      if (fieldIndex >= 0 && fields[fieldIndex].acceptName(recordNumber, prefix.isExactName())) {
        hasDeclaredMember = true;
        if (valueStarts == null) {
          position = fields[fieldIndex].decodeValue(slot, scanner, valueStart, end);
          continue;
        }
        valueStarts.put(fields[fieldIndex], valueStart);
      } else {
        hasSkippedMember = true;
      }
      scanner.setPosition(valueStart);
      scanner.skipValue();
      position = scanner.getPosition();
    }
  }

  /** Parses up to the next value and returns its position, or -1 at the end of the record. */
  private int parseMemberPrefix(MemberPrefix prefix, boolean isFirst, int position, int end) {
    byte[] data = scanner.getData();
    int markEnd = Math.min(end, position + BYTE_ORDER_MARK.length);
    boolean hasMark =
        isFirst
            && Arrays.equals(data, position, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    scanner.setPosition(hasMark ? markEnd : position);
    if (isFirst) {
      if (isSource && end - position > SCHEMA_REGISTRY_PREFIX_BYTES && data[position] == 0) {
        scanner.setPosition(position + SCHEMA_REGISTRY_PREFIX_BYTES);
      }
      scanner.expectToken('{');
    }
    if (scanner.peekToken() == '}') {
      scanner.expectToken('}');
      scanner.expectEnd();
      return -1;
    }
    if (!isFirst) {
      scanner.expectToken(',');
    }
    scanner.readString(name);
    scanner.expectToken(':');
    scanner.peekToken();
    String fieldName = name.toString();
    int exactIndex = names.findExact(fieldName);
    prefix.rememberBytes(
        data,
        position,
        scanner.getPosition(),
        exactIndex >= 0 ? exactIndex : names.findIgnoringCase(fieldName),
        exactIndex >= 0);
    return scanner.getPosition();
  }
}
