package io.crossdock.execution.expression;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Assembles the batches for which the body of one lambda is evaluated. */
final class LambdaInputs {
  private final Expression body;
  private final List<Column> layout;
  private final List<Evaluator> captureEvaluators;
  private final ColumnVector[] captures;
  private final int parameterCount;
  private final RowSelector selector;

  LambdaInputs(
      Expression.Call call,
      int lambdaIndex,
      List<DataType> parameterTypes,
      ExpressionCompiler compiler) {
    List<Expression> captured = call.arguments().subList(lambdaIndex + 1, call.arguments().size());
    List<DataType> types =
        Stream.concat(parameterTypes.stream(), captured.stream().map(Expression::type)).toList();
    body = replaceVariables(((Expression.Lambda) call.arguments().get(lambdaIndex)).body());
    layout =
        IntStream.range(0, types.size())
            .mapToObj(index -> new Column(index, "variable", types.get(index)))
            .toList();
    captureEvaluators = captured.stream().map(compiler::createEvaluator).toList();
    captures = new ColumnVector[captured.size()];
    parameterCount = parameterTypes.size();
    selector = new RowSelector(types);
  }

  private static Expression replaceVariables(Expression expression) {
    return expression instanceof Expression.Variable(int index, DataType type)
        ? new Column(index, "variable", type)
        : expression.mapChildren(LambdaInputs::replaceVariables);
  }

  Evaluator compileValue(EvaluationContext context) {
    return new ExpressionCompiler(layout, context).compile(body);
  }

  RowFilter compileFilter(EvaluationContext context) {
    return new ExpressionCompiler(layout, context).compileFilter(body);
  }

  /** Evaluates the captured values for the rows of the call. */
  void evaluateCaptures(RowBatch batch, int @Nullable [] rows, int count) {
    for (int i = 0; i < captures.length; i++) {
      captures[i] = captureEvaluators.get(i).evaluate(batch, rows, count);
    }
  }

  ColumnVector selectParameter(int parameterIndex, ColumnVector values, int[] indexes, int count) {
    return selector.selectRows(parameterIndex, values, indexes, count);
  }

  /**
   * Returns {@code parameters}, and then the captured values of the call's rows {@code parentRows}.
   */
  RowBatch createBatch(int[] parentRows, int count, ColumnVector... parameters) {
    CancellationCheck.throwIfCancelled();
    ColumnVector[] columns = Arrays.copyOf(parameters, layout.size());
    for (int i = 0; i < captures.length; i++) {
      columns[parameterCount + i] =
          selector.selectRows(parameterCount + i, captures[i], parentRows, count);
    }
    return RowBatch.of(count, columns);
  }
}
