package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.DoubleVector;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.IntVector;
import io.crossdock.vector.LongVector;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The functions that depend only on a row's position in its partition. */
final class RankingEvaluator implements WindowEvaluator {
  private final String name;
  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final FlatVector result;

  RankingEvaluator(WindowCall call, Partitions partitions, List<Evaluator> arguments) {
    name = call.name();
    this.partitions = partitions;
    this.arguments = arguments;
    result = FlatVector.create(call.output().type());
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    result.clear();
    switch (name) {
      case "row_number" -> appendRanks(rows, count, row -> row - partitions.getPartitionStart(row));
      case "rank" ->
          appendRanks(
              rows, count, row -> partitions.getPeerStart(row) - partitions.getPartitionStart(row));
      case "dense_rank" -> appendRanks(rows, count, partitions::countPrecedingGroups);
      case "ntile" -> appendBuckets(rows, count);
      default -> {
        boolean isCumulative = name.equals("cume_dist");
        for (int i = 0; i < count; i++) {
          int start = partitions.getPartitionStart(rows[i]);
          double size = partitions.getPartitionEnd(rows[i]) - start;
          ((DoubleVector) result)
              .appendDouble(
                  isCumulative
                      ? (partitions.getPeerEnd(rows[i]) - start) / size
                      : (partitions.getPeerStart(rows[i]) - start) / Math.max(1, size - 1));
        }
      }
    }
    return result;
  }

  private void appendRanks(int[] rows, int count, IntUnaryOperator zeroBasedRank) {
    for (int i = 0; i < count; i++) {
      ((LongVector) result).appendLong(zeroBasedRank.applyAsInt(rows[i]) + 1L);
    }
  }

  /** As in PostgreSQL, the first row of a partition supplies the bucket count. */
  private void appendBuckets(int[] rows, int count) {
    int[] starts = Arrays.stream(rows, 0, count).map(partitions::getPartitionStart).toArray();
    ColumnVector bucketCounts = arguments.getFirst().evaluate(partitions.getBatch(), starts, count);
    for (int i = 0; i < count; i++) {
      if (bucketCounts.isNull(i)) {
        result.appendNull();
        continue;
      }
      long bucketCount = bucketCounts.getLong(i);
      if (bucketCount <= 0) {
        throw new QueryException(
            SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
      }
      int size = partitions.getPartitionEnd(rows[i]) - starts[i];
      int position = rows[i] - starts[i];
      // The first buckets take one row more each.
      long smallSize = size / bucketCount;
      long largeCount = size % bucketCount;
      long bucket =
          position < largeCount * (smallSize + 1)
              ? position / (smallSize + 1)
              : (position - largeCount) / smallSize;
      ((IntVector) result).appendInt((int) bucket + 1);
    }
  }
}
