package io.crossdock.execution.window;

import io.crossdock.execution.expression.Evaluator;
import io.crossdock.plan.Expression;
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
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;

/** The functions that depend only on a row's position in its partition. */
final class RankingEvaluator implements WindowEvaluator {
  private final String name;
  private final boolean hasConstantArguments;
  private final Partitions partitions;
  private final List<Evaluator> arguments;
  private final FlatVector result;

  RankingEvaluator(WindowCall call, Partitions partitions, List<Evaluator> arguments) {
    name = call.name();
    hasConstantArguments = call.arguments().stream().allMatch(Expression.Literal.class::isInstance);
    this.partitions = partitions;
    this.arguments = arguments;
    result = FlatVector.create(call.output().type());
  }

  @Override
  public ColumnVector evaluateRows(int[] rows, int count) {
    result.clear();
    switch (name) {
      case "row_number" -> appendRanks(rows, count, row -> partitions.countPrecedingRows(row, row));
      case "rank" -> appendRanks(rows, count, partitions::countRowsBeforePeers);
      case "dense_rank" -> appendRanks(rows, count, partitions::countPrecedingGroups);
      case "ntile" -> appendBuckets(rows, count);
      default -> {
        boolean isCumulative = name.equals("cume_dist");
        for (int i = 0; i < count; i++) {
          int row = rows[i];
          double size = (double) partitions.getPartitionSize(row);
          ((DoubleVector) result)
              .appendDouble(
                  isCumulative
                      ? (double) partitions.countPrecedingRows(row, partitions.getPeerEnd(row))
                          / size
                      : (double) partitions.countRowsBeforePeers(row) / Math.max(1, size - 1));
        }
      }
    }
    return result;
  }

  @Override
  public int findInputStart(int row) {
    return name.equals("ntile") && !hasConstantArguments ? 0 : row;
  }

  @Override
  public int findInputEnd(int row) {
    return name.equals("cume_dist") ? partitions.getPeerEnd(row) : row + 1;
  }

  @Override
  public void visitBoundaries(int row, IntConsumer visitor) {
    visitor.accept(
        name.equals("rank") || name.equals("percent_rank")
            ? partitions.getPeerStart(row)
            : findInputStart(row));
    visitor.accept(findInputEnd(row));
  }

  private void appendRanks(int[] rows, int count, IntToLongFunction zeroBasedRank) {
    for (int i = 0; i < count; i++) {
      ((LongVector) result).appendLong(zeroBasedRank.applyAsLong(rows[i]) + 1);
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
      long size = partitions.getPartitionSize(rows[i]);
      long position = partitions.countPrecedingRows(rows[i], rows[i]);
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
