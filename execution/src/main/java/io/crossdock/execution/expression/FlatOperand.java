package io.crossdock.execution.expression;

import io.crossdock.plan.Expression;
import io.crossdock.vector.ConstantVector;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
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
          scratch.selectRows(dictionary.getBase(), dictionary.getIndexes(), count);
      case ConstantVector constant ->
          scratch.selectRows(constant.getBase(), Selections.getZeros(count), count);
    };
  }
}
