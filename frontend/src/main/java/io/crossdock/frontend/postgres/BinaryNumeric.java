package io.crossdock.frontend.postgres;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/** PostgreSQL's binary format of NUMERIC: a header and digits in base 10,000. */
final class BinaryNumeric {
  private static final int DECIMAL_DIGITS_PER_GROUP = 4;
  private static final int GROUP_BASE = 10_000;
  private static final int POSITIVE_SIGN = 0;
  private static final int NEGATIVE_SIGN = 0x4000;
  private static final int MAX_GROUP_COUNT = 100;

  private BinaryNumeric() {}

  /** Writes {@code number}, whose scale must not be negative. */
  static void writeNumber(BigDecimal number, MessageWriter writer) {
    int fractionGroupCount = Math.ceilDiv(number.scale(), DECIMAL_DIGITS_PER_GROUP);
    BigInteger remaining =
        number.abs().setScale(fractionGroupCount * DECIMAL_DIGITS_PER_GROUP).unscaledValue();
    Deque<Integer> groups = new ArrayDeque<>();
    while (remaining.signum() > 0) {
      BigInteger[] quotientAndRemainder =
          remaining.divideAndRemainder(BigInteger.valueOf(GROUP_BASE));
      groups.addFirst(quotientAndRemainder[1].intValue());
      remaining = quotientAndRemainder[0];
    }
    int weight = groups.isEmpty() ? 0 : groups.size() - fractionGroupCount - 1;
    while (!groups.isEmpty() && groups.getLast() == 0) {
      groups.removeLast();
    }
    writer.putShort(groups.size()).putShort(weight);
    writer.putShort(number.signum() < 0 ? NEGATIVE_SIGN : POSITIVE_SIGN).putShort(number.scale());
    groups.forEach(writer::putShort);
  }

  static BigDecimal readNumber(ByteBuffer input) {
    int groupCount = Short.toUnsignedInt(input.getShort());
    int weight = input.getShort();
    int sign = Short.toUnsignedInt(input.getShort());
    int scale = Short.toUnsignedInt(input.getShort());
    if (sign != POSITIVE_SIGN && sign != NEGATIVE_SIGN) {
      throw QueryException.createUnsupported("NaN and infinity in type numeric");
    }
    if (Math.max(groupCount, Math.abs(weight)) > MAX_GROUP_COUNT
        || scale > MAX_GROUP_COUNT * DECIMAL_DIGITS_PER_GROUP) {
      throw new QueryException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a numeric parameter has more than 38 digits");
    }
    BigInteger digits = BigInteger.ZERO;
    for (int index = 0; index < groupCount; index++) {
      int group = input.getShort();
      if (group < 0 || group >= GROUP_BASE) {
        throw new QueryException(
            SqlState.INVALID_BINARY_REPRESENTATION,
            "invalid digit " + group + " in a binary numeric");
      }
      digits = digits.multiply(BigInteger.valueOf(GROUP_BASE)).add(BigInteger.valueOf(group));
    }
    return new BigDecimal(sign == NEGATIVE_SIGN ? digits.negate() : digits)
        .scaleByPowerOfTen((weight + 1 - groupCount) * DECIMAL_DIGITS_PER_GROUP)
        .setScale(scale, RoundingMode.DOWN);
  }
}
