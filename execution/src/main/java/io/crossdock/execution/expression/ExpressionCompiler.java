package io.crossdock.execution.expression;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.function.array.LambdaFunctions;
import io.crossdock.execution.function.cast.Casts;
import io.crossdock.execution.function.cast.TypeCoercion;
import io.crossdock.execution.function.comparison.Comparisons;
import io.crossdock.execution.function.kernel.BoundKernel;
import io.crossdock.execution.function.kernel.Kernel;
import io.crossdock.execution.function.kernel.NullPropagation;
import io.crossdock.execution.function.kernel.Trait;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compiles expressions over one input layout. Compilation only assembles precompiled kernels. A
 * result reads only the columns that its expression uses, and accepts batches of any row count.
 */
public final class ExpressionCompiler {
  /** The function that returns its argument, and replaces the message of its data errors. */
  public static final String REDACT_ERRORS = "redact_errors";

  /** The function that returns the message of its argument's data error, or NULL. */
  public static final String CATCH_DATA_ERROR = "catch_data_error";

  /**
   * The function that returns whether a condition is true or has a data error. Only stored plans of
   * 20858241 call it.
   */
  public static final String IS_TRUE_OR_ERROR = "is_true_or_error";

  private final Map<Integer, Integer> indexesByColumnId;
  private final EvaluationContext context;
  // False below an expression that is already evaluated per dictionary entry.
  private final boolean usesDictionaries;
  // Null in a compiler of plain kernels, below a JSON extraction or a table of days.
  private final @Nullable JsonExtractions jsonExtractions;

  public ExpressionCompiler(List<Column> inputLayout, EvaluationContext context) {
    this(new HashMap<>(), context, true, new JsonExtractions());
    for (int i = 0; i < inputLayout.size(); i++) {
      indexesByColumnId.putIfAbsent(inputLayout.get(i).id(), i);
    }
  }

  private ExpressionCompiler(
      Map<Integer, Integer> indexesByColumnId,
      EvaluationContext context,
      boolean usesDictionaries,
      @Nullable JsonExtractions jsonExtractions) {
    this.jsonExtractions = jsonExtractions;
    this.indexesByColumnId = indexesByColumnId;
    this.context = context;
    this.usesDictionaries = usesDictionaries;
  }

  public Evaluator compile(Expression expression) {
    return createEvaluator(foldConstants(expression));
  }

  Expression foldConstants(Expression expression) {
    return ConstantFolder.foldConstants(expression, context);
  }

  /** Returns a compiler for batches that have {@code columns} before this compiler's layout. */
  ExpressionCompiler prependColumns(List<Column> columns) {
    Map<Integer, Integer> indexes = new HashMap<>();
    columns.forEach(column -> indexes.put(column.id(), indexes.size()));
    indexesByColumnId.forEach((id, index) -> indexes.put(id, columns.size() + index));
    return new ExpressionCompiler(indexes, context, usesDictionaries, jsonExtractions);
  }

  public RowFilter compileFilter(Expression predicate) {
    Expression folded = ConstantFolder.foldConstants(predicate, context);
    return new BoundedFilter(() -> createFilter(folded));
  }

