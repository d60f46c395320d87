package io.crossdock.execution.shuffle;

import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.vector.DataType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the rows of some partitions. */
public final class PartitionFilter extends TransformOperator {
  private final RowPartitioner partitioner;
  private final RowSelector selector;

  /** Entry {@code i} is 1 if partition {@code i} is kept. */
  private final byte[] keepFlags;

  private final int[] rows = new int[RowBatch.MAX_ROW_COUNT];

  public PartitionFilter(
      List<DataType> types, RowPartitioner partitioner, List<Integer> keptPartitions) {
    this.partitioner = partitioner;
    selector = new RowSelector(types);
    keepFlags = new byte[partitioner.getPartitionCount()];
    keptPartitions.forEach(partition -> keepFlags[partition] = 1);
  }

  @Override
  protected @Nullable RowBatch transformBatch(RowBatch batch) {
    releaseInput();
    int[] partitions = partitioner.computePartitions(batch).getValues();
    int keptCount = 0;
    for (int row = 0; row < batch.rowCount(); row++) {
      rows[keptCount] = row;
      keptCount += keepFlags[partitions[row]];
    }
    if (keptCount == 0) {
      return null;
    }
    return keptCount == batch.rowCount() ? batch : selector.selectRows(batch, rows, keptCount);
  }
}
