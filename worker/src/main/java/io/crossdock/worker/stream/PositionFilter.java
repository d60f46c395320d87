package io.crossdock.worker.stream;

import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows of a file's scan whose position, the last column, is in a set, and drops that
 * column.
 */
final class PositionFilter implements SourceOperator {
  private final SourceOperator scan;
  private final CompletableFuture<BitSet> positions;
  private final RowSelector selector;

  PositionFilter(
      SourceOperator scan, List<DataType> scanTypes, CompletableFuture<BitSet> positions) {
    this.scan = scan;
    this.positions = positions;
    selector = new RowSelector(scanTypes.subList(0, scanTypes.size() - 1));
  }

  @Override
  public @Nullable RowBatch pollOutput() {
    RowBatch batch = positions.isDone() && scan.isReady() ? scan.pollOutput() : null;
    if (batch == null) {
      return null;
    }
    BitSet selected = positions.join();
    int[] rows =
        IntStream.range(0, batch.rowCount())
            .filter(row -> selected.get(Math.toIntExact(batch.columns().getLast().getLong(row))))
            .toArray();
    return rows.length == 0 ? null : selector.selectRows(batch, rows, rows.length);
  }

  @Override
  public boolean isFinished() {
    return scan.isFinished();
  }

  @Override
  public @Nullable CompletableFuture<?> getBlockingFuture() {
    return positions.state() == Future.State.SUCCESS ? scan.getBlockingFuture() : positions;
  }

  @Override
  public void close() {
    scan.close();
  }
}