  /** Compiles without folding constants. */
  Evaluator createEvaluator(Expression expression) {
    int dictionaryColumn = expression instanceof Column ? -1 : findDictionaryColumn(expression);
    if (dictionaryColumn >= 0) {
      return new DictionaryEvaluator(
          dictionaryColumn, createPlainCompiler().createEvaluator(expression), expression.type());
    }
    Expression day = jsonExtractions != null ? DayEvaluator.findOperand(expression, context) : null;
    if (day != null) {
      return createDayEvaluator(expression, day);
    }
    return switch (expression) {
      case Column column -> new ColumnEvaluator(getColumnIndex(column), column.type());
      case Expression.Literal(DataType type, ScalarValue value) -> {
        ConstantVector constant =
            ConstantVector.of(
                type.equals(DataType.UNKNOWN) && !value.isNull() ? DataType.TEXT : type, value, 0);
        yield (_, _, count) -> constant.resize(count);
      }
      case Expression.Call call when call.name().equals(REDACT_ERRORS) ->
          redactErrors(createEvaluator(call.arguments().getFirst()));
      case Expression.Call call when call.name().equals(IS_TRUE_OR_ERROR) ->
          new TrueOrErrorEvaluator(() -> compileFilter(call.arguments().getFirst()));
      case Expression.Call call when call.name().equals(CATCH_DATA_ERROR) ->
          new ErrorMessageEvaluator(() ->
              new ExpressionCompiler(indexesByColumnId, context, false, null)
                  .createEvaluator(call.arguments().getFirst()));
      case Expression.Call call when call.name().equals(FunctionRegistry.TRY_CAST) ->
          createTryCastEvaluator(call.arguments().getFirst(), call.arguments().getLast());
      case Expression.Call call when call.name().equals(LambdaFunctions.REDUCE) ->
          new ReduceEvaluator(call, this, context);
      case Expression.Call call
          when call.name().equals(LambdaFunctions.TRANSFORM)
              || call.name().equals(LambdaFunctions.FILTER) ->
          new ElementEvaluator(call, this, context);
      case Expression.Lambda _, Expression.Variable _ ->
          throw new IllegalArgumentException(expression + " is outside a higher-order function");
      case Expression.Call call -> createCallEvaluator(call);
      case Expression.Cast(Expression operand, DataType type) when operand.type().equals(type) ->
          createEvaluator(operand);
      case Expression.Cast(Expression.Literal(DataType from, ScalarValue value), DataType type)
          when from.equals(DataType.UNKNOWN) ->
          createEvaluator(TypeCoercion.coerce(new Expression.Literal(from, value), type));
      case Expression.Cast cast ->
          createKernelEvaluator(
              cast, Casts.bindKernel(cast.operand().type(), cast.type(), context));
      case Expression.Comparison comparison
          when comparison.left().type().isUnconstrainedNumeric()
              && comparison.operator() != ComparisonOperator.NOT_DISTINCT ->
          createKernelEvaluator(
              comparison.mapChildren(ExpressionCompiler::removeExactCast),
              Comparisons.bindDecimalKernel(comparison.operator()));
      case Expression.Comparison comparison ->
          createKernelEvaluator(
              prepareOperands(comparison), Comparisons.bindKernel(comparison.operator()));
      case Expression.InList list ->
          createKernelEvaluator(list, Comparisons.bindInList(list.operand().type(), list.values()));
      case Expression.And and -> new LogicalEvaluator(createOperands(and), false);
      case Expression.Or or -> new LogicalEvaluator(createOperands(or), true);
      case Expression.Not not ->
          createKernelEvaluator(
              not, new BoundKernel(ExpressionCompiler::negateBooleans, Set.of(Trait.DENSE)));
      case Expression.IsNull isNull ->
          createKernelEvaluator(
              isNull, new BoundKernel(ExpressionCompiler::testNulls, Set.of(Trait.ACCEPTS_NULL)));
      case Expression.FieldAccess access -> {
        Kernel kernel =
            (arguments, rowCount, result) ->
                result.appendRange(
                    ((RowVector) arguments[0]).getFields().get(access.fieldIndex()), 0, rowCount);
        yield createKernelEvaluator(access, new BoundKernel(kernel, Set.of()));
      }
      case Expression.Case(
              List<Expression.When> branches,
              Expression.Literal(DataType type, ScalarValue.LongValue(long falseValue)))
          when type.equals(DataType.INTEGER)
              && branches.size() == 1
              && branches.getFirst().result()
                  instanceof Expression.Literal(_, ScalarValue.LongValue(long trueValue)) ->
          new IndicatorEvaluator(
              createFilter(branches.getFirst().condition()), (int) trueValue, (int) falseValue);
      case Expression.Case conditional ->
          new CaseEvaluator(
              conditional.branches().stream()
                  .map(when ->
                      new CaseEvaluator.Branch(
                          createFilter(when.condition()), createEvaluator(when.result())))
                  .toList(),
              createEvaluator(conditional.defaultResult()),
              conditional.type());
      case Expression.Coalesce coalesce -> createCoalesceEvaluator(coalesce);
    };
  }

