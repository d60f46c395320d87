package io.crossdock.parquet.read;

import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.HybridCalendar;
import io.crossdock.parquet.format.LeafColumn;
import io.crossdock.parquet.format.LeafColumn.Representation;
import io.crossdock.parquet.format.ParquetFormatException;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Intervals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.ValueOrder;
import io.crossdock.vector.encoding.ByteSink;
import java.nio.ByteBuffer;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Converts the statistics of one column to bounds, and ignores those that cannot be trusted: an
 * undefined or legacy sort order, a malformed value, a NaN, or a minimum above the maximum.
 */
public final class StatisticsDecoder {
  private final LeafColumn leaf;
  private final DataType type;
  private final boolean hasColumnOrders;
  private final ValueDecoder valueDecoder;
  private final ByteSink plainBytes = new ByteSink();

  public StatisticsDecoder(LeafColumn leaf, DataType type, boolean hasColumnOrders) {
    this.leaf = leaf;
    this.type = type;
    this.hasColumnOrders = hasColumnOrders;
    this.valueDecoder = new ValueDecoder(leaf, type);
  }

  public ColumnBounds decodeChunkBounds(ColumnMetaData chunk) {
    Statistics statistics = chunk.statistics;
    if (statistics == null) {
      return createBounds(null, null, -1, chunk.num_values, false);
    }
    ByteBuffer min = statistics.min_value;
    ByteBuffer max = statistics.max_value;
    if (min == null && max == null && hasSignedOrder()) {
      min = statistics.min;
      max = statistics.max;
    }
    long nullCount = statistics.isSetNull_count() ? statistics.null_count : -1;
    return createBounds(
        min,
        max,
        nullCount,
        chunk.num_values,
        statistics.isSetNan_count() && statistics.nan_count == 0);
  }

  public ColumnBounds decodePageBounds(ColumnIndex index, int page, int rowCount) {
    long nullCount = index.isSetNull_counts() ? index.null_counts.get(page) : -1;
    if (index.null_pages.get(page)) {
      // Some writers mark a page without statistics as a NULL page, so the count must confirm it.
      return createBounds(null, null, nullCount == rowCount ? nullCount : -1, rowCount, false);
    }
    return createBounds(
        index.min_values.get(page),
        index.max_values.get(page),
        nullCount,
        rowCount,
        index.isSetNan_counts() && index.nan_counts.get(page) == 0);
  }

  /** Returns true if the deprecated signed comparison agrees with the order of the SQL type. */
  private boolean hasSignedOrder() {
    return leaf.typeLength() == 0
        && leaf.storageType() != Type.BYTE_ARRAY
        && leaf.representation() != Representation.UNSIGNED;
  }

  private ColumnBounds createBounds(
      @Nullable ByteBuffer minBytes,
      @Nullable ByteBuffer maxBytes,
      long nullCount,
      long rowCount,
      boolean hasNoNan) {
    boolean mayHaveNulls = leaf.maxDefinitionLevel() > 0 && nullCount != 0;
    boolean hasOrder =
        leaf.storageType() != Type.INT96
            && type.kind() != TypeKind.INTERVAL
            && !type.isUnconstrainedNumeric()
            && !type.hasCustomStringOrder()
            && (hasColumnOrders || hasSignedOrder());
    if (minBytes == null || maxBytes == null || !hasOrder) {
      return new ColumnBounds(
          ScalarValue.ofNull(),
          ScalarValue.ofNull(),
          mayHaveNulls,
          !mayHaveNulls || nullCount != rowCount);
    }
    ScalarValue min = decodeValue(minBytes);
    ScalarValue max = decodeValue(maxBytes);
    if (min.isNull()
        || max.isNull()
        || isNan(min)
        || isNan(max)
        || !keepsOrder(min)
        || ValueOrder.compareValues(type, min, max) > 0) {
      return new ColumnBounds(ScalarValue.ofNull(), ScalarValue.ofNull(), mayHaveNulls, true);
    }
    if (type.kind() == TypeKind.UUID
        && min instanceof Int128Value least
        && max instanceof Int128Value greatest) {
      return widenUuidBounds(least, greatest, mayHaveNulls);
    }
    // Writers leave NaN out of the bounds, and SQL orders it above every number.
    return new ColumnBounds(
        min, type.isFloatingPoint() && !hasNoNan ? ScalarValue.ofNull() : max, mayHaveNulls, true);
  }

  /**
   * Some writers compare the bytes or the halves of UUIDs as signed numbers. Given that {@code min}
   * is at most {@code max} in unsigned order, all these orders agree up to the first byte in which
   * the two differ, so only the later bytes are discarded.
   */
  private static ColumnBounds widenUuidBounds(
      Int128Value min, Int128Value max, boolean mayHaveNulls) {
    long highMask = getSuffixMask(min.high() ^ max.high());
    long lowMask = min.high() == max.high() ? getSuffixMask(min.low() ^ max.low()) : -1;
    return new ColumnBounds(
        new Int128Value(min.high() & ~highMask, min.low() & ~lowMask),
        new Int128Value(max.high() | highMask, max.low() | lowMask),
        mayHaveNulls,
        true);
  }

  /** Returns the bits below the most significant non-zero byte of {@code difference}. */
  private static long getSuffixMask(long difference) {
    int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(difference | 1);
    return (1L << (highestBit / Byte.SIZE * Byte.SIZE)) - 1;
  }

  /** A calendar conversion can exchange early timestamps around a change of the zone offset. */
  private boolean keepsOrder(ScalarValue min) {
    return leaf.calendar() == null
        || type.kind() == TypeKind.DATE
        || ((ScalarValue.LongValue) min).value()
            >= HybridCalendar.FIRST_COMMON_MICROS + Intervals.MICROS_PER_DAY;
  }

  private static boolean isNan(ScalarValue value) {
    return value instanceof ScalarValue.DoubleValue(double number) && Double.isNaN(number);
  }

  /** Returns NULL for a malformed value. */
  private ScalarValue decodeValue(ByteBuffer bytes) {
    plainBytes.clear();
    if (leaf.storageType() == Type.BYTE_ARRAY) {
      plainBytes.writeInt(bytes.remaining());
    }
    plainBytes.write(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining());
    ByteSource input = new ByteSource(plainBytes.getBytes(), 0, plainBytes.getSize());
    try {
      ScalarValue value =
          ScalarValue.readRow(valueDecoder.decodeValues(Encoding.PLAIN, input, 1), 0);
      return input.available() == 0 || leaf.storageType() == Type.BYTE_ARRAY
          ? value
          : ScalarValue.ofNull();
    } catch (ParquetFormatException | QueryException _) {
      return ScalarValue.ofNull();
    }
  }
}
