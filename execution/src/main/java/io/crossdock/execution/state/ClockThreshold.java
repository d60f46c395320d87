package io.crossdock.execution.state;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Evaluates the threshold of a {@link KeyedFunction.TimeFilter}. One in local time or in months can
 * fall, by more than the interval of the samples. Not thread-safe.
 */
public final class ClockThreshold {
  static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(15);

  private final Evaluator evaluator;
  private final LongVector clocks = new LongVector(DataType.TIMESTAMPTZ);

  public ClockThreshold(Expression threshold, EvaluationContext context) {
    evaluator =
        new ExpressionCompiler(List.of(KeyedFunction.TimeFilter.CLOCK), context).compile(threshold);
  }

  long computeMicros(long nowMicros) {
    return evaluateSamples(nowMicros, 1).getLong(0);
  }

  /**
   * Returns a lower bound of the values to which the threshold falls within {@code duration}, or
   * {@link Long#MAX_VALUE} if it does not fall.
   */
  public long findLowestFall(long nowMicros, Duration duration) {
    long lowestMicros = Long.MAX_VALUE;
    long previousMicros = Long.MIN_VALUE;
    long clockMicros = nowMicros - nowMicros % SAMPLE_INTERVAL_MICROS;
    long remainingCount = TimeUnit.MICROSECONDS.convert(duration) / SAMPLE_INTERVAL_MICROS;
    while (remainingCount > 0) {
      int count = (int) Math.min(remainingCount, RowBatch.MAX_ROW_COUNT);
      ColumnVector samples = evaluateSamples(clockMicros, count);
      for (int i = 0; i < count; i++) {
        if (samples.getLong(i) < previousMicros) {
          lowestMicros = Math.min(lowestMicros, samples.getLong(i) - SAMPLE_INTERVAL_MICROS);
        }
        previousMicros = samples.getLong(i);
      }
      clockMicros += count * SAMPLE_INTERVAL_MICROS;
      remainingCount -= count;
    }
    return lowestMicros;
  }

  private ColumnVector evaluateSamples(long firstMicros, int count) {
    clocks.clear();
    for (int i = 0; i < count; i++) {
      clocks.appendLong(firstMicros + i * SAMPLE_INTERVAL_MICROS);
    }
    return evaluator.evaluate(RowBatch.of(count, clocks), null, count);
  }
}
