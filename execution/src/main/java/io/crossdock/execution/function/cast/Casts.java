package io.crossdock.execution.function.cast;

import static io.crossdock.execution.function.kernel.Kernels.copyFirstArgument;
import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;
import static io.crossdock.execution.function.kernel.Kernels.getLongs;
import static io.crossdock.execution.function.kernel.Kernels.mapRows;
import static io.crossdock.execution.function.kernel.Kernels.mapToDouble;
import static io.crossdock.execution.function.kernel.Kernels.mapToInteger;
import static io.crossdock.execution.function.kernel.Kernels.resetInts;
import static io.crossdock.execution.function.kernel.Kernels.resetLongs;
import static io.crossdock.execution.function.kernel.Trait.DENSE;
import static io.crossdock.vector.Decimals.getHigh;
import static io.crossdock.vector.Decimals.getLow;
import static io.crossdock.vector.text.Dates.MICROS_PER_DAY;

import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.BoundKernel;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.execution.function.kernel.InfiniteDates;
import io.crossdock.execution.function.kernel.Interval;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.NullPropagation;
import io.crossdock.execution.function.numeric.FixedPrecisionMath;
import io.crossdock.execution.function.numeric.NumericErrors;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.vector.ArrayVector;
import io.crossdock.vector.BpcharValues;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.Decimals;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.NarrowDecimals;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.ScaledDecimals;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.NumberText;
import io.crossdock.vector.text.TextBuffer;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The kernels of the conversions that {@link TypeCoercion#canCast} allows. */
public final class Casts {
  public static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  public static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final List<String> RELATIVE_DAYS = List.of("yesterday", "today", "tomorrow");

  private Casts() {}

  public static BoundKernel bindKernel(DataType from, DataType to, EvaluationContext context) {
    if (!TypeCoercion.canCast(from, to)) {
      throw new QueryException(
          SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(from, to));
    }
    CallSite site = new CallSite(List.of(new Column(0, "", from)), to, context);
    boolean isDense =
        !from.isNested()
            && from.getPhysicalType() != PhysicalType.BYTES
            && to.isNumber()
            && !to.isUnconstrainedNumeric();
    KernelFactory factory = selectFactory(from, to);
    if (InfiniteDates.canBeInfinite(from) && InfiniteDates.canBeInfinite(to)) {
      factory = InfiniteDates.preserveInfinity(factory);
    } else if (to.kind() == TypeKind.TIME) {
      factory = InfiniteDates.requireFinite("a cast to time", factory);
    }
    return new BoundKernel(factory.createKernel(site), isDense ? Set.of(DENSE) : Set.of());
  }

  /**
   * Returns a kernel that gives NULL instead of a data error, or null if the types have none. Such
   * errors are frequent in dirty text, so these kernels avoid most exceptions.
   */
  public static @Nullable BoundKernel bindLenientKernel(
      DataType from, DataType to, EvaluationContext context) {
    if (from.isInteger() && to.isInteger()) {
      return new BoundKernel(Casts::narrowIntegers, Set.of());
    } else if (from.kind() != TypeKind.TEXT
        || to.isNested()
        || to.kind() == TypeKind.TEXT
        || to.isJson()) {
      return null;
    }
    CallSite site = new CallSite(List.of(new Column(0, "", from)), to, context);
    return new BoundKernel(createParsingKernel(site, true), Set.of());
  }

  private static void narrowIntegers(FlatVector[] arguments, int rowCount, FlatVector result) {
    for (int i = 0; i < rowCount; i++) {
      long value = getLow(arguments[0], i);
      if (NumberText.fitsInteger(value, result.getType())) {
        Kernels.appendInteger(value, result);
      } else {
        result.appendNull();
      }
    }
  }

  /** Returns false only if every value of type {@code from} can be converted. */
  public static boolean canFail(DataType from, DataType to) {
    if (from.equals(to) || from.kind() == TypeKind.UNKNOWN || to.kind() == TypeKind.TEXT) {
      return false;
    }
    if (isExact(from) && isExact(to)) {
      return !isWidening(from, to);
    }
    return !(from.isNumber() && to.kind() == TypeKind.DOUBLE)
        && !(isExact(from) && to.kind() == TypeKind.REAL)
        && !(from.kind() == TypeKind.TIMESTAMP && to.kind() == TypeKind.DATE);
  }

  private static boolean isExact(DataType type) {
    return type.isInteger() || type.kind() == TypeKind.NUMERIC;
  }

  private static boolean isWidening(DataType from, DataType to) {
    if (from.isUnconstrainedNumeric() || to.isUnconstrainedNumeric()) {
      return to.isUnconstrainedNumeric();
    }
    int addedDigits = TypeCoercion.getIntegerDigits(to) - TypeCoercion.getIntegerDigits(from);
    return to.scale() >= from.scale() && addedDigits >= (to.isInteger() ? 1 : 0);
  }

  private static KernelFactory selectFactory(DataType from, DataType to) {
    if (from.equals(to)
        || (from.isJson() && (to.kind() == TypeKind.TEXT || to.kind() == TypeKind.JSON))) {
      return copyFirstArgument();
    }
    if (from.kind() == TypeKind.UNKNOWN) {
      return _ -> (_, rowCount, result) -> result.appendNulls(rowCount);
    }
    if (from.isBpchar() && to.kind() == TypeKind.TEXT) {
      return _ -> Casts::trimPadding;
    }
    if (from.kind() == TypeKind.TEXT || to.kind() == TypeKind.JSONB) {
      return site -> createParsingKernel(site, false);
    }
    if (to.kind() == TypeKind.TEXT) {
      return from.kind() == TypeKind.BOOLEAN
          ? mapRows(row -> Boolean.toString(row.getBoolean(0)))
          : Casts::createFormattingKernel;
    }
    if (from.isJson()) {
      return mapRows(row -> convertJsonScalar(row.getString(0).strip(), to));
    }
    if (from.isNumber() && to.isNumber()) {
      return selectNumberFactory(from, to);
    }
    return switch (to.kind()) {
      case BOOLEAN -> mapRows(row -> row.getLong(0) != 0);
      case SMALLINT, INTEGER -> _ -> NumberCasts::convertBoolean;
      case BIGINT -> mapToInteger(row -> row.getBoolean(0) ? 1 : 0);
      case DATE ->
          from.kind() == TypeKind.TIMESTAMP
              ? _ -> Casts::truncateToDate
              : mapToInteger(row -> Math.floorDiv(readLocalTimestamp(row, 0), MICROS_PER_DAY));
      case TIME -> mapToInteger(row -> Math.floorMod(readLocalTimestamp(row, 0), MICROS_PER_DAY));
      case TIMESTAMP -> mapToInteger(row -> readLocalTimestamp(row, 0));
      case TIMESTAMPTZ ->
          mapToInteger(row -> TimeZones.toUtc(row.getZone(), readLocalTimestamp(row, 0)));
      case INTERVAL -> mapRows(row -> new Interval(0, 0, row.getLong(0)));
      case ROW -> Casts::createRowKernel;
      default -> Casts::createArrayKernel;
    };
  }

  /** Returns a date or time argument as microseconds of the session's local time. */
  public static long readLocalTimestamp(Arguments row, int index) {
    return switch (row.getVector(index).getType().kind()) {
      case DATE -> Dates.toTimestamp(row.getLong(index), 0);
      case TIMESTAMPTZ -> TimeZones.toLocal(row.getZone(), row.getLong(index));
      default -> row.getLong(index);
    };
  }

  private static void trimPadding(FlatVector[] arguments, int rowCount, FlatVector result) {
    BytesVector input = (BytesVector) arguments[0];
    for (int i = 0; i < rowCount; i++) {
      ((BytesVector) result)
          .appendBytes(
              input.getData(), input.getStarts()[i], BpcharValues.getTrimmedLength(input, i));
    }
  }

  private static void truncateToDate(FlatVector[] arguments, int rowCount, FlatVector result) {
    long[] input = getLongs(arguments[0]);
    int[] output = resetInts(result, rowCount);
    for (int i = 0; i < rowCount; i++) {
      output[i] = (int) Math.floorDiv(input[i], MICROS_PER_DAY);
    }
  }

  private static KernelFactory selectNumberFactory(DataType from, DataType to) {
    if (from.isFloatingPoint()) {
      return switch (to.kind()) {
        case DOUBLE -> copyFirstArgument();
        case REAL -> mapToDouble(row -> narrowToReal(row.getDouble(0)));
        case NUMERIC -> _ -> Casts::convertFloatingPointToNumeric;
        default -> _ -> NumberCasts.createRoundingKernel();
      };
    }
    if (from.isInteger() && to.getPhysicalType() == PhysicalType.INT) {
      return _ -> NumberCasts::convertInteger;
    }
    if (to.isUnconstrainedNumeric()) {
      return _ -> {
        NarrowDecimals numbers = new NarrowDecimals();
        return (arguments, rowCount, result) -> {
          if (numbers.tryRead(arguments[0], rowCount)) {
            numbers.writeTo((BytesVector) result);
          } else {
            convertToUnconstrained(arguments, rowCount, result);
          }
        };
      };
    }
    return switch (to.kind()) {
      case DOUBLE -> _ -> NumberCasts::convertToDouble;
      case REAL -> mapToDouble(row -> row.getDecimal(0).floatValue());
      default ->
          _ ->
              isWidening(from, to)
                      && from.getPhysicalType() != PhysicalType.INT128
                      && to.getPhysicalType() == PhysicalType.LONG
                  ? Casts::widenToLong
                  : Casts::rescaleExact;
    };
  }

  private static void convertFloatingPointToNumeric(
      FlatVector[] arguments, int rowCount, FlatVector result) {
    DataType from = arguments[0].getType();
    int digitCount = getSignificantDigits(from).getPrecision();
    FixedPrecisionMath math = new FixedPrecisionMath();
    for (int i = 0; i < rowCount; i++) {
      double value = arguments[0].getDouble(i);
      if (math.tryConvertDouble(value, digitCount, result.getType())) {
        math.result.appendTo(result);
      } else {
        Decimals.appendBigDecimal(result, convertToDecimal(value, from));
      }
    }
  }

  private static void convertToUnconstrained(
      FlatVector[] arguments, int rowCount, FlatVector result) {
    int scale = arguments[0].getType().scale();
    for (int i = 0; i < rowCount; i++) {
      ScaledDecimals.appendUnscaled(
          (BytesVector) result, getHigh(arguments[0], i), getLow(arguments[0], i), scale);
    }
  }

  private static void widenToLong(FlatVector[] arguments, int rowCount, FlatVector result) {
    long factor = Decimals.getPowerOfTen(result.getType().scale() - arguments[0].getType().scale());
    long[] output = resetLongs(result, rowCount);
    if (arguments[0] instanceof IntVector ints) {
      int[] input = ints.getValues();
      for (int i = 0; i < rowCount; i++) {
        output[i] = input[i] * factor;
      }
    } else {
      long[] input = getLongs(arguments[0]);
      for (int i = 0; i < rowCount; i++) {
        output[i] = input[i] * factor;
      }
    }
  }

  /** Converts between integer and NUMERIC types, with rounding and a range check. */
  public static void rescaleExact(FlatVector[] arguments, int rowCount, FlatVector result) {
    if (NumberCasts.tryRescale(arguments[0], rowCount, result)) {
      return;
    }
    DataType type = result.getType();
    FixedPrecisionMath math = new FixedPrecisionMath();
    for (int i = 0; i < rowCount; i++) {
      int shift = type.scale() - Decimals.getScale(arguments[0], i);
      long high = getHigh(arguments[0], i);
      long low = getLow(arguments[0], i);
      if (Math.abs(shift) > DataType.MAX_LONG_PRECISION
          || ((shift != 0 || arguments[0] instanceof BytesVector)
              && !Decimals.fitsLong(arguments[0], i))) {
        if (!type.isInteger()
            && math.tryRound(arguments[0], i, type.scale(), RoundingMode.HALF_UP)) {
          math.result.appendTo(result);
          continue;
        }
        BigInteger unscaled =
            Decimals.toBigDecimal(arguments[0], i)
                .setScale(type.scale(), RoundingMode.HALF_UP)
                .unscaledValue();
        if (unscaled.bitLength() > 127) {
          throw Decimals.createOverflow(type);
        }
        high = unscaled.shiftRight(Long.SIZE).longValue();
        low = unscaled.longValue();
      } else if (shift > 0) {
        long factor = Decimals.getPowerOfTen(shift);
        high = Math.multiplyHigh(low, factor);
        low *= factor;
      } else if (shift < 0) {
        low = Decimals.divideRounding(low, Decimals.getPowerOfTen(-shift));
        high = low >> 63;
      }
      if (!type.isInteger()) {
        Decimals.appendUnscaled(result, high, low);
      } else if (Decimals.fitsLong(high, low)) {
        Kernels.appendInteger(low, result);
      } else {
        throw Decimals.createOverflow(type);
      }
    }
  }

  private static double narrowToReal(double value) {
    float narrowed = (float) value;
    if (Double.isFinite(value) && value != 0 && (narrowed == 0 || Float.isInfinite(narrowed))) {
      throw NumericErrors.createRangeError(narrowed == 0 ? "underflow" : "overflow");
    }
    return narrowed;
  }

  /** Keeps the 15 or 6 significant digits that PostgreSQL keeps. */
  public static BigDecimal convertToDecimal(double value, DataType from) {
    if (!Double.isFinite(value)) {
      throw QueryException.createUnsupported("NaN and infinity in type numeric");
    }
    return new BigDecimal(value, getSignificantDigits(from)).stripTrailingZeros();
  }

  private static MathContext getSignificantDigits(DataType type) {
    return type.kind() == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
  }

  private static Object convertJsonScalar(String json, DataType to) {
    if (to.kind() == TypeKind.BOOLEAN && (json.equals("true") || json.equals("false"))) {
      return json.equals("true");
    }
    if (!to.isNumber() || !json.matches("-?\\d.*")) {
      throw createInvalidArgument("cannot cast this JSON value to type " + to);
    }
    if (!to.isInteger()) {
      return ValueText.parse(to, json, ZoneOffset.UTC);
    }
    DataType integerType = DataType.ofNumeric(DataType.MAX_PRECISION, 0);
    BigInteger value =
        ValueText.parse(integerType, json, ZoneOffset.UTC).toBigDecimal(integerType).toBigInteger();
    if (value.bitLength() >= Long.SIZE) {
      throw Decimals.createOverflow(to);
    }
    return value.longValue();
  }

  private static Kernel createParsingKernel(CallSite site, boolean isLenient) {
    boolean skipsNonNumbers = isLenient && site.resultType().isNumber();
    ZoneId zone = site.getZone();
    boolean isDateTime = TypeCoercion.canCastImplicitly(site.resultType(), DataType.TIMESTAMPTZ);
    return (arguments, rowCount, result) -> {
      BytesVector input = (BytesVector) arguments[0];
      for (int i = 0; i < rowCount; i++) {
        int start = input.getStarts()[i];
        int length = input.getLengths()[i];
        if (skipsNonNumbers && !NumberText.mayBeNumber(input.getData(), start, length)) {
          result.appendNull();
          continue;
        }
        try {
          if (isDateTime && length > 0 && input.getData()[start] > '9') {
            ValueText.parse(site.resultType(), replaceRelativeTime(input.getString(i), site), zone)
                .appendTo(result);
          } else {
            ValueText.appendParsed(input.getData(), start, length, zone, result);
          }
        } catch (QueryException failure) {
          if (!isLenient || !failure.getSqlState().isRefusalOfValue()) {
            throw failure;
          }
          result.resize(i);
          result.appendNull();
        }
      }
    };
  }

  /** Returns true for a date spelling whose value depends on the start time of the job. */
  public static boolean isRelativeTime(String text) {
    return text.equalsIgnoreCase("now") || RELATIVE_DAYS.stream().anyMatch(text::equalsIgnoreCase);
  }

  /** Replaces now, today, tomorrow or yesterday with its value at the start of the job. */
  private static String replaceRelativeTime(String text, CallSite site) {
    if (site.context().isStream() && isRelativeTime(text)) {
      throw new QueryException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the relative time \"%s\" has no value in a materialized view or sink".formatted(text));
    }
    long now = site.context().nowMicros();
    int dayIndex = RELATIVE_DAYS.indexOf(text.toLowerCase(Locale.ROOT));
    if (dayIndex >= 0) {
      long today = Math.floorDiv(TimeZones.toLocal(site.getZone(), now), MICROS_PER_DAY);
      return ValueText.format(
          DataType.DATE, new ScalarValue.LongValue(today + dayIndex - 1), site.getZone());
    }
    return text.equalsIgnoreCase("now")
        ? ValueText.format(DataType.TIMESTAMPTZ, new ScalarValue.LongValue(now), site.getZone())
        : text;
  }

  private static Kernel createFormattingKernel(CallSite site) {
    ZoneId zone = site.getZone();
    TextBuffer text = new TextBuffer();
    return (arguments, rowCount, result) -> {
      for (int i = 0; i < rowCount; i++) {
        text.clear();
        ValueText.appendText(arguments[0], i, zone, text);
        ((BytesVector) result).appendBytes(text.getData(), 0, text.getSize());
      }
    };
  }

  private static Kernel createArrayKernel(CallSite site) {
    DataType from = site.getType(0);
    DataType elementType = site.resultType().getElementType();
    NullPropagation elementCast =
        new NullPropagation(
            bindKernel(from.getElementType(), elementType, site.context()),
            List.of(from.getElementType()),
            elementType);
    ArrayVector compact = new ArrayVector(from);
    return (arguments, rowCount, result) -> {
      // The copy drops elements that no row uses, which must not cause an error.
      compact.clear();
      compact.appendRange(arguments[0], 0, rowCount);
      int elementCount = compact.getElements().getSize();
      ArrayVector output = (ArrayVector) result;
      output
          .getElements()
          .appendRange(
              elementCast.applyKernel(new FlatVector[] {compact.getElements()}, elementCount),
              0,
              elementCount);
      for (int i = 0; i < rowCount; i++) {
        output.appendView(compact.getStarts()[i], compact.getLengths()[i]);
      }
    };
  }

  private static Kernel createRowKernel(CallSite site) {
    List<NullPropagation> fieldCasts = new ArrayList<>();
    for (int i = 0; i < site.resultType().fields().size(); i++) {
      DataType from = site.getType(0).fields().get(i).type();
      DataType to = site.resultType().fields().get(i).type();
      fieldCasts.add(new NullPropagation(bindKernel(from, to, site.context()), List.of(from), to));
    }
    return (arguments, rowCount, result) -> {
      for (int i = 0; i < fieldCasts.size(); i++) {
        FlatVector[] field = {((RowVector) arguments[0]).getFields().get(i)};
        ((RowVector) result)
            .getFields()
            .get(i)
            .appendRange(fieldCasts.get(i).applyKernel(field, rowCount), 0, rowCount);
      }
      result.resize(rowCount);
    };
  }
}