  private Evaluator createDayEvaluator(Expression expression, Expression day) {
    Column column = new Column(0, "day", day.type());
    Evaluator function =
        new ExpressionCompiler(Map.of(column.id(), 0), context, false, null)
            .createEvaluator(replaceNode(expression, day, column));
    return new DayEvaluator(createEvaluator(day), day.type(), function, expression.type());
  }

  private static Expression replaceNode(Expression root, Expression node, Expression replacement) {
    return root == node
        ? replacement
        : root.mapChildren(child -> replaceNode(child, node, replacement));
  }

  private Evaluator createCallEvaluator(Expression.Call call) {
    Evaluator extraction =
        jsonExtractions == null
            ? null
            : jsonExtractions.createEvaluator(
                call,
                this::getColumnIndex,
                () ->
                    new ExpressionCompiler(indexesByColumnId, context, false, null)
                        .createEvaluator(call));
    return extraction != null
        ? extraction
        : createKernelEvaluator(call, FunctionRegistry.bindKernel(call, context));
  }

  private static Evaluator redactErrors(Evaluator evaluator) {
    return (batch, rows, count) -> {
      try {
        return evaluator.evaluate(batch, rows, count);
      } catch (QueryException e) {
        throw e.redactMessage();
      }
    };
  }

  private RowFilter createFilter(Expression predicate) {
    int dictionaryColumn = findDictionaryColumn(predicate);
    if (dictionaryColumn >= 0) {
      return new DictionaryFilter(dictionaryColumn, createPlainCompiler().createFilter(predicate));
    }
    if (predicate instanceof Expression.And(List<Expression> terms)) {
      return createConjunctionFilter(terms);
    }
    if (predicate instanceof Expression.Or(List<Expression> terms)) {
      return new DisjunctionFilter(terms.stream().map(this::createFilter).toList());
    }
    RangeFilter.Range range = RangeFilter.findRange(predicate);
    if (range != null) {
      return new RangeFilter(range, createOperand(range.operand()));
    }
    FlatOperand flags = createOperand(predicate);
    return (batch, rows, count, output) ->
        Selections.selectTrue(
            flags.evaluate(batch, rows, count),
            Selections.getRowsOrIdentity(rows, count),
            count,
            output);
  }

  /** Applies the terms in order. Adjacent bounds of one operand become one range test. */
  private RowFilter createConjunctionFilter(List<Expression> terms) {
    List<RowFilter> filters = new ArrayList<>();
    for (int i = 0; i < terms.size(); i++) {
      RangeFilter.Range range =
          i + 1 == terms.size()
              ? null
              : RangeFilter.intersectRanges(
                  RangeFilter.findRange(terms.get(i)), RangeFilter.findRange(terms.get(i + 1)));
      if (range == null) {
        filters.add(createFilter(terms.get(i)));
      } else if (findDictionaryColumn(range.operand()) >= 0) {
        filters.add(createFilter(new Expression.And(terms.subList(i, i + 2))));
        i++;
      } else {
        filters.add(new RangeFilter(range, createOperand(range.operand())));
        i++;
      }
    }
    return (batch, rows, count, output) -> {
      int selectedCount = count;
      for (int i = 0; i < filters.size() && selectedCount > 0; i++) {
        // While no row has been dropped, the next term can read the columns without a gather.
        selectedCount =
            filters
                .get(i)
                .selectRows(batch, selectedCount == count ? rows : output, selectedCount, output);
      }
      return selectedCount;
    };
  }

