package io.crossdock.sql.conversion;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregateSignature;
import io.crossdock.execution.function.ResolvedFunction;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.window.WindowFunctions;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.plan.WindowCall.BoundKind;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.Repeatability;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.jspecify.annotations.Nullable;

/** Adds a window function to the plan over which it is evaluated. */
final class WindowConverter {
  private static final Set<String> FRAME_VALUE_FUNCTIONS =
      Set.of("first_value", "last_value", "nth_value");

  private final QueryContext context;
  private final PlanBuilder builder;
  private final ExpressionConverter converter;

  WindowConverter(QueryContext context, PlanBuilder builder, ExpressionConverter converter) {
    this.context = context;
    this.builder = builder;
    this.converter = converter;
  }

  Column convertCall(Construct.WindowFunction function, List<RexNode> operands) {
    List<Expression> arguments =
        converter
            .withPreservedScales()
            .convertExpressions(operands.subList(0, function.argumentCount()));
    Expression filter =
        function.hasFilter()
            ? converter.convertCondition(operands.get(function.argumentCount()), "FILTER")
            : null;
    ResolvedFunction signature = resolveFunction(function.name(), arguments);
    if (CharPadding.hasCharComponent(signature.resultType())) {
      signature = resolveFunction(function.name(), CharPadding.padValues(arguments));
    }
    arguments =
        context.coercions.convertArguments(arguments, signature).stream()
            .map(argument -> builder.computeArgument(argument, filter))
            .toList();
    Column filterColumn = filter == null ? null : builder.computeColumn(filter);

    RexCall windowCall = (RexCall) operands.getLast();
    Construct.WindowSpecification window =
        (Construct.WindowSpecification)
            Objects.requireNonNull(AlgebraNodes.findConstruct(windowCall));
    List<Expression> windowOperands = converter.convertExpressions(windowCall.getOperands());
    int keyCount = window.partitionKeyCount() + window.sortOrders().size();
    List<Column> partitionKeys =
        windowOperands.subList(0, window.partitionKeyCount()).stream()
            .map(builder::computeColumn)
            .distinct()
            .toList();
    List<Expression> sortValues =
        new ArrayList<>(windowOperands.subList(window.partitionKeyCount(), keyCount));
    WindowCall.Frame frame =
        window.frame() == null
            ? LogicalNodes.DEFAULT_FRAME
            : convertFrame(
                window.frame(),
                sortValues,
                windowOperands.subList(keyCount, windowOperands.size()));

    Column output = context.createColumn(function.name(), signature.resultType());
    context.coercions.modifiers.recordCall(function.name(), arguments, output);
    List<SortKey> sortKeys = builder.computeSortKeys(sortValues, window.sortOrders());
    List<SortKey> inputOrder = builder.findWindowOrder();
    boolean areAllPeers =
        sortKeys.isEmpty()
            || ((window.frame() == null || frame.mode() == WindowCall.FrameMode.ROWS)
                && windowCall.getOperands().subList(window.partitionKeyCount(), keyCount).stream()
                    .allMatch(WindowConverter::isConstant));
    // Such a frame has at most the current row, and sort keys would change the peers.
    boolean excludesPeers =
        (frame.exclusion() == WindowCall.Exclusion.GROUP
                || frame.exclusion() == WindowCall.Exclusion.TIES)
            && (AggregateRegistry.isAggregate(function.name())
                || FRAME_VALUE_FUNCTIONS.contains(function.name()));
    if (areAllPeers
        && !inputOrder.isEmpty()
        && !excludesPeers
        && !Repeatability.ignoresTies(
            new WindowCall(output, function.name(), arguments, null, false, frame))) {
      sortKeys = inputOrder;
      // Without ORDER BY all rows are peers, so a RANGE frame is the whole partition.
      frame =
          frame.mode() == WindowCall.FrameMode.ROWS
              ? frame
              : new WindowCall.Frame(
                  WindowCall.FrameMode.ROWS,
                  LogicalNodes.WHOLE_PARTITION.start(),
                  LogicalNodes.WHOLE_PARTITION.end(),
                  frame.exclusion());
    }
    if (function.isDistinct()) {
      Column occurrence =
          numberOccurrences(arguments, filterColumn, partitionKeys, sortKeys, frame);
      Expression isFirst =
          new Expression.Comparison(
              ComparisonOperator.EQUAL, occurrence, Expression.Literal.ofLong(DataType.BIGINT, 1));
      filterColumn =
          builder.computeColumn(
              filterColumn == null ? isFirst : new Expression.And(List.of(filterColumn, isFirst)));
    }
    builder.addWindowCall(
        partitionKeys,
        sortKeys,
        new WindowCall(
            output, function.name(), arguments, filterColumn, function.ignoresNulls(), frame));
    return output;
  }

