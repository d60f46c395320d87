package io.crossdock.execution.function.arithmetic;

import static io.crossdock.execution.function.cast.TypeCoercion.createNumericType;
import static io.crossdock.execution.function.cast.TypeCoercion.getIntegerDigits;
import static io.crossdock.execution.function.kernel.Kernels.copyFirstArgument;
import static io.crossdock.execution.function.kernel.Kernels.createDivisionByZero;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.execution.function.kernel.Trait.CONVERSION;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;
import static io.crossdock.vector.Decimals.getHigh;
import static io.crossdock.vector.Decimals.getLow;

import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.numeric.DecimalKernel;
import io.crossdock.execution.function.numeric.FixedPrecisionMath;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.Int128Vector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.NarrowDecimals;
import io.crossdock.vector.NarrowQuotients;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.Quotients;
import io.crossdock.vector.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BiPredicate;

/**
 * NUMERIC operators. A result type has room for every result until it reaches 38 digits, so a
 * 64-bit result needs no overflow test. Operands that exceed 64 bits use a {@link DecimalKernel}.
 */
public final class DecimalArithmetic {

  /**
   * With a larger scale, a product of 38 digits has too few integer digits, so it is unconstrained.
   */
  private static final int MAX_WIDE_PRODUCT_SCALE = 20;

  private static final String BINARY = "numeric, numeric -> numeric";

  private DecimalArithmetic() {}

  public static void defineFunctions(FunctionTable table) {
    FunctionTable.ResultRule sumRule =
        (types, _) ->
            types.contains(DataType.NUMERIC)
                ? DataType.NUMERIC
                : createNumericType(
                    Math.max(getIntegerDigits(types.get(0)), getIntegerDigits(types.get(1))) + 1,
                    getMaxScale(types));
    table
        .define("+", "Exact addition.")
        .add(BINARY, sumRule, site -> createSumKernel(site, 1), DENSE);
    table
        .define("-", "Exact subtraction.")
        .add(BINARY, sumRule, site -> createSumKernel(site, -1), DENSE);
    table
        .define("*", "Exact multiplication.")
        .add(
            BINARY,
            (types, _) -> deriveProductType(types),
            DecimalArithmetic::createProductKernel,
            DENSE);
    table
        .define("/", "Division, rounded to at least 16 significant digits.")
        .add(BINARY, (_, _) -> DataType.NUMERIC, DecimalArithmetic::createQuotientKernel);
    table
        .define("%, mod", "Remainder, with the sign of the dividend.")
        .add(
            BINARY,
            (types, _) ->
                types.contains(DataType.NUMERIC)
                    ? DataType.NUMERIC
                    : createNumericType(
                        Math.min(getIntegerDigits(types.get(0)), getIntegerDigits(types.get(1))),
                        getMaxScale(types)),
            DecimalArithmetic::createRemainderKernel);
    table
        .define(
            "widen_for_comparison",
            "Internal: converts to the common type of a comparison, and saturates a value that does not fit.")
        .add("numeric -> numeric", _ -> DecimalArithmetic::widenSaturating, INFALLIBLE, CONVERSION);
    table
        .define("div", "Integer quotient, truncated toward zero.")
        .add(
            BINARY,
            (types, _) ->
                types.contains(DataType.NUMERIC)
                    ? createNumericType(DataType.MAX_PRECISION, 0)
                    : createNumericType(getIntegerDigits(types.get(0)) + types.get(1).scale(), 0),
            mapRows(row ->
                row.getDecimal(0).divide(checkDivisor(row.getDecimal(1)), 0, RoundingMode.DOWN)));
    table
        .define("-", "Negation.")
        .add("numeric -> numeric", site -> createNegationKernel(site, true), DENSE, INFALLIBLE);
    table.define("+", "Identity.").add("numeric -> numeric", copyFirstArgument(), INFALLIBLE);
    table
        .define("abs, @", "Absolute value.")
        .add("numeric -> numeric", site -> createNegationKernel(site, false), DENSE, INFALLIBLE);
  }

  /** Returns true for a sum, difference or product whose type has room for every result. */
  public static boolean alwaysFits(Expression.Call call) {
    return (call.name().equals("+") || call.name().equals("-") || call.name().equals("*"))
        && call.type().precision() > 0
        && call.type().precision() < DataType.MAX_PRECISION
        && call.arguments().stream()
            .allMatch(argument -> argument.type().kind() == TypeKind.NUMERIC);
  }

  private static int getMaxScale(List<DataType> types) {
    return Math.max(types.get(0).scale(), types.get(1).scale());
  }

