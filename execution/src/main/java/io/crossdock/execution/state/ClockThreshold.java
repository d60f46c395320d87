package io.crossdock.execution.state;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.RowBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Evaluates the threshold of a {@link KeyedFunction.TimeFilter}, which is a chain of operations on
 * the clock. One in local time or in months can fall, by more than the interval of the samples. A
 * later truncation can hide that from the samples, so each operation is examined. Not thread-safe.
 */
public final class ClockThreshold {
  private static final long SAMPLE_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(15);

  /** Each takes the result of the previous one. */
  private final List<Evaluator> operations = new ArrayList<>();

  private final LongVector clocks = new LongVector(DataType.TIMESTAMPTZ);

  /** The values of the threshold just before a fall, and at it. */
  public record Fall(long highMicros, long lowMicros) {}

  public ClockThreshold(Expression threshold, EvaluationContext context) {
    Column clock = KeyedFunction.TimeFilter.CLOCK;
    Expression operation = threshold;
    while (!operation.equals(clock)) {
      Expression operand =
          operation.getChildren().stream()
              .filter(child -> Expressions.containsMatch(child, clock::equals))
              .findFirst()
              .orElseThrow();
      Column input = new Column(clock.id(), clock.name(), operand.type());
      operations.addFirst(
          new ExpressionCompiler(List.of(input), context)
              .compile(operation.mapChildren(child -> child.equals(operand) ? input : child)));
      operation = operand;
    }
  }

  long computeMicros(long nowMicros) {
    return evaluateSamples(nowMicros, 0, 1).getLast().getLong(0);
  }

  /** Returns the falls after {@code startMicros}, within {@code duration}. */
  public List<Fall> listFalls(long startMicros, Duration duration) {
    List<Fall> falls = new ArrayList<>();
    long clockMicros = startMicros;
    long remainingCount = TimeUnit.MICROSECONDS.convert(duration) / SAMPLE_INTERVAL_MICROS;
    while (remainingCount > 0) {
      int count = (int) Math.min(remainingCount, RowBatch.MAX_ROW_COUNT - 1);
      addFalls(clockMicros, SAMPLE_INTERVAL_MICROS, count, falls);
      clockMicros += count * SAMPLE_INTERVAL_MICROS;
      remainingCount -= count;
    }
    return falls;
  }

  /** Bisects each of {@code count} consecutive intervals in which an operation's result falls. */
  private void addFalls(long startMicros, long intervalMicros, int count, List<Fall> falls) {
    boolean[] hasFall = new boolean[count];
    for (ColumnVector samples : evaluateSamples(startMicros, intervalMicros, count + 1)) {
      for (int i = 0; i < count; i++) {
        hasFall[i] |= samples.getLong(i + 1) < samples.getLong(i);
      }
    }
    for (int i = 0; i < count; i++) {
      long clockMicros = startMicros + i * intervalMicros;
      if (hasFall[i] && intervalMicros > 1) {
        long halfMicros = intervalMicros / 2;
        addFalls(clockMicros, halfMicros, 1, falls);
        addFalls(clockMicros + halfMicros, intervalMicros - halfMicros, 1, falls);
      } else if (hasFall[i] && computeMicros(clockMicros + 1) < computeMicros(clockMicros)) {
        falls.add(new Fall(computeMicros(clockMicros), computeMicros(clockMicros + 1)));
      }
    }
  }

  /** Returns the clocks, and the results of each operation. */
  private List<ColumnVector> evaluateSamples(long firstMicros, long intervalMicros, int count) {
    clocks.clear();
    for (int i = 0; i < count; i++) {
      clocks.appendLong(firstMicros + i * intervalMicros);
    }
    List<ColumnVector> results = new ArrayList<>(List.of(clocks));
    for (Evaluator operation : operations) {
      results.add(operation.evaluate(RowBatch.of(count, results.getLast()), null, count));
    }
    return results;
  }
}
