package io.crossdock.execution.testing;

import io.crossdock.vector.DataType;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;

/** A generator of the values of one column. */
public record RandomColumn(DataType type, int distinctCount, long stride, double nullFraction) {
  private static final List<DataType> TYPES =
      List.of(
          DataType.INTEGER,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.TEXT,
          DataType.TEXT,
          DataType.BOOLEAN,
          DataType.DOUBLE,
          DataType.ofNumeric(30, 2),
          DataType.ofArray(DataType.BIGINT));
  private static final long[] STRIDES = {1, 1, 37, 1_000_003, 1L << 32, 0x9E3779B97F4A7C15L};

  public static RandomColumn create(Random random, int distinctCount) {
    return new RandomColumn(
        TYPES.get(random.nextInt(TYPES.size())),
        distinctCount,
        STRIDES[random.nextInt(STRIDES.length)],
        random.nextInt(3) == 0 ? 0.05 : 0);
  }

  public Object generateValue(Random random) {
    return random.nextDouble() < nullFraction ? null : getValue(random.nextInt(distinctCount));
  }

  public Object getValue(int index) {
    long number = (index - distinctCount / 3) * stride;
    return switch (type.kind()) {
      case INTEGER -> Long.valueOf((number << 32) >> 32);
      case BIGINT -> Long.valueOf(number);
      case BOOLEAN -> Boolean.valueOf(index % 2 == 0);
      case DOUBLE -> Double.valueOf((double) number);
      case NUMERIC -> BigDecimal.valueOf(number, 2).multiply(BigDecimal.valueOf(1001));
      case ARRAY -> List.of(number, 7L);
      default -> Long.toString(number);
    };
  }
}