  private Evaluator createKernelEvaluator(Expression expression, BoundKernel kernel) {
    List<FlatOperand> operands = createOperands(expression);
    NullPropagation call =
        new NullPropagation(
            kernel,
            expression.getChildren().stream().map(Expression::type).toList(),
            expression.type());
    FlatVector[] arguments = new FlatVector[operands.size()];
    return (batch, rows, count) -> {
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = operands.get(i).evaluate(batch, rows, count);
      }
      return call.applyKernel(arguments, count);
    };
  }

  private Evaluator createCoalesceEvaluator(Expression.Coalesce coalesce) {
    List<Evaluator> operands = coalesce.operands().stream().map(this::createEvaluator).toList();
    BranchMerger merger = new BranchMerger(coalesce.type());
    return (batch, rows, count) -> {
      merger.startBatch(rows, count);
      for (int i = 0; i < operands.size() - 1 && merger.getOpenCount() > 0; i++) {
        ColumnVector values =
            operands.get(i).evaluate(batch, merger.getOpenRows(), merger.getOpenCount());
        if (merger.getOpenCount() == count && !values.mayHaveNulls()) {
          return values;
        }
        merger.takeNonNullRows(values);
      }
      return merger.finishBatch(batch, operands.getLast());
    };
  }

  private List<FlatOperand> createOperands(Expression parent) {
    List<FlatOperand> operands = new ArrayList<>();
    for (Expression child : parent.getChildren()) {
      operands.add(createOperand(child));
    }
    return operands;
  }

  private FlatOperand createOperand(Expression expression) {
    return new FlatOperand(expression, createEvaluator(expression));
  }

  private ExpressionCompiler createPlainCompiler() {
    return new ExpressionCompiler(indexesByColumnId, context, false, jsonExtractions);
  }

  /** Returns the index of the one column that determines {@code expression}, or else -1. */
  private int findDictionaryColumn(Expression expression) {
    Set<Column> columns = usesDictionaries ? Expressions.findColumns(expression) : Set.of();
    return columns.size() == 1 && FunctionRegistry.isDeterministic(expression)
        ? getColumnIndex(columns.iterator().next())
        : -1;
  }

  private int getColumnIndex(Column column) {
    Integer index = indexesByColumnId.get(column.id());
    if (index == null) {
      throw new IllegalArgumentException(
          "column %s is not among the input column ids %s"
              .formatted(column, indexesByColumnId.keySet()));
    }
    return index;
  }

  private static Expression prepareOperands(Expression.Comparison comparison) {

    // The common type of two NUMERIC types can lack digits. A value that does not fit it exceeds
    // every value of the other operand, so the comparison has a result.
    return isLimitedWidening(comparison.left()) == isLimitedWidening(comparison.right())
        ? comparison
        : comparison.mapChildren(operand ->
            isLimitedWidening(operand)
                ? new Expression.Call("widen_for_comparison", operand.getChildren(), operand.type())
                : operand);
  }

  /** Requires an operand of unconstrained NUMERIC, which holds any exact number unchanged. */
  private static Expression removeExactCast(Expression operand) {
    return operand instanceof Expression.Cast(Expression value, _)
            && (value.type().isInteger() || value.type().kind() == TypeKind.NUMERIC)
        ? value
        : operand;
  }

  private static boolean isLimitedWidening(Expression expression) {
    return expression instanceof Expression.Cast(Expression operand, DataType type)
        && type.precision() == DataType.MAX_PRECISION
        && operand.type().precision() > 0
        && operand.type().scale() < type.scale()
        && Casts.canFail(operand.type(), type);
  }

  private static void negateBooleans(FlatVector[] arguments, int rowCount, FlatVector result) {
    result.reset(rowCount);
    boolean[] input = ((BooleanVector) arguments[0]).getValues();
    boolean[] output = ((BooleanVector) result).getValues();
    for (int i = 0; i < rowCount; i++) {
      output[i] = !input[i];
    }
  }

  private static void testNulls(FlatVector[] arguments, int rowCount, FlatVector result) {
    result.reset(rowCount);
    boolean[] nulls = arguments[0].getNulls();
    boolean[] output = ((BooleanVector) result).getValues();
    if (nulls == null) {
      Arrays.fill(output, 0, rowCount, false);
    } else {
      System.arraycopy(nulls, 0, output, 0, rowCount);
    }
  }

  private Evaluator createTryCastEvaluator(Expression cast, Expression operand) {
    BoundKernel kernel =
        cast.equals(new Expression.Cast(operand, cast.type()))
            ? Casts.bindLenientKernel(operand.type(), cast.type(), context)
            : null;
    return kernel != null
        ? createKernelEvaluator(cast, kernel)
        : new TryCastEvaluator(
            () ->
                new ExpressionCompiler(indexesByColumnId, context, false, null)
                    .createEvaluator(cast),
            createEvaluator(operand),
            cast.type());
  }
}
