package io.crossdock.execution.expression;

import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.DictionaryVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** Evaluates an expression of one column once per dictionary entry, and returns a dictionary. */
final class DictionaryEvaluator implements Evaluator {
  private final Evaluator evaluator;
  private final DictionaryCache<FlatVector> cache;
  private final DictionaryVector result;

  DictionaryEvaluator(int columnIndex, Evaluator evaluator, DataType type) {
    this.evaluator = evaluator;
    cache = new DictionaryCache<>(columnIndex, entries -> evaluator.evaluate(entries).copy());
    result = new DictionaryVector(type);
  }

  @Override
  public ColumnVector evaluate(RowBatch batch, int @Nullable [] rows, int count) {
    FlatVector values = cache.findResults(batch, count);
    if (values == null) {
      return evaluator.evaluate(batch, rows, count);
    }
    int[] indexes = cache.getIndexes(batch);
    int[] output = result.reset(values, count);
    if (rows == null) {
      System.arraycopy(indexes, 0, output, 0, count);
    } else {
      for (int i = 0; i < count; i++) {
        output[i] = indexes[rows[i]];
      }
    }
    return result;
  }
}