  private static DataType deriveProductType(List<DataType> types) {
    int integerDigits = getIntegerDigits(types.get(0)) + getIntegerDigits(types.get(1));
    int scale = types.get(0).scale() + types.get(1).scale();
    return types.contains(DataType.NUMERIC)
            || (integerDigits + scale > DataType.MAX_PRECISION && scale > MAX_WIDE_PRODUCT_SCALE)
        ? DataType.NUMERIC
        : createNumericType(integerDigits, scale);
  }

  private static Kernel createSumKernel(CallSite site, int sign) {
    int leftShift = site.resultType().scale() - site.getType(0).scale();
    int rightShift = site.resultType().scale() - site.getType(1).scale();
    Kernel general =
        DecimalKernel.createFactory(
                sign < 0 ? FixedPrecisionMath::trySubtract : FixedPrecisionMath::tryAdd,
                operands ->
                    operands.get(0).add(sign < 0 ? operands.get(1).negate() : operands.get(1)))
            .createKernel(site);
    if (site.resultType().isUnconstrainedNumeric()) {
      return preferNarrowBatches((left, right) -> left.tryAdd(right, sign), general);
    } else if (Math.max(leftShift, rightShift) > DataType.MAX_LONG_PRECISION) {
      return general;
    }
    long leftFactor = Decimals.getPowerOfTen(leftShift);
    long rightFactor = sign * Decimals.getPowerOfTen(rightShift);
    return (arguments, rowCount, result) -> {
      if (result instanceof LongVector) {
        long[] left = getLongs(arguments[0]);
        long[] right = getLongs(arguments[1]);
        long[] output = resetLongs(result, rowCount);
        for (int i = 0; i < rowCount; i++) {
          output[i] = left[i] * leftFactor + right[i] * rightFactor;
        }
      } else if (fitLongs(arguments[0], rowCount) && fitLongs(arguments[1], rowCount)) {
        addWidening(
            getLows(arguments[0]),
            leftFactor,
            getLows(arguments[1]),
            rightFactor,
            rowCount,
            (Int128Vector) result);
      } else {
        general.apply(arguments, rowCount, result);
      }
    };
  }

  /** Each term is less than 2^63 * 10^18, so the sum has fewer than 38 digits. */
  private static void addWidening(
      long[] left,
      long leftFactor,
      long[] right,
      long rightFactor,
      int rowCount,
      Int128Vector result) {
    result.reset(rowCount);
    long[] highs = result.getHighs();
    long[] lows = result.getLows();
    for (int i = 0; i < rowCount; i++) {
      long leftLow = left[i] * leftFactor;
      long rightLow = right[i] * rightFactor;
      lows[i] = leftLow + rightLow;
      highs[i] =
          Math.multiplyHigh(left[i], leftFactor)
              + Math.multiplyHigh(right[i], rightFactor)
              + Decimals.computeCarry(leftLow, rightLow);
    }
  }

  private static Kernel createProductKernel(CallSite site) {
    Kernel general =
        DecimalKernel.createFactory(
                FixedPrecisionMath::tryMultiply,
                operands -> operands.get(0).multiply(operands.get(1)))
            .createKernel(site);
    if (site.resultType().isUnconstrainedNumeric()) {
      return preferNarrowBatches(NarrowDecimals::tryMultiply, general);
    }
    return (arguments, rowCount, result) -> {
      if (!fitLongs(arguments[0], rowCount) || !fitLongs(arguments[1], rowCount)) {
        general.apply(arguments, rowCount, result);
        return;
      }
      // A product of two 64-bit values is at most 2^126, which has 38 digits.
      long[] left = getLows(arguments[0]);
      long[] right = getLows(arguments[1]);
      result.reset(rowCount);
      long[] lows = getLows(result);
      for (int i = 0; i < rowCount; i++) {
        lows[i] = left[i] * right[i];
      }
      if (result instanceof Int128Vector wide) {
        long[] highs = wide.getHighs();
        for (int i = 0; i < rowCount; i++) {
          highs[i] = Math.multiplyHigh(left[i], right[i]);
        }
      }
    };
  }

  /** {@code operation} leaves its result in the left operand, or declines the batch. */
  private static Kernel preferNarrowBatches(
      BiPredicate<NarrowDecimals, NarrowDecimals> operation, Kernel general) {
    NarrowDecimals left = new NarrowDecimals();
    NarrowDecimals right = new NarrowDecimals();
    return (arguments, rowCount, result) -> {
      if (left.tryRead(arguments[0], rowCount)
          && right.tryRead(arguments[1], rowCount)
          && operation.test(left, right)) {
        left.writeTo((BytesVector) result);
      } else {
        general.apply(arguments, rowCount, result);
      }
    };
  }