  /**
   * Returns the number of each row among those of its partition with equal arguments. A frame that
   * starts with the partition contains a value exactly if it contains its first occurrence.
   */
  private Column numberOccurrences(
      List<Expression> arguments,
      @Nullable Column filter,
      List<Column> partitionKeys,
      List<SortKey> sortKeys,
      WindowCall.Frame frame) {
    if (frame.start().kind() != BoundKind.UNBOUNDED_PRECEDING
        || frame.exclusion() != WindowCall.Exclusion.NO_OTHERS) {
      throw QueryException.createUnsupported(
          "DISTINCT in a window whose frame has EXCLUDE or does not start at UNBOUNDED PRECEDING");
    } else if (frame.mode() == WindowCall.FrameMode.ROWS
        && frame.end().kind() != BoundKind.UNBOUNDED_FOLLOWING) {
      // The two sorts can order peers differently.
      throw QueryException.createUnsupported(
          "DISTINCT in a ROWS frame that ends before the partition; use RANGE or GROUPS");
    }
    List<Column> keys =
        Stream.of(
                partitionKeys.stream(),
                arguments.stream().filter(Column.class::isInstance).map(Column.class::cast),
                Stream.ofNullable(filter))
            .flatMap(columns -> columns)
            .distinct()
            .toList();
    Column occurrence = context.createColumn("occurrence", DataType.BIGINT);
    builder.addWindowCall(
        keys,
        sortKeys,
        new WindowCall(
            occurrence, "row_number", List.of(), null, false, LogicalNodes.DEFAULT_FRAME));
    return occurrence;
  }

  /** Recognizes {@code ORDER BY 1} and {@code ORDER BY (SELECT NULL)}, which request no order. */
  private static boolean isConstant(RexNode key) {
    Construct construct = AlgebraNodes.findConstruct(key);
    if (construct == Construct.Form.SCALAR_SUBQUERY) {
      return ((RexSubQuery) ((RexCall) key).getOperands().getLast()).rel
              instanceof LogicalProject select
          && select.getInput() instanceof LogicalValues
          && isConstant(select.getProjects().getFirst());
    }
    return construct instanceof Construct.Constant;
  }

  private static ResolvedFunction resolveFunction(String name, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    if (AggregateRegistry.isAggregate(name)) {
      AggregateSignature signature = AggregateRegistry.resolve(name, types);
      return new ResolvedFunction(signature.parameterTypes(), signature.resultType());
    }
    if (types.size() == 3
        && (TypeCoercion.containsNumeric(types.getFirst())
            || TypeCoercion.containsNumeric(types.getLast()))) {
      // The value and the default of lag or lead.
      types =
          List.of(
              TypeCoercion.inferOperandType(arguments.getFirst(), types.getLast()),
              types.get(1),
              TypeCoercion.inferOperandType(arguments.getLast(), types.getFirst()));
    }
    return WindowFunctions.resolveTypes(name, types);
  }

  /** Converts a frame, and widens the sort value if its RANGE offsets require that. */
  private WindowCall.Frame convertFrame(
      Construct.Frame frame, List<Expression> sortValues, List<Expression> offsets) {
    DataType offsetType = DataType.BIGINT;
    if (frame.mode() == WindowCall.FrameMode.GROUPS && sortValues.isEmpty()) {
      throw new QueryException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    } else if (frame.mode() == WindowCall.FrameMode.RANGE && !offsets.isEmpty()) {
      if (sortValues.size() != 1) {
        throw new QueryException(
            SqlState.WINDOWING_ERROR,
            "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
      }
      offsetType = getRangeOffsetType(sortValues.getFirst(), offsets);
      if (offsetType.isNumber()) {
        sortValues.set(0, context.coercions.convertType(sortValues.getFirst(), offsetType));
      }
    }
    DataType.Field target = new DataType.Field("frame offset", offsetType);
    Iterator<Expression.Literal> values =
        offsets.stream()
            .map(offset ->
                context.evaluateConstant(
                    context.coercions.convertForAssignment(offset, target), "a frame offset"))
            .iterator();
    return new WindowCall.Frame(
        frame.mode(),
        createBound(frame.start(), values),
        createBound(frame.end(), values),
        frame.exclusion());
  }

  private static DataType getRangeOffsetType(Expression sortValue, List<Expression> offsets) {
    if (sortValue.type().isNumber()) {
      return TypeCoercion.deriveCommonType(
          Stream.concat(Stream.of(sortValue), offsets.stream()).toList());
    }
    return switch (sortValue.type().kind()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
      default ->
          throw QueryException.createUnsupported(
              "RANGE with an offset for column type " + sortValue.type());
    };
  }

  private static WindowCall.Bound createBound(
      BoundKind kind, Iterator<Expression.Literal> offsets) {
    return new WindowCall.Bound(
        kind, kind == BoundKind.PRECEDING || kind == BoundKind.FOLLOWING ? offsets.next() : null);
  }
}
