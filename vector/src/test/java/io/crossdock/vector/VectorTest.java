package io.crossdock.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.ScalarValue.DoubleValue;
import io.crossdock.vector.ScalarValue.Int128Value;
import io.crossdock.vector.ScalarValue.ListValue;
import io.crossdock.vector.ScalarValue.LongValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class VectorTest {
  static List<DataType> listTypes() {
    DataType row =
        DataType.ofRow(
            List.of(
                new DataType.Field("id", DataType.INTEGER),
                new DataType.Field("tags", DataType.ofArray(DataType.TEXT))));
    return List.of(
        DataType.BOOLEAN,
        DataType.INTEGER,
        DataType.BIGINT,
        DataType.DOUBLE,
        DataType.ofNumeric(38, 2),
        DataType.TEXT,
        row,
        DataType.ofArray(row));
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void appendsFromEveryEncodingIntoAReusedVector(DataType type) {
    Random random = new Random(1);
    FlatVector output = FlatVector.create(type);
    for (int round = 0; round < 200; round++) {
      output.clear();
      List<ScalarValue> expected = new ArrayList<>();
      for (int step = 0; step < 4; step++) {
        ColumnVector source = createRandomVector(type, random);
        int[] rows = random.ints(random.nextInt(40), 0, source.getSize()).toArray();
        output.appendRows(source, rows, 0, rows.length);
        IntStream.of(rows).forEach(row -> expected.add(ScalarValue.readRow(source, row)));
        int offset = random.nextInt(source.getSize());
        output.appendRange(source, offset, source.getSize() - offset);
        expected.addAll(readValues(source).subList(offset, source.getSize()));
      }
      assertThat(readValues(output)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void hashesDoNotDependOnTheEncoding(DataType type) {
    Random random = new Random(2);
    VectorHasher hasher = new VectorHasher();
    for (int round = 0; round < 200; round++) {
      ColumnVector vector = createRandomVector(type, random);
      assertThat(computeHashes(hasher, vector)).isEqualTo(computeHashes(hasher, vector.copy()));
    }
  }

  @Test
  void equalValuesWithDifferentBitsCompareAndHashEqually() {
    assertEqualKeys(DataType.DOUBLE, new DoubleValue(0.0), new DoubleValue(-0.0));
    assertEqualKeys(
        DataType.DOUBLE,
        new DoubleValue(Double.NaN),
        new DoubleValue(Double.longBitsToDouble(0xFFF8000000000001L)));
    assertEqualKeys(
        DataType.INTERVAL,
        new Int128Value(Intervals.packHigh(1, -1), 0),
        new Int128Value(0, 29 * Intervals.MICROS_PER_DAY));
  }

  @Test
  void ordersNanAboveInfinityAndNullLast() {
    assertThat(
            ValueOrder.compareValues(
                DataType.DOUBLE,
                new DoubleValue(Double.NaN),
                new DoubleValue(Double.POSITIVE_INFINITY)))
        .isPositive();
    assertThat(
            ValueOrder.compareValues(
                DataType.DOUBLE, ScalarValue.ofNull(), new DoubleValue(Double.NaN)))
        .isPositive();
    assertThat(
            ValueOrder.compareValues(
                DataType.TEXT, ScalarValue.ofText("z"), ScalarValue.ofText("é")))
        .isNegative();
  }

  @Test
  void convertsWideNumericsBothWays() {
    DataType type = DataType.ofNumeric(38, 2);
    for (String text :
        List.of("-0.01", "92233720368547758.08", "-999999999999999999999999999999999999.99")) {
      assertThat(ScalarValue.ofNumeric(type, new BigDecimal(text)).toBigDecimal(type))
          .isEqualTo(new BigDecimal(text));
    }
  }

  private static void assertEqualKeys(DataType type, ScalarValue first, ScalarValue second) {
    assertThat(ValueOrder.compareValues(type, first, second)).isZero();
    assertThat(computeHashes(new VectorHasher(), ConstantVector.of(type, first, 1)))
        .isEqualTo(computeHashes(new VectorHasher(), ConstantVector.of(type, second, 1)));
  }

  private static long[] computeHashes(VectorHasher hasher, ColumnVector vector) {
    long[] hashes = new long[vector.getSize()];
    hasher.hashRows(List.of(vector), vector.getSize(), hashes);
    return hashes;
  }

  private static List<ScalarValue> readValues(ColumnVector vector) {
    return IntStream.range(0, vector.getSize())
        .mapToObj(row -> ScalarValue.readRow(vector, row))
        .toList();
  }

  private static ColumnVector createRandomVector(DataType type, Random random) {
    FlatVector flat = FlatVector.create(type);
    boolean hasNulls = random.nextBoolean();
    int rowCount = 1 + random.nextInt(30);
    for (int row = random.nextInt(30); row >= 0; row--) {
      createRandomValue(type, hasNulls, random).appendTo(flat);
    }
    return switch (random.nextInt(3)) {
      case 0 -> flat;
      case 1 -> new ConstantVector(flat, rowCount);
      default -> {
        DictionaryVector dictionary = new DictionaryVector(type);
        int[] indexes = dictionary.reset(flat, rowCount);
        Arrays.setAll(indexes, _ -> random.nextInt(flat.getSize()));
        yield dictionary;
      }
    };
  }

  private static ScalarValue createRandomValue(DataType type, boolean hasNulls, Random random) {
    if (hasNulls && random.nextInt(4) == 0) {
      return ScalarValue.ofNull();
    }
    return switch (type.getPhysicalType()) {
      case BOOLEAN -> new ScalarValue.BooleanValue(random.nextBoolean());
      case INT -> new LongValue(random.nextInt());
      case LONG -> new LongValue(random.nextLong());
      case DOUBLE -> new DoubleValue(random.nextGaussian());
      case INT128 -> new Int128Value(random.nextInt(), random.nextLong());
      case BYTES ->
          ScalarValue.ofText(
              new BigInteger(200, random)
                  .setBit(200)
                  .toString(36)
                  .substring(0, random.nextInt(30)));
      case ARRAY ->
          new ListValue(
              IntStream.range(0, random.nextInt(4))
                  .mapToObj(_ -> createRandomValue(type.getElementType(), hasNulls, random))
                  .toList());
      case ROW ->
          new ListValue(
              type.fields().stream()
                  .map(field -> createRandomValue(field.type(), hasNulls, random))
                  .toList());
    };
  }

  @Test
  void eachByteOfAStringChangesItsComparisonAndItsTransientWord() {
    for (int length = 1; length < 100; length++) {
      BytesVector strings = new BytesVector(DataType.TEXT);
      strings.appendString("a".repeat(length));
      strings.appendString("a".repeat(length));
      for (int index = 0; index < length; index++) {
        strings.appendString("a".repeat(index) + "b" + "a".repeat(length - index - 1));
      }
      Set<Long> words = new HashSet<>();
      for (int row = 0; row < strings.getSize(); row++) {
        assertThat(strings.computeDifference(0, strings, row) == 0).isEqualTo(row < 2);
        words.add(
            VectorHasher.computeTransientWord(strings.getData(), strings.getStarts()[row], length));
      }
      assertThat(words).hasSize(length + 1);
    }
  }
}
