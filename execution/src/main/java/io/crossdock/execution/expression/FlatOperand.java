package io.crossdock.execution.expression;

import io.crossdock.execution.function.NullPropagation;
import io.crossdock.plan.Expression;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.VariableWidthVector;
import org.jspecify.annotations.Nullable;

/** Supplies the values of an expression as a flat vector, which is what kernels take. */
final class FlatOperand {
  private final Evaluator evaluator;
  private final FlatVector scratch;
  private final boolean isLiteral;

  FlatOperand(Expression expression, Evaluator evaluator) {
    this.evaluator = evaluator;
    scratch = FlatVector.create(expression.type());
    isLiteral = expression instanceof Expression.Literal;
  }

  /** Returns at least {@code count} rows. A literal is expanded once and then reused. */
  FlatVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    if (isLiteral && scratch.getSize() >= count) {
      return scratch;
    }
    return switch (evaluator.evaluate(batch, rows, count)) {
      case FlatVector flat -> flat;
      case DictionaryVector dictionary ->
          NullPropagation.gatherRows(dictionary.getBase(), dictionary.getIndexes(), count, scratch);
      case ConstantVector constant -> expandConstant(constant.getBase(), count);
    };
  }

  private FlatVector expandConstant(FlatVector value, int count) {
    scratch.clear();
    if (scratch instanceof VariableWidthVector views && !value.isNull(0)) {
      views.appendRow(value, 0);
      for (int i = 1; i < count; i++) {
        views.appendView(views.getStarts()[0], views.getLengths()[0]);
      }
    } else {
      scratch.appendRepeated(value, 0, count);
    }
    return scratch;
  }
}
