package io.crossdock.sql.conversion;

import static io.crossdock.sql.syntax.SetReturningFunctions.ARRAY_FUNCTIONS;

import io.crossdock.catalog.Durations;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.TypeKind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Plans the items of one select list that return several rows per input row: set-returning
 * functions, which advance in lockstep, and the columns of TUMBLE, HOP and SESSION.
 */
public final class RowMultiplier {
  private static final int MAX_WINDOWS_PER_ROW = 100_000;

  private final QueryContext context;
  private final PlanBuilder builder;

  /** The arrays by element column, for each depth of nesting. One level advances in lockstep. */
  private final List<Map<Column, Expression>> levels = new ArrayList<>();

  private boolean flattensArray;
  private @Nullable Column ordinality;
  private PlanNode.@Nullable TimeWindow timeWindow;
  private @Nullable List<Column> sessionBounds;

  RowMultiplier(QueryContext context, PlanBuilder builder) {
    this.context = context;
    this.builder = builder;
  }

  /** Returns the column of a function's values, which exists after {@link #addUnnest}. */
  Column addFunction(String name, List<Expression> arguments) {
    if (name.equals("generate_series") && arguments.size() == 2) {
      arguments.add(Literal.ofLong(DataType.INTEGER, 1));
    }
    if (name.startsWith("jsonb_") && arguments.size() == 1) {
      // An untyped argument is read as jsonb, which sorts keys and removes duplicates.
      arguments.set(0, context.coercions.createCall("jsonb", List.copyOf(arguments)));
    }
    Expression array =
        ARRAY_FUNCTIONS.containsKey(name)
            ? context.coercions.createCall(ARRAY_FUNCTIONS.get(name), arguments)
            : arguments.size() == 1 ? arguments.getFirst() : null;
    if (array == null
        || (array.type().kind() != TypeKind.ARRAY && array.type().kind() != TypeKind.MAP)) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION, "function unnest requires one array or map");
    }
    Column element = addArray(name, array);
    // As in PostgreSQL, unnest returns the scalars of a multidimensional array.
    while (name.equals("unnest") && element.type().kind() == TypeKind.ARRAY) {
      flattensArray = true;
      element = addArray(name, element);
    }
    return element;
  }

  private Column addArray(String name, Expression array) {
    Set<Column> inputs = Expressions.findColumns(array);
    int depth = levels.size();
    while (depth > 0 && Collections.disjoint(levels.get(depth - 1).keySet(), inputs)) {
      depth--;
    }
    if (depth == levels.size()) {
      levels.add(new LinkedHashMap<>());
    }
    Column element = context.createColumn(name, array.type().getElementType());
    levels.get(depth).put(element, array);
    return element;
  }

  Expression getOrdinality() {
    if (levels.isEmpty()) {
      return Literal.ofLong(DataType.BIGINT, 1);
    }
    ordinality = context.createColumn("ordinality", DataType.BIGINT);
    return ordinality;
  }

  void addUnnest() {
    if ((levels.size() > 1 && ordinality != null)
        || (flattensArray && levels.stream().anyMatch(level -> level.size() > 1))) {
      throw QueryException.createUnsupported(
          "unnest of nested arrays with ordinality or beside another set-returning function");
    }
    for (Map<Column, Expression> level : levels) {
      List<Column> elements = List.copyOf(level.keySet());
      List<Expression> arrays = List.copyOf(level.values());
      ScanSource.Series series =
          arrays.size() == 1 && ordinality == null ? findConstantSeries(arrays.getFirst()) : null;
      if (series != null && builder.getNode().equals(LogicalNodes.SINGLE_ROW)) {
        Column value = elements.getFirst();
        builder.setNode(
            PlanNode.TableScan.of(
                context.ids.createScanId(),
                series,
                List.of(
                    new PlanNode.ScanColumn(value, TableColumn.of(value.name(), value.type())))));
      } else {
        builder.setNode(
            new PlanNode.Unnest(
                builder.getNode(),
                arrays,
                elements,
                ordinality == null
                    ? context.createColumn("ordinality", DataType.BIGINT)
                    : ordinality,
                false));
      }
    }
  }

  /** Returns the series that a scan can produce in parallel and without an array. */
  private ScanSource.@Nullable Series findConstantSeries(Expression array) {
    if (!(array instanceof Expression.Call call)
        || !call.name().equals(ARRAY_FUNCTIONS.get("generate_series"))
        || !array.type().getElementType().isInteger()) {
      return null;
    }
    List<BigInteger> values = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      if (!(context.foldConstants(argument)
          instanceof Literal(_, ScalarValue.LongValue(long value)))) {
        return null;
      }
      values.add(BigInteger.valueOf(value));
    }
    BigInteger step = values.get(2);
    if (step.signum() == 0) {
      return null;
    }
    BigInteger count =
        values.get(1).subtract(values.getFirst()).add(step).divide(step).max(BigInteger.ZERO);
    return new ScanSource.Series(
        values.getFirst().longValue(),
        step.longValue(),
        count.min(BigInteger.valueOf(Long.MAX_VALUE)).longValue());
  }

  /** {@code arguments} are the time, the slide and the size. */
  Column getTimeWindowColumn(List<Expression> arguments, boolean isStart) {
    if (timeWindow == null) {
      DataType type = arguments.getFirst().type();
      checkTimeType(type, "TUMBLE or HOP");
      long slideMicros = evaluateDuration(arguments.get(1));
      long sizeMicros = evaluateDuration(arguments.get(2));
      if (sizeMicros / slideMicros > MAX_WINDOWS_PER_ROW) {
        throw new QueryException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the size of HOP exceeds " + MAX_WINDOWS_PER_ROW + " slides");
      }
      Column time = builder.computeColumn(arguments.getFirst());
      timeWindow =
          new PlanNode.TimeWindow(
              builder.getNode(),
              time,
              slideMicros,
              sizeMicros,
              context.createColumn("window_start", type),
              context.createColumn("window_end", type));
      builder.setNode(timeWindow);
    }
    return isStart ? timeWindow.startColumn() : timeWindow.endColumn();
  }

  /** {@code arguments} are the time, the gap and the partition keys. */
  Column getSessionColumn(List<Expression> arguments, boolean isStart) {
    if (sessionBounds == null) {
      checkTimeType(arguments.getFirst().type(), "SESSION");
      sessionBounds =
          SessionWindows.addBounds(
              context,
              builder,
              arguments.subList(2, arguments.size()),
              arguments.getFirst(),
              evaluateDuration(arguments.get(1)));
    }
    return sessionBounds.get(isStart ? 0 : 1);
  }

  private static void checkTimeType(DataType type, String functionName) {
    if (!type.equals(DataType.TIMESTAMP) && !type.equals(DataType.TIMESTAMPTZ)) {
      throw new QueryException(
          SqlState.DATATYPE_MISMATCH,
          "the time column of %s must be a timestamp, not type %s".formatted(functionName, type));
    }
  }

  private long evaluateDuration(Expression interval) {
    Expression typed =
        context.coercions.convertForAssignment(
            interval, new DataType.Field("window duration", DataType.INTERVAL));
    ScalarValue value = context.evaluateConstant(typed, "a window duration").value();
    long micros =
        value instanceof ScalarValue.Int128Value duration ? Durations.toMicros(duration) : -1;
    if (micros <= 0) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a window duration must be a positive interval without months or years");
    }
    return micros;
  }
}
