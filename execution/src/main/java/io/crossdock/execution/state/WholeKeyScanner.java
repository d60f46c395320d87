package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.IntervalSort;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.execution.window.WindowFunctions;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes a {@link LargeKey} that is needed whole and does not fit in memory. It passes the key
 * in parts through the plan, whose operators spill. An external sort by hash then makes the equal
 * rows of the results before and after the changes adjacent. Not thread-safe.
 */
final class WholeKeyScanner implements AutoCloseable {
  /** All outputs of the job wait for the scans, so their duration needs a limit. */
  private static final long MAX_KEY_BYTES = 1L << 30;

  private static final int MAX_BLOCK_COUNT = 16;
  private static final int TARGET_PART_BYTES = 256 << 10;

  private final RowStore store;
  private final StepQueue steps;
  private final RecomputedPlan plan;
  private final OperatorContext context;
  private final RowLayout resultLayout;
  private @Nullable IntervalSort sort;

  /** The size of the rows that the current scan has read. */
  private long keyBytes;

  /** The rows with the last hash that the sort has returned, which its next batch can have too. */
  private WeightedRows pendingResults;

  WholeKeyScanner(
      RowStore store, RecomputedPlan plan, RowLayout resultLayout, OperatorContext context) {
    this.store = store;
    this.plan = plan;
    this.resultLayout = resultLayout;
    this.context = context;
    steps = store.steps;
    pendingResults = new WeightedRows(resultLayout);
  }

  /** Returns false if a function of {@code root} keeps all of its input in memory. */
  static boolean canSpill(PlanNode root) {
    return root.findNodes(PlanNode.Aggregate.class).stream()
            .flatMap(aggregate -> aggregate.calls().stream())
            .allMatch(call -> !call.isDistinct() && isMergeable(call.name(), call.arguments()))
        && root.findNodes(PlanNode.Window.class).stream()
            .flatMap(window -> window.calls().stream())
            .allMatch(call ->
                WindowFunctions.hasFunction(call.name())
                    || isMergeable(call.name(), call.arguments()));
  }

  private static boolean isMergeable(String name, List<Expression> arguments) {
    return AggregateRegistry.isAggregate(name)
        && AggregateRegistry.resolve(name, arguments.stream().map(Expression::type).toList())
            .isMergeable();
  }

  /**
   * Adds the steps that pass the weighted difference of the results to {@code output}.
   *
   * @param failureListener receives the error of a run, which then has no result, and its weight:
   *     -1 before the changes and 1 after them
   * @param sizeListener receives the bytes of the key after the changes
   */
  void addScanSteps(
      LargeKey key,
      Consumer<RowBatch> output,
      ObjLongConsumer<QueryException> failureListener,
      LongConsumer sizeListener) {
    Set<Long> failedWeights = new HashSet<>();
    int hashIndex = resultLayout.types().size() + 2;
    steps.addAction(() ->
        sort =
            new IntervalSort(
                resultLayout.getStoredTypes().subList(0, hashIndex + 1), hashIndex, context));
    for (long weight : new long[] {-1, 1}) {
      WeightedRows results = new WeightedRows(resultLayout);
      steps.addAction(() -> keyBytes = 0);
      plan.addRunSteps(
          consumer -> addInputSteps(key, weight > 0, consumer),
          batch -> {
            results.clear();
            results.addRows(batch, weight);
            requireNonNull(sort).addRows(results.getBatch());
            sort.addInputStep(steps);
          },
          failure -> {
            failedWeights.add(weight);
            failureListener.accept(failure, weight);
          });
    }
    steps.addAction(() ->
        requireNonNull(sort)
            .addOutputSteps(steps, batch -> addSortedResultSteps(batch, failedWeights, output)));
    steps.addAction(() -> {
      steps.addStep(pendingResults.createReadStep(pendingResults.getSortedRows(), output));
      pendingResults = new WeightedRows(resultLayout);
      close();
      sizeListener.accept(keyBytes);
    });
  }

  @Override
  public void close() {
    Resources.closeAll(sort);
    sort = null;
  }

  private void addInputSteps(LargeKey key, boolean includesChanges, Consumer<RowBatch> consumer) {
    WeightedRows part = new WeightedRows(store.layout);
    StateKey[] position = {key.getPosition(Long.MIN_VALUE)};
    int[] blockCount = {1};
    steps.addStep(() -> {
      StateKey start = position[0];
      if (start.equals(key.getEndPosition())) {
        return true;
      }
      key.addLoadSteps(
          start,
          start,
          blockCount[0],
          part,
          end -> {
            position[0] = end;
            if (includesChanges) {
              part.addRows(key.changes(), key.selectChanges(start, end));
              part.addConsolidationSteps(steps);
            }
          });
      steps.addAction(() -> {
        long partBytes =
            Arrays.stream(part.getSortedRows()).mapToLong(part.getBatch()::getRowBytes).sum();
        addKeyBytes(partBytes);
        blockCount[0] =
            Math.clamp(
                partBytes < TARGET_PART_BYTES ? 2L * blockCount[0] : blockCount[0] / 2,
                1,
                MAX_BLOCK_COUNT);
        steps.addStep(part.createReadStep(part.getSortedRows(), consumer));
      });
      return false;
    });
  }

  private void addKeyBytes(long byteCount) {
    keyBytes += byteCount;
    if (keyBytes > MAX_KEY_BYTES) {
      throw new QueryException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the rows of one changed partition or group exceed %d MB, and each checkpoint would read all of them; use a finer key"
              .formatted(MAX_KEY_BYTES >> 20));
    }
  }

  private void addSortedResultSteps(
      RowBatch batch, Set<Long> failedWeights, Consumer<RowBatch> output) {
    ColumnVector weights = batch.getColumn(resultLayout.types().size());
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> failedWeights.isEmpty() || !failedWeights.contains(weights.getLong(row)))
            .toArray();
    long lastHash = batch.columns().getLast().getLong(batch.rowCount() - 1);
    WeightedRows results = pendingResults;
    results.addStoredRows(batch, rows, 0, rows.length);
    results.addConsolidationSteps(steps);
    steps.addAction(() -> {
      long[] hashes = results.getHashes();
      pendingResults = new WeightedRows(resultLayout);
      pendingResults.addRows(results, results.selectSortedRows(row -> hashes[row] == lastHash));
      pendingResults.addConsolidationSteps(steps);
      steps.addStep(
          results.createReadStep(results.selectSortedRows(row -> hashes[row] != lastHash), output));
    });
  }
}
