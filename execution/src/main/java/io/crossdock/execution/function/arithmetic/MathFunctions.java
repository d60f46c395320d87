package io.crossdock.execution.function.arithmetic;

import static io.crossdock.execution.function.cast.TypeCoercion.createNumericType;
import static io.crossdock.execution.function.cast.TypeCoercion.getIntegerDigits;
import static io.crossdock.execution.function.kernel.Kernels.mapDouble;
import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Kernels.mapToDouble;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.execution.function.kernel.Trait.FLOATING_POINT_ONLY;
import static io.crossdock.execution.function.kernel.Trait.INFALLIBLE;
import static io.crossdock.execution.function.kernel.Trait.VOLATILE;

import com.google.common.primitives.Ints;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.numeric.DecimalKernel;
import io.crossdock.execution.function.numeric.DecimalMath;
import io.crossdock.execution.function.numeric.FixedPrecisionMath;
import io.crossdock.execution.function.numeric.NumericErrors;
import io.crossdock.plan.Expression;
import io.crossdock.plan.table.TypeModifier;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;

/** Rounding, roots, logarithms and trigonometry. */
public final class MathFunctions {
  private static final int MIN_ROUNDING_SCALE_LIMIT = 16;

  private MathFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    defineRounding(table);
    table
        .define("sign", "-1, 0 or 1.")
        .add("double -> double", mapDouble(x -> x > 0 ? 1 : x < 0 ? -1 : 0), INFALLIBLE)
        .add(
            "numeric -> numeric",
            (_, _) -> createNumericType(1, 0),
            mapToInteger(MathFunctions::getSign),
            INFALLIBLE);
    table
        .define("scale", "Number of fraction digits.")
        .add("numeric -> integer", mapToInteger(row -> row.getDecimal(0).scale()), INFALLIBLE);
    table
        .define(
            "check_scale",
            "The number; 22003 if it has more than n fraction digits before its trailing zeros.")
        .add(
            "numeric, bigint -> numeric",
            (_, _) -> DataType.NUMERIC,
            mapRows(row -> {
              TypeModifier.ofInferredScale(Ints.saturatedCast(row.getLong(1)))
                  .checkScale(row.getDecimal(0));
              return row.getDecimal(0);
            }));
    table
        .define("trim_scale", "Removes the trailing zeros of the fraction.")
        .add(
            "numeric -> numeric",
            (_, _) -> DataType.NUMERIC,
            mapRows(row -> row.getDecimal(0).stripTrailingZeros()),
            INFALLIBLE);
    table
        .define("|/", "Square root.")
        .add("double -> double", mapDouble(x -> Math.sqrt(checkRadicand(x))));
    table
        .define("sqrt", "Square root.")
        .add("double -> double", mapDouble(x -> Math.sqrt(checkRadicand(x))))
        .addInexact(
            "numeric -> numeric",
            FixedPrecisionMath::trySquareRoot,
            operands -> {
              checkRadicand(operands.getFirst().signum());
              return DecimalMath.computeRoundedRoot(operands.getFirst());
            });
    table
        .define("cbrt, ||/", "Cube root.")
        .add("double -> double", mapDouble(StrictMath::cbrt), INFALLIBLE);
    table
        .define("exp", "e to the given power.")
        .add("double -> double", mapDouble(x -> checkRange(StrictMath.exp(x), Double.isFinite(x))))
        .addInexact(
            "numeric -> numeric",
            FixedPrecisionMath::tryExp,
            operands -> DecimalMath.computeRoundedExp(operands.getFirst()));
    table
        .define("ln", "Natural logarithm.")
        .add(
            "double -> double",
            mapDouble(x -> StrictMath.log(NumericErrors.checkLogarithmArgument(x))))
        .addInexact(
            "numeric -> numeric",
            FixedPrecisionMath::tryLn,
            operands -> DecimalMath.computeRoundedLn(operands.getFirst()));
    table
        .define("log, log10", "Logarithm to base 10.")
        .add(
            "double -> double",
            mapDouble(x -> StrictMath.log10(NumericErrors.checkLogarithmArgument(x))))
        .addInexact(
            "numeric -> numeric",
            FixedPrecisionMath::tryLog,
            operands -> DecimalMath.computeRoundedLog(BigDecimal.TEN, operands.getFirst()));
    table
        .define("log", "Logarithm of the second argument to the base of the first.")
        .addInexact(
            "numeric, numeric -> numeric",
            FixedPrecisionMath::tryLog,
            operands -> DecimalMath.computeRoundedLog(operands.get(0), operands.get(1)));
    table
        .define("^, power, pow", "Exponentiation.")
        .add(
            "double, double -> double",
            mapToDouble(row -> computePower(row.getDouble(0), row.getDouble(1))))
        .addInexact(
            "numeric, numeric -> numeric",
            FixedPrecisionMath::tryPower,
            operands -> DecimalMath.computeRoundedPower(operands.get(0), operands.get(1)));
    table
        .define("factorial", "Factorial, up to 33.")
        .add(
            "bigint -> numeric",
            (_, _) -> createNumericType(DataType.MAX_PRECISION, 0),
            mapRows(row -> DecimalMath.computeFactorial(row.getLong(0))));
    table
        .define(
            "width_bucket",
            "`width_bucket(value, low, high, count)`: the bucket in a histogram of equal widths.")
        .add(
            "double, double, double, bigint -> integer",
            mapToInteger(row -> {
              if (Double.isNaN(row.getDouble(0))
                  || !Double.isFinite(row.getDouble(1))
                  || !Double.isFinite(row.getDouble(2))) {
                throw new QueryException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
                    "the value must not be NaN, and the bounds must be finite");
              }
              double fraction =
                  (row.getDouble(0) - row.getDouble(1))
                      * (double) row.getLong(3)
                      / (row.getDouble(2) - row.getDouble(1));
              return findBucket(
                  Math.floor(fraction), row.getDouble(1) == row.getDouble(2), row.getLong(3));
            }))
        .add(
            "numeric, numeric, numeric, bigint -> integer",
            mapToInteger(row -> {
              BigDecimal width = row.getDecimal(2).subtract(row.getDecimal(1));
              BigDecimal offset =
                  row.getDecimal(0)
                      .subtract(row.getDecimal(1))
                      .multiply(BigDecimal.valueOf(row.getLong(3)));
              boolean isEmpty = width.signum() == 0;
              return findBucket(
                  isEmpty ? 0 : offset.divide(width, 0, RoundingMode.FLOOR).doubleValue(),
                  isEmpty,
                  row.getLong(3));
            }));
    table
        .define("random", "A uniform random number from 0 to below 1.")
        .add(
            "-> double",
            mapToDouble(_ -> ThreadLocalRandom.current().nextDouble()),
            VOLATILE,
            INFALLIBLE);
    table
        .define(
            "sample_row",
            "The condition of `TABLESAMPLE`: true with the given probability in percent.")
        .addRowFunction(
            "double -> boolean",
            row -> {
              if (!(row.getDouble(0) >= 0 && row.getDouble(0) <= 100)) {
                throw new QueryException(
                    SqlState.INVALID_TABLESAMPLE_ARGUMENT,
                    "sample percentage must be between 0 and 100");
              }
              return ThreadLocalRandom.current().nextDouble(100) < row.getDouble(0);
            },
            VOLATILE);
    defineTrigonometry(table);
  }

  private static void defineRounding(FunctionTable table) {
    FunctionTable.ResultRule rule = MathFunctions::deriveRoundedType;
    table
        .define(
            "round",
            "Rounds to an integer or to a number of fraction digits. A `double` tie goes to the even integer, other ties away from zero.")
        .add("double -> double", mapDouble(Math::rint), DENSE, INFALLIBLE)
        .add(
            "numeric, bigint? -> numeric",
            rule,
            site -> {
              Long digits =
                  site.arguments().size() == 1
                      ? Long.valueOf(0)
                      : CallSite.findConstantInteger(site.arguments().get(1));
              return digits != null
                      && digits == site.resultType().scale()
                      && !site.resultType().isUnconstrainedNumeric()
                  ? Casts::rescaleExact
                  : roundDecimals(RoundingMode.HALF_UP).createKernel(site);
            })
        .add("double, bigint -> double", roundDoubles(RoundingMode.HALF_UP), FLOATING_POINT_ONLY);
    table
        .define("trunc", "Rounds toward zero, to an integer or to a number of fraction digits.")
        .add(
            "double -> double",
            mapDouble(x -> x < 0 ? Math.ceil(x) : Math.floor(x)),
            DENSE,
            INFALLIBLE)
        .add("numeric, bigint? -> numeric", rule, roundDecimals(RoundingMode.DOWN))
        .add("double, bigint -> double", roundDoubles(RoundingMode.DOWN), FLOATING_POINT_ONLY);
    table
        .define("ceil, ceiling", "Rounds up to an integer.")
        .add("double -> double", mapDouble(Math::ceil), DENSE, INFALLIBLE)
        .add("numeric -> numeric", rule, roundDecimals(RoundingMode.CEILING), INFALLIBLE);
    table
        .define("floor", "Rounds down to an integer.")
        .add("double -> double", mapDouble(Math::floor), DENSE, INFALLIBLE)
        .add("numeric -> numeric", rule, roundDecimals(RoundingMode.FLOOR), INFALLIBLE);
  }

  /** StrictMath gives the same bits on every worker, which a retry requires. */
  private static void defineTrigonometry(FunctionTable table) {
    table.define("pi", "The constant pi.").add("-> double", mapToDouble(_ -> Math.PI), INFALLIBLE);
    defineUnary(
        table, "degrees", "Converts radians to degrees.", x -> checkRange(x, x / (Math.PI / 180)));
    defineUnary(
        table, "radians", "Converts degrees to radians.", x -> checkRange(x, x * (Math.PI / 180)));
    defineUnary(table, "sin", "Sine.", StrictMath::sin);
    defineUnary(table, "cos", "Cosine.", StrictMath::cos);
    defineUnary(table, "tan", "Tangent.", StrictMath::tan);
    defineUnary(table, "cot", "Cotangent.", x -> 1 / StrictMath.tan(x));
    defineUnary(table, "asin", "Inverse sine.", StrictMath::asin);
    defineUnary(table, "acos", "Inverse cosine.", StrictMath::acos);
    defineUnary(table, "atan", "Inverse tangent.", StrictMath::atan);
    defineUnary(table, "sinh", "Hyperbolic sine.", StrictMath::sinh);
    defineUnary(table, "cosh", "Hyperbolic cosine.", StrictMath::cosh);
    defineUnary(table, "tanh", "Hyperbolic tangent.", StrictMath::tanh);
    table
        .define("atan2", "Inverse tangent of y / x.")
        .add(
            "double, double -> double",
            mapToDouble(row -> StrictMath.atan2(row.getDouble(0), row.getDouble(1))),
            INFALLIBLE);
  }

  private static void defineUnary(
      FunctionTable table, String name, String description, DoubleUnaryOperator function) {
    table
        .define(name, description)
        .add(
            "double -> double",
            mapDouble(x -> {
              double result = function.applyAsDouble(x);
              if (Double.isNaN(result) && !Double.isNaN(x)) {
                throw new QueryException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
              }
              return result;
            }));
  }

  /** Returns {@code product}, a multiple of {@code operand}, unless it has left the range. */
  private static double checkRange(double operand, double product) {
    if (Double.isFinite(operand) && operand != 0 && (product == 0 || Double.isInfinite(product))) {
      throw NumericErrors.createRangeError(product == 0 ? "underflow" : "overflow");
    }
    return product;
  }

  /** A literal digit count is the scale of the result; otherwise the result is unconstrained. */
  private static DataType deriveRoundedType(List<DataType> types, List<Expression> arguments) {
    Long digits =
        arguments.size() == 1 ? Long.valueOf(0) : CallSite.findConstantInteger(arguments.get(1));
    DataType type = types.getFirst();
    int integerDigits = getIntegerDigits(type) + 1;
    int maxScale =
        Math.max(
            type.scale(),
            Math.max(MIN_ROUNDING_SCALE_LIMIT, DataType.MAX_PRECISION - integerDigits));
    return digits == null || digits > maxScale
        ? DataType.NUMERIC
        : createNumericType(integerDigits, (int) Math.max(digits, 0));
  }

  private static KernelFactory roundDecimals(RoundingMode mode) {
    return DecimalKernel.createFactory(
        (math, arguments, row) -> {
          long digits = arguments.length == 1 ? 0 : arguments[1].getLong(row);
          return digits >= 0
              && digits <= DataType.MAX_PRECISION
              && math.tryRound(arguments[0], row, (int) digits, mode);
        },
        operands ->
            operands
                .getFirst()
                .setScale(
                    operands.size() == 1
                        ? 0
                        : Math.clamp(operands.get(1).longValue(), -2_000, 2_000),
                    mode));
  }

  private static KernelFactory roundDoubles(RoundingMode mode) {
    return mapToDouble(row -> roundDouble(row.getDouble(0), row.getLong(1), mode));
  }

  /** Rounds the shortest decimal that identifies {@code value}, down or half up. */
  private static double roundDouble(double value, long digitCount, RoundingMode mode) {
    if (digitCount >= 0 && digitCount <= DataType.MAX_LONG_PRECISION) {
      double factor = (double) Decimals.getPowerOfTen((int) digitCount);
      double scaled = Math.abs(value) * factor + (mode == RoundingMode.DOWN ? 0 : 0.5);
      double integer = Math.floor(scaled);
      // The error of the scaled value is far below this margin.
      if (scaled < 0x1p40 && Math.abs(scaled - integer - 0.5) < 0.499) {
        return Math.copySign(integer / factor, value) + 0.0;
      }
    }
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).setScale(Math.clamp(digitCount, -400, 400), mode).doubleValue()
        : value;
  }

  private static long getSign(Arguments row) {
    return Decimals.fitsLong(row.getVector(0), row.getRow())
        ? Long.signum(row.getLong(0))
        : row.getDecimal(0).signum();
  }

  private static double checkRadicand(double value) {
    if (value < 0) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    return value;
  }

  private static double checkRange(double result, boolean isRegularInput) {
    if (isRegularInput && (Double.isInfinite(result) || result == 0)) {
      throw NumericErrors.createRangeError(result == 0 ? "underflow" : "overflow");
    }
    return result;
  }

  private static double computePower(double base, double exponent) {
    NumericErrors.checkPowerArguments(base, exponent);
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    return checkRange(
        StrictMath.pow(base, exponent),
        base != 0 && Double.isFinite(base) && Double.isFinite(exponent));
  }

  private static long findBucket(double zeroBasedBucket, boolean hasEqualBounds, long bucketCount) {
    if (hasEqualBounds || bucketCount <= 0 || bucketCount >= Integer.MAX_VALUE) {
      throw new QueryException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          hasEqualBounds
              ? "lower bound cannot equal upper bound"
              : "count must be a positive integer");
    }
    return Math.clamp((long) zeroBasedBucket, -1, bucketCount) + 1;
  }
}
