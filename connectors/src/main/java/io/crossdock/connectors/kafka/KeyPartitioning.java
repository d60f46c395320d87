package io.crossdock.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.crossdock.kafka.RegistryClient;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@link SourceDefinition#PARTITIONING}. Its template is the record's key with a
 * placeholder for each value of the primary key. One primary key can have several record keys, such
 * as {@code 1} and {@code {"id":1}}, but only one for each template. A template outlives an
 * erasure, so it has only names, punctuation and a schema. Not thread-safe.
 */
final class KeyPartitioning {
  private static final long UNKNOWN = 0;
  private static final int FIRST_PLACEHOLDER = 256;
  private static final byte[] SCHEMA_START = "{\"schema\":".getBytes(UTF_8);
  private static final byte[] PAYLOAD_NAME = "\"payload\":".getBytes(UTF_8);
  private static final String PUNCTUATION = "{}\", ";

  private static final class KeyColumn {
    final int placeholder;
    final FlatVector values;

    /** Includes the quotes and the colon. */
    final byte[] memberName;

    KeyColumn(int keyIndex, String name, FlatVector values) {
      placeholder = FIRST_PLACEHOLDER + keyIndex;
      memberName = "\"%s\":".formatted(name).getBytes(UTF_8);
      this.values = values;
    }

    byte[] formatText(int row) {
      return values instanceof BytesVector bytes
          ? bytes.getBytes(row)
          : (values.getType().isInteger()
                  ? Long.toString(values.getLong(row))
                  : ValueText.format(values, row, ZoneOffset.UTC))
              .getBytes(UTF_8);
    }

    byte[] encodeAvro(int row) {
      boolean isInteger = values.getType().isInteger();
      byte[] text = isInteger ? new byte[0] : formatText(row);
      long number = isInteger ? values.getLong(row) : text.length;
      ByteBuffer output = ByteBuffer.allocate(ByteUtils.sizeOfVarlong(number) + text.length);
      ByteUtils.writeVarlong(number, output);
      return output.put(text).array();
    }
  }

  private final List<KeyColumn> columns = new ArrayList<>();
  private final CRC32 checksum = new CRC32();

  /** {@code vectors} will have the values of {@code columnNames}. */
  KeyPartitioning(List<String> primaryKey, List<String> columnNames, List<FlatVector> vectors) {
    for (int i = 0; i < primaryKey.size(); i++) {
      int index = columnNames.indexOf(primaryKey.get(i));
      if (index >= 0 && hasOneTextPerValue(vectors.get(index).getType())) {
        columns.add(new KeyColumn(i, primaryKey.get(i), vectors.get(index)));
      }
    }
  }

  long computePartitioning(byte @Nullable [] key, int row, int partitionId, int partitionCount) {
    if (key == null || key.length == 0 || partitionId >= partitionCount) {
      return UNKNOWN;
    }
    checksum.reset();
    checksum.update(key);
    // The default partitioners of the Java client and of librdkafka.
    int partitioners =
        (Utils.toPositive(Utils.murmur2(key)) % partitionCount == partitionId ? 1 : 0)
            | (checksum.getValue() % partitionCount == partitionId ? 2 : 0);
    if (partitioners == 0) {
      return UNKNOWN;
    }
    long template = hashTextTemplate(key, row);
    if (template == UNKNOWN) {
      template = hashAvroTemplate(key, row);
    }
    return template == UNKNOWN
        ? UNKNOWN
        : (addToken(template, partitionCount) & ~SourceDefinition.PARTITIONER_MASK) | partitioners;
  }

  /** Accepts a plain value, a JSON string, and a JSON object with or without a schema wrapper. */
  private long hashTextTemplate(byte[] key, int row) {
    long hash = 1;
    int offset = 0;
    int payloadOffset = hasBytes(key, 0, SCHEMA_START) ? Bytes.indexOf(key, PAYLOAD_NAME) : -1;
    if (payloadOffset >= 0) {
      offset = payloadOffset + PAYLOAD_NAME.length;
      hash = hashPrefix(key, offset);
    }
    KeyColumn expectedColumn = columns.size() == 1 ? columns.getFirst() : null;
    byte[] expectedValue = expectedColumn == null ? null : expectedColumn.formatText(row);
    while (offset < key.length) {
      KeyColumn namedColumn = findNamedColumn(key, offset);
      if (namedColumn != null) {
        if (expectedValue == null || columns.size() > 1) {
          expectedValue = namedColumn.formatText(row);
        }
        expectedColumn = namedColumn;
        hash = addToken(hash, -namedColumn.placeholder);
        offset += namedColumn.memberName.length;
      } else if (expectedColumn != null
          && expectedValue != null
          && hasBytes(key, offset, expectedValue)) {
        hash = addToken(hash, expectedColumn.placeholder);
        offset += expectedValue.length;
        expectedValue = null;
      } else if (PUNCTUATION.indexOf(key[offset]) >= 0) {
        hash = addToken(hash, key[offset++]);
      } else {
        return UNKNOWN;
      }
    }
    return hash;
  }

  /** Accepts a registry's message that has the primary key's values in order, without unions. */
  private long hashAvroTemplate(byte[] key, int row) {
    if (key[0] != 0 || columns.isEmpty()) {
      return UNKNOWN;
    }
    int offset = RegistryClient.PREFIX_BYTES;
    for (KeyColumn column : columns) {
      byte[] value = column.encodeAvro(row);
      if (!hasBytes(key, offset, value)) {
        return UNKNOWN;
      }
      offset += value.length;
    }
    return offset == key.length ? hashPrefix(key, RegistryClient.PREFIX_BYTES) : UNKNOWN;
  }

  private @Nullable KeyColumn findNamedColumn(byte[] key, int offset) {
    for (KeyColumn column : columns) {
      if (hasBytes(key, offset, column.memberName)) {
        return column;
      }
    }
    return null;
  }

  private static boolean hasBytes(byte[] key, int offset, byte[] expected) {
    int end = offset + expected.length;
    return end <= key.length && Arrays.equals(key, offset, end, expected, 0, expected.length);
  }

  private static long hashPrefix(byte[] key, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(key, 0, length).asLong();
  }

  /** Results are stored. After a change, records would no longer match their erased changes. */
  private static long addToken(long hash, int token) {
    return (Long.rotateLeft(hash, 29) ^ token) * 0x9E3779B97F4A7C15L;
  }

  /** Equal values of the other types can have different texts, as 1.0 and 1.00 have. */
  private static boolean hasOneTextPerValue(DataType type) {
    return type.isInteger()
        || (List.of(TypeKind.TEXT, TypeKind.BYTEA, TypeKind.UUID).contains(type.kind())
            && !type.isBlankPadded());
  }
}