  private static Kernel createRemainderKernel(CallSite site) {
    Kernel general =
        mapRows(
                row -> {
                  BigDecimal dividend = row.getDecimal(0);
                  BigDecimal divisor = checkDivisor(row.getDecimal(1));
                  return dividend
                      .remainder(divisor)
                      .setScale(
                          Math.max(dividend.scale(), divisor.scale()), RoundingMode.UNNECESSARY);
                })
            .createKernel(site);
    int scale = site.resultType().scale();
    if (!site.arguments().stream()
        .allMatch(argument ->
            argument.type().getPhysicalType() == PhysicalType.LONG
                && getIntegerDigits(argument.type()) + scale <= DataType.MAX_LONG_PRECISION)) {
      return general;
    }
    long leftFactor = Decimals.getPowerOfTen(scale - site.getType(0).scale());
    long rightFactor = Decimals.getPowerOfTen(scale - site.getType(1).scale());
    return (arguments, rowCount, result) -> {
      long[] left = getLongs(arguments[0]);
      long[] right = getLongs(arguments[1]);
      long[] output = resetLongs(result, rowCount);
      for (int i = 0; i < rowCount; i++) {
        if (right[i] == 0) {
          throw createDivisionByZero();
        }
        output[i] = left[i] * leftFactor % (right[i] * rightFactor);
      }
    };
  }

  private static Kernel createQuotientKernel(CallSite site) {
    if (site.getType(0).isUnconstrainedNumeric() || site.getType(1).isUnconstrainedNumeric()) {
      return DecimalArithmetic::divide;
    }
    NarrowQuotients quotients = new NarrowQuotients();
    return (arguments, rowCount, result) -> {
      if (!(result instanceof BytesVector numbers
          && fitLongs(arguments[0], rowCount)
          && fitLongs(arguments[1], rowCount)
          && quotients.tryDivide(
              getLows(arguments[0]),
              site.getType(0).scale(),
              getLows(arguments[1]),
              site.getType(1).scale(),
              rowCount,
              numbers))) {
        divide(arguments, rowCount, result);
      }
    };
  }

  private static void divide(FlatVector[] arguments, int rowCount, FlatVector result) {
    FixedPrecisionMath math = new FixedPrecisionMath();
    for (int i = 0; i < rowCount; i++) {
      long divisor = getLow(arguments[1], i);
      if (divisor != 0
          && Decimals.fitsLong(arguments[0], i)
          && Decimals.fitsLong(arguments[1], i)) {
        Quotients.appendQuotient(
            result,
            getLow(arguments[0], i),
            Decimals.getScale(arguments[0], i),
            divisor,
            Decimals.getScale(arguments[1], i));
      } else if (math.tryDivide(arguments, i)) {
        math.result.appendTo(result);
      } else {
        Decimals.appendBigDecimal(
            result,
            Quotients.divide(
                Decimals.toBigDecimal(arguments[0], i),
                checkDivisor(Decimals.toBigDecimal(arguments[1], i))));
      }
    }
  }

  private static void widenSaturating(FlatVector[] arguments, int rowCount, FlatVector result) {
    try {
      Casts.rescaleExact(arguments, rowCount, result);
    } catch (QueryException _) {
      for (int i = result.getSize(); i < rowCount; i++) {
        BigDecimal value =
            Decimals.toBigDecimal(arguments[0], i).setScale(result.getType().scale());
        if (value.precision() <= DataType.MAX_PRECISION) {
          Decimals.appendBigDecimal(result, value);
        } else {
          ((Int128Vector) result).appendInt128(value.signum() * Long.MAX_VALUE, 0);
        }
      }
    }
  }

  private static Kernel createNegationKernel(CallSite site, boolean negatesPositive) {
    if (site.resultType().isUnconstrainedNumeric()) {
      return mapRows(row -> negatesPositive ? row.getDecimal(0).negate() : row.getDecimal(0).abs())
          .createKernel(site);
    }
    return (arguments, rowCount, result) -> {
      result.reset(rowCount);
      long[] lows = getLows(result);
      for (int i = 0; i < rowCount; i++) {
        long high = getHigh(arguments[0], i);
        long low = getLow(arguments[0], i);
        boolean isNegated = negatesPositive || high < 0;
        lows[i] = isNegated ? -low : low;
        if (result instanceof Int128Vector wide) {
          wide.getHighs()[i] = isNegated ? Decimals.negateHigh(high, low) : high;
        }
      }
    };
  }

  private static BigDecimal checkDivisor(BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw createDivisionByZero();
    }
    return divisor;
  }

  /** Returns true if each value of a NUMERIC vector equals its low word. */
  private static boolean fitLongs(FlatVector vector, int rowCount) {
    return !(vector instanceof Int128Vector wide) || wide.fitsLongs(rowCount);
  }

  private static long[] getLows(FlatVector vector) {
    return vector instanceof Int128Vector wide ? wide.getLows() : getLongs(vector);
  }
}
