package io.crossdock.execution.expression;

import io.crossdock.execution.function.datetime.DateTimeFields;
import io.crossdock.execution.function.format.FormattingFunctions;
import io.crossdock.execution.function.kernel.CallSite;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.text.Dates;
import io.crossdock.vector.text.TimeZones;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression that depends only on the day of a date or timestamp once per day, in a
 * table of consecutive days. Text is returned as a dictionary, which later operators can cache.
 */
final class DayEvaluator implements Evaluator {
  private static final int MAX_DAY_COUNT = 1 << 16;
  private static final int MIN_MARGIN_DAYS = 32;

  /** Far from the infinities and from the limits of the types. */
  private static final int MAX_DAY_MAGNITUDE = 1 << 20;

  private final Evaluator operand;
  private final Evaluator function;
  private final FlatVector flatOperand;
  private final FlatVector flatResult;
  private final DictionaryVector encodedResult;
  private int[] days = new int[0];
  private long directRowCount;

  /** The results from {@link #firstDay}, and then NULL if a row has needed it. */
  private FlatVector table;

  private int firstDay;
  private int dayCount;

  /** {@code function} reads a batch whose only column is the operand, and keeps NULL. */
  DayEvaluator(Evaluator operand, DataType operandType, Evaluator function, DataType resultType) {
    this.operand = operand;
    this.function = function;
    flatOperand = FlatVector.create(operandType);
    flatResult = FlatVector.create(resultType);
    encodedResult = new DictionaryVector(resultType);
    table = flatResult;
  }

  /** Returns the descendant whose day determines {@code expression}, or null if there is none. */
  static @Nullable Expression findOperand(Expression expression, EvaluationContext context) {
    if (expression instanceof Expression.Cast(Expression date, DataType type)) {
      return date.type().equals(DataType.DATE) && type.equals(DataType.TEXT) ? date : null;
    }
    if (!(expression instanceof Expression.Call(String name, List<Expression> arguments, _))
        || arguments.size() != 2
        || !Set.of("extract", "date_part", "date_trunc", "to_char").contains(name)) {
      return null;
    }
    boolean isFormatting = name.equals("to_char");
    Expression value = arguments.get(isFormatting ? 0 : 1);
    String text = CallSite.findConstantText(arguments.get(isFormatting ? 1 : 0));
    if (text == null) {
      return null;
    }
    Expression source = value instanceof Expression.Cast cast ? cast.operand() : value;
    if (value.type().equals(DataType.DATE) || source.type().equals(DataType.DATE)) {
      return value.type().equals(DataType.DATE) ? value : source;
    }
    boolean hasUtcDays =
        value.type().equals(DataType.TIMESTAMP)
            || (value.type().equals(DataType.TIMESTAMPTZ)
                && TimeZones.parseZone(context.timeZone()).equals(ZoneOffset.UTC));
    return hasUtcDays
            && (isFormatting
                ? FormattingFunctions.formatsOnlyTheDay(text)
                : DateTimeFields.needsCalendar(name, text))
        ? value
        : null;
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    FlatVector values = operand.evaluate(batch, rows, count).flatten(flatOperand);
    if (!prepareTable(values, count)) {
      return function.evaluate(RowBatch.of(count, values));
    }
    boolean isText = table instanceof BytesVector;
    int[] indexes = isText ? encodedResult.reset(table, count) : days;
    boolean[] nulls = values.getNulls();
    for (int row = 0; row < count; row++) {
      indexes[row] = nulls != null && nulls[row] ? dayCount : days[row] - firstDay;
    }
    return isText ? encodedResult : flatResult.selectRows(table, indexes, count);
  }

  /** Fills {@link #days}, and returns whether the table has them all. */
  private boolean prepareTable(FlatVector values, int count) {
    days = days.length < count ? new int[count] : days;
    if (values instanceof LongVector timestamps) {
      long[] micros = timestamps.getValues();
      for (int row = 0; row < count; row++) {
        days[row] = (int) Math.floorDiv(micros[row], Dates.MICROS_PER_DAY);
      }
    } else {
      System.arraycopy(((IntVector) values).getValues(), 0, days, 0, count);
    }
    boolean[] nulls = values.getNulls();
    int minDay = Integer.MAX_VALUE;
    int maxDay = Integer.MIN_VALUE;
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        minDay = Math.min(minDay, days[row]);
        maxDay = Math.max(maxDay, days[row]);
      }
    }
    if (minDay > maxDay || minDay < -MAX_DAY_MAGNITUDE || maxDay > MAX_DAY_MAGNITUDE) {
      return false;
    }
    if (minDay >= firstDay
        && maxDay < firstDay + dayCount
        && (nulls == null || table.getSize() > dayCount)) {
      return true;
    }
    // A new table costs at most as much as the rows that have missed the previous one.
    directRowCount += count;
    int margin = MIN_MARGIN_DAYS + (maxDay - minDay) / 8;
    int newDayCount = maxDay - minDay + 2 * margin;
    return newDayCount <= Math.min(directRowCount, MAX_DAY_COUNT)
        && fillTable(minDay - margin, newDayCount, nulls != null);
  }

  private boolean fillTable(int newFirstDay, int newDayCount, boolean hasNull) {
    FlatVector entries = FlatVector.create(flatOperand.getType());
    long unit = entries instanceof LongVector ? Dates.MICROS_PER_DAY : 1;
    for (int day = newFirstDay; day < newFirstDay + newDayCount; day++) {
      ValueText.appendInteger(day * unit, entries);
    }
    if (hasNull) {
      entries.appendNull();
    }
    directRowCount = 0;
    try {
      table = function.evaluate(RowBatch.of(entries.getSize(), entries)).copy();
    } catch (QueryException _) {
      // The failing day may belong to no row.
      return false;
    }
    firstDay = newFirstDay;
    dayCount = newDayCount;
    return true;
  }
}
