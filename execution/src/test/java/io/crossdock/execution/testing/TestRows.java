package io.crossdock.execution.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Converts between batches and rows of Java values: null, Boolean, Long, Double, String, BigDecimal
 * and List.
 */
public final class TestRows {
  private TestRows() {}

  public static List<Object> createRow(Object... values) {
    return Arrays.asList(values);
  }

  public static ScalarValue toScalar(DataType type, Object value) {
    return switch (value) {
      case null -> ScalarValue.ofNull();
      case ScalarValue scalar -> scalar;
      case Boolean flag -> new ScalarValue.BooleanValue(flag);
      case Double number -> new ScalarValue.DoubleValue(number);
      case BigDecimal number -> ScalarValue.ofNumeric(type, number);
      case Number number -> new ScalarValue.LongValue(number.longValue());
      case List<?> elements ->
          new ScalarValue.ListValue(
              elements.stream().map(element -> toScalar(type.getElementType(), element)).toList());
      default -> ScalarValue.ofText((String) value);
    };
  }

  public static Object toObject(DataType type, ScalarValue value) {
    if (type.kind() == TypeKind.NUMERIC && !value.isNull()) {
      return value.toBigDecimal(type);
    }
    return switch (value) {
      case ScalarValue.NullValue _ -> null;
      case ScalarValue.BooleanValue flag -> flag.value();
      case ScalarValue.LongValue number -> number.value();
      case ScalarValue.DoubleValue number -> number.value();
      case ScalarValue.BytesValue bytes -> bytes.toString();
      case ScalarValue.ListValue list ->
          list.values().stream().map(element -> toObject(type.getElementType(), element)).toList();
      case ScalarValue.Int128Value wide -> wide;
    };
  }

  public static List<List<Object>> readRows(RowBatch batch) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < batch.rowCount(); row++) {
      List<Object> values = new ArrayList<>();
      for (ColumnVector column : batch.columns()) {
        assertThat(column.getSize() == batch.rowCount()).isTrue();
        values.add(toObject(column.getType(), ScalarValue.readRow(column, row)));
      }
      rows.add(values);
    }
    return rows;
  }

  /**
   * Divides rows into batches of random sizes and encodings. Consecutive batches can share a
   * dictionary.
   */
  public static List<RowBatch> createBatches(
      List<DataType> types, List<List<Object>> rows, Random random) {
    List<RowBatch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); ) {
      List<List<Object>> block =
          rows.subList(
              start, Math.min(rows.size(), start + 1 + random.nextInt(3 * RowBatch.MAX_ROW_COUNT)));
      start += block.size();
      List<DictionaryVector> columns =
          IntStream.range(0, types.size())
              .mapToObj(i -> encodeColumn(types.get(i), block, i))
              .toList();
      for (int offset = 0; offset < block.size(); ) {
        int count =
            Math.min(
                block.size() - offset,
                1 + random.nextInt(random.nextInt(4) == 0 ? 3 : RowBatch.MAX_ROW_COUNT));
        List<ColumnVector> slices = new ArrayList<>();
        for (DictionaryVector column : columns) {
          slices.add(sliceColumn(column, offset, count, random));
        }
        batches.add(new RowBatch(slices, count));
        offset += count;
      }
    }
    return batches;
  }

  /** Returns the multiset of {@code rows}. */
  public static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  private static DictionaryVector encodeColumn(DataType type, List<List<Object>> rows, int column) {
    FlatVector dictionary = FlatVector.create(type);
    DictionaryVector vector = new DictionaryVector(type);
    int[] indexes = vector.reset(dictionary, rows.size());
    Map<Object, Integer> entries = new HashMap<>();
    for (int row = 0; row < rows.size(); row++) {
      indexes[row] =
          entries.computeIfAbsent(
              rows.get(row).get(column),
              value -> {
                toScalar(type, value).appendTo(dictionary);
                return dictionary.getSize() - 1;
              });
    }
    return vector;
  }

  private static ColumnVector sliceColumn(
      DictionaryVector column, int offset, int count, Random random) {
    DictionaryVector slice = new DictionaryVector(column.getType());
    System.arraycopy(column.getIndexes(), offset, slice.reset(column.getBase(), count), 0, count);
    if (Arrays.stream(slice.getIndexes(), 0, count).distinct().count() == 1
        && random.nextBoolean()) {
      return ConstantVector.of(column.getType(), ScalarValue.readRow(slice, 0), count);
    }
    return random.nextBoolean() ? slice : slice.copy();
  }
}
