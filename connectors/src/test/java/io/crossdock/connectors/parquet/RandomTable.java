package io.crossdock.connectors.parquet;

import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScalarValue.BooleanValue;
import io.crossdock.vector.ScalarValue.BytesValue;
import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.ScalarValue.ListValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Seeded columns whose distributions change along the rows, so that encodings change within a
 * chunk.
 */
record RandomTable(List<TableColumn> columns, List<RowBatch> batches) {
  static final List<DataType> FLAT_TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.REAL,
          DataType.DOUBLE,
          DataType.ofNumeric(9, 2),
          DataType.ofNumeric(18, 4),
          DataType.ofNumeric(19, 0),
          DataType.ofNumeric(38, 10),
          DataType.TEXT,
          DataType.TEXT,
          DataType.BYTEA,
          DataType.JSON,
          DataType.UUID,
          DataType.DATE,
          DataType.TIME,
          DataType.TIMESTAMP,
          DataType.TIMESTAMPTZ,
          DataType.INTERVAL);

  private static final double[] SPECIAL_DOUBLES = {
    Double.NaN, -0.0, 0.0, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY
  };
  private static final double[] NULL_FRACTIONS = {0, 0, 0, 0.01, 0.5, 0.99, 1};
  private static final List<String> TEXT_PREFIXES =
      List.of("", "é", "shipment-", "x".repeat(47) + "é€", "€".repeat(20));

  /** Numbers of {@code bitCount} random bits, or the row index, from which values are derived. */
  private record Distribution(
      boolean isSorted, int bitCount, double nullFraction, String textPrefix) {
    static Distribution create(Random random) {
      int bitCount = random.nextBoolean() ? random.nextInt(8) : random.nextInt(65);
      return new Distribution(
          random.nextInt(4) == 0,
          bitCount,
          NULL_FRACTIONS[random.nextInt(NULL_FRACTIONS.length)],
          TEXT_PREFIXES.get(random.nextInt(TEXT_PREFIXES.size())));
    }
  }

  static DataType createNestedType(Random random, int depth) {
    return switch (depth == 0 ? 3 : random.nextInt(4)) {
      case 0 -> DataType.ofArray(createNestedType(random, depth - 1));
      case 1 -> DataType.ofMap(DataType.INTEGER, createNestedType(random, depth - 1));
      case 2 ->
          DataType.ofRow(
              IntStream.rangeClosed(0, random.nextInt(3))
                  .mapToObj(i -> new DataType.Field("f" + i, createNestedType(random, depth - 1)))
                  .toList());
      default -> FLAT_TYPES.get(random.nextInt(FLAT_TYPES.size()));
    };
  }

  static RandomTable create(Random random, List<DataType> types, int rowCount) {
    List<Distribution> distributions =
        new ArrayList<>(types.stream().map(_ -> Distribution.create(random)).toList());
    List<RowBatch> batches = new ArrayList<>();
    for (int start = 0; start < rowCount; ) {
      int count = Math.min(rowCount - start, 1 + random.nextInt(RowBatch.MAX_ROW_COUNT));
      List<ColumnVector> vectors = new ArrayList<>();
      for (int i = 0; i < types.size(); i++) {
        if (random.nextInt(12) == 0) {
          distributions.set(i, Distribution.create(random));
        }
        FlatVector values = FlatVector.create(types.get(i));
        for (int row = start; row < start + count; row++) {
          generateValue(random, types.get(i), distributions.get(i), row).appendTo(values);
        }
        vectors.add(encodeVector(random, values, distributions.get(i)));
      }
      batches.add(new RowBatch(vectors, count));
      start += count;
    }
    return new RandomTable(
        IntStream.range(0, types.size())
            .mapToObj(i -> TableColumn.of("c" + i, types.get(i)))
            .toList(),
        batches);
  }

  /** Returns one column of random timestamps, each repeated {@code runLength} times. */
  static RandomTable createRuns(Random random, int runLength, int batchCount) {
    List<RowBatch> batches = new ArrayList<>();
    for (int i = 0; i < batchCount; i++) {
      FlatVector values = FlatVector.create(DataType.TIMESTAMP);
      random
          .longs(RowBatch.MAX_ROW_COUNT / runLength, 0, 1L << 56)
          .forEach(micros ->
              Collections.nCopies(runLength, new LongValue(micros))
                  .forEach(value -> value.appendTo(values)));
      batches.add(RowBatch.of(values.getSize(), values));
    }
    return new RandomTable(List.of(TableColumn.of("c0", DataType.TIMESTAMP)), batches);
  }

  private static ColumnVector encodeVector(
      Random random, FlatVector values, Distribution distribution) {
    if (distribution.isSorted() || random.nextInt(3) > 0) {
      return values;
    }
    if (random.nextInt(4) == 0) {
      return new ConstantVector(values, values.getSize());
    }
    DictionaryVector vector = new DictionaryVector(values.getType());
    int[] indexes = vector.reset(values, values.getSize());
    for (int row = 0; row < values.getSize(); row++) {
      indexes[row] = random.nextInt(values.getSize());
    }
    return vector;
  }

  private static ScalarValue generateValue(
      Random random, DataType type, Distribution distribution, int row) {
    if (random.nextDouble() < distribution.nullFraction()) {
      return ScalarValue.ofNull();
    }
    long bits =
        distribution.bitCount() == 0
            ? 0
            : random.nextLong() >> (Long.SIZE - distribution.bitCount());
    long number =
        distribution.isSorted() ? row : bits * (distribution.bitCount() % 2 == 0 ? 1 : 1_000_003);
    return switch (type.kind()) {
      case BOOLEAN -> new BooleanValue(number > 0);
      case SMALLINT -> new LongValue((short) number);
      case INTEGER -> new LongValue((int) number);
      case DATE -> new LongValue(number % 1_000_000);
      case TIME -> new LongValue(Math.floorMod(number, 86_400_000_000L));
      case TIMESTAMP, TIMESTAMPTZ -> new LongValue(number % (1L << 56));
      case REAL, DOUBLE ->
          new DoubleValue(
              distribution.bitCount() % 3 == 0 && random.nextInt(1000) == 0
                  ? SPECIAL_DOUBLES[random.nextInt(SPECIAL_DOUBLES.length)]
                  : (float) (number / 8.0));
      case NUMERIC ->
          ScalarValue.ofNumeric(
              type,
              new BigDecimal(
                  BigInteger.valueOf(number)
                      .pow(type.precision() > 18 ? 3 : 1)
                      .remainder(BigInteger.TEN.pow(type.precision())),
                  type.scale()));
      case JSON -> ScalarValue.ofText(" ".repeat(distribution.bitCount() % 3) + "[" + number + "]");
      case TEXT -> ScalarValue.ofText(distribution.textPrefix() + (number == 0 ? "" : number));
      case BYTEA ->
          new BytesValue(BigInteger.valueOf(number).pow(distribution.bitCount() % 9).toByteArray());
      case UUID, INTERVAL -> new Int128Value(number, number * 31);
      case ARRAY ->
          new ListValue(
              IntStream.range(0, random.nextInt(4))
                  .mapToObj(_ -> generateValue(random, type.getElementType(), distribution, row))
                  .toList());
      case MAP ->
          new ListValue(
              IntStream.range(0, random.nextInt(3))
                  .<ScalarValue>mapToObj(key ->
                      new ListValue(
                          List.of(
                              new LongValue(key),
                              generateValue(
                                  random,
                                  type.getElementType().fields().getLast().type(),
                                  distribution,
                                  row))))
                  .toList());
      case ROW ->
          new ListValue(
              type.fields().stream()
                  .map(field -> generateValue(random, field.type(), distribution, row))
                  .toList());
      default -> new LongValue(number);
    };
  }

  List<List<ScalarValue>> getRows() {
    return batches.stream().flatMap(batch -> ParquetFixture.toRows(batch).stream()).toList();
  }
}
