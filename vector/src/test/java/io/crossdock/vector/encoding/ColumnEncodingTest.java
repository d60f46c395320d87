package io.crossdock.vector.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ColumnEncodingTest {
  private static final DataType PAIR =
      DataType.ofRow(
          List.of(
              new DataType.Field("a", DataType.TEXT),
              new DataType.Field("b", DataType.ofArray(DataType.INTEGER))));
  private static final List<DataType> TYPES =
      List.of(
          DataType.BOOLEAN,
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.DOUBLE,
          DataType.UUID,
          DataType.TEXT,
          DataType.ofArray(DataType.TEXT),
          PAIR,
          DataType.ofArray(PAIR));

  private static ScalarValue createValue(
      DataType type, int bitCount, double nullFraction, Random random) {
    if (random.nextDouble() < nullFraction) {
      return ScalarValue.ofNull();
    }
    long word = bitCount == 0 ? -7 : random.nextLong() >> (64 - bitCount);
    return switch (type.getPhysicalType()) {
      case BOOLEAN -> new ScalarValue.BooleanValue(word < 0);
      case INT -> new ScalarValue.LongValue((int) word);
      case LONG -> new ScalarValue.LongValue(word);
      case DOUBLE -> new ScalarValue.DoubleValue(word == 1 ? Double.NaN : word * -0.5);
      case INT128 -> new ScalarValue.Int128Value(word >> 3, ~word);
      case BYTES -> ScalarValue.ofText(Long.toString(word).repeat(Math.floorMod(word, 13)));
      case ARRAY ->
          new ScalarValue.ListValue(
              IntStream.range(0, random.nextInt(4))
                  .mapToObj(_ -> createValue(type.getElementType(), bitCount, nullFraction, random))
                  .toList());
      case ROW ->
          new ScalarValue.ListValue(
              type.fields().stream()
                  .map(field -> createValue(field.type(), bitCount, nullFraction, random))
                  .toList());
    };
  }

  private static List<ScalarValue> readValues(ColumnVector vector) {
    return IntStream.range(0, vector.getSize())
        .mapToObj(row -> ScalarValue.readRow(vector, row))
        .toList();
  }

  @Test
  void roundTripsEveryTypeWidthAndNullFraction() {
    Random random = new Random(1);
    for (DataType type : TYPES) {
      ColumnEncoder encoder = new ColumnEncoder(type);
      ColumnDecoder decoder = new ColumnDecoder(type);
      FlatVector output = FlatVector.create(type);
      for (int bitCount = 0; bitCount <= 64; bitCount += 4) {
        for (double nullFraction : new double[] {0, 0.3, 1}) {
          FlatVector input = FlatVector.create(type);
          int rowCount = random.nextBoolean() ? random.nextInt(4) : random.nextInt(1_500);
          for (int row = 0; row < rowCount; row++) {
            createValue(type, bitCount, nullFraction, random).appendTo(input);
          }
          int offset = rowCount / 3;
          List<ScalarValue> expected = readValues(input).subList(offset, rowCount);
          ByteSink sink = new ByteSink();
          sink.write(0);
          encoder.encodeRange(input, offset, expected.size(), sink);
          byte[] bytes = sink.toByteArray();
          assertThat(ColumnDecoder.getByteLength(bytes, 1)).isEqualTo(bytes.length - 1);
          assertThat(readValues(decoder.decode(bytes, 1))).isEqualTo(expected);

          int[] rows =
              IntStream.range(0, expected.size()).filter(_ -> random.nextBoolean()).toArray();
          decoder.decodeRows(bytes, 1, rows, rows.length, output);
          assertThat(readValues(output))
              .isEqualTo(Arrays.stream(rows).mapToObj(expected::get).toList());
        }
      }
    }
  }

  /** Returns the size of the compressed block, after checking that it restores {@code input}. */
  private static int roundTripCompressed(
      FlatVector input, BlockEncoder encoder, BlockDecoder decoder) {
    ByteSink sink = new ByteSink();
    sink.write(0);
    encoder.encodeRange(RowBatch.of(input.getSize(), input), 0, input.getSize(), sink);
    assertThat(readValues(decoder.decode(sink.toByteArray(), 1).getColumn(0)))
        .isEqualTo(readValues(input));
    assertThat(sink.getSize() - 1).isLessThanOrEqualTo(encoder.getUncompressedBytes());
    return sink.getSize() - 1;
  }

  private static double measureBitsPerRow(DataType type, IntFunction<ScalarValue> generator) {
    FlatVector input = FlatVector.create(type);
    IntStream.range(0, 2_001).forEach(row -> generator.apply(row).appendTo(input));
    List<DataType> types = List.of(type);
    return roundTripCompressed(
            input, new BlockEncoder(types, BlockCompression.ALL), new BlockDecoder(types))
        * 8.0
        / input.getSize();
  }

  private static double measureIntegerBits(IntToLongFunction generator) {
    return measureBitsPerRow(
        DataType.BIGINT, row -> new ScalarValue.LongValue(generator.applyAsLong(row)));
  }

  private static double measureStringBits(IntFunction<String> generator) {
    return measureBitsPerRow(DataType.TEXT, row -> ScalarValue.ofText(generator.apply(row)));
  }

  @Test
  void compressedBlocksRoundTripEveryTypeWidthAndNullFraction() {
    Random random = new Random(2);
    for (DataType type : TYPES) {
      BlockEncoder encoder = new BlockEncoder(List.of(type), BlockCompression.ALL);
      BlockDecoder decoder = new BlockDecoder(List.of(type));
      for (int bitCount = 0; bitCount <= 64; bitCount++) {
        for (double nullFraction : new double[] {0, 0.3}) {
          FlatVector input = FlatVector.create(type);
          for (int row = random.nextInt(400); row > 0; row--) {
            createValue(type, bitCount, nullFraction, random).appendTo(input);
          }
          roundTripCompressed(input, encoder, decoder);
        }
      }
    }
  }

  @Test
  void compressesMultiplesAscendingValuesAndOutliers() {
    Random random = new Random(3);
    for (long divisor : new long[] {1, 2, 3, 4_096, 1_000_000, 86_400_000_000L, (1L << 45) - 1}) {
      for (long base : new long[] {Long.MIN_VALUE, -5, Long.MAX_VALUE - 1_023 * divisor}) {
        assertThat(measureIntegerBits(_ -> base + random.nextInt(1_024) * divisor)).isLessThan(11);
      }
    }
    assertThat(measureIntegerBits(row -> row == 2_000 ? 10 : random.nextInt(100) * 100))
        .isLessThan(11);
    assertThat(measureIntegerBits(row -> row * 1_000L + random.nextInt(4))).isLessThan(4);
    assertThat(measureIntegerBits(row -> row * 7L)).isLessThan(1);
    assertThat(measureIntegerBits(row -> row == 77 ? 1L << 55 : row % 2)).isLessThan(3);
  }

  @Test
  void compressesFixedAndVariableLengthStrings() {
    Random random = new Random(4);
    for (int prefixLength = 0; prefixLength < 16; prefixLength++) {
      String format = "x".repeat(prefixLength) + "%06d";
      assertThat(measureStringBits(_ -> format.formatted(random.nextInt(1_000_000))))
          .isLessThan(25);
    }
    assertThat(measureStringBits(_ -> "https://example.com/item/" + random.nextInt(1_000_000)))
        .isLessThan(64);
  }

  @Test
  void leavesOversizedBlockUncompressed() {
    assertThat(measureStringBits(row -> "x".repeat(3_000) + row)).isGreaterThan(24_000);
  }

  @Test
  void usesOneBytePerRowForNarrowIntegersAndRepeatedStrings() {
    LongVector numbers = new LongVector(DataType.BIGINT);
    BytesVector strings = new BytesVector(DataType.TEXT);
    for (int row = 0; row < 4_000; row++) {
      numbers.appendLong(1_000_000_000_000L + row % 200);
      strings.appendString("status-" + row % 5);
    }
    List<DataType> types = List.of(DataType.BIGINT, DataType.TEXT);
    ByteSink sink = new ByteSink();
    new BlockEncoder(types).encodeRange(RowBatch.of(4_000, numbers, strings), 0, 4_000, sink);
    assertThat(sink.getSize()).isLessThan(8_200);
    RowBatch decoded = new BlockDecoder(types).decode(sink.toByteArray(), 0);
    assertThat(decoded.getColumn(1)).isInstanceOf(DictionaryVector.class);
    assertThat(readValues(decoded.getColumn(1))).isEqualTo(readValues(strings));
  }
}
