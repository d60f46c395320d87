package io.crossdock.worker.derived;

import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Writes rows that are sorted by their first column as Parquet, and samples that key. */
final class SortedCopyEncoder implements EntryEncoder {
  private static final int SEGMENT_COUNT = 32;
  private static final int SAMPLE_COUNT = 32 * SEGMENT_COUNT;

  private final ParquetEncoder encoder;
  private final long sampleInterval;
  private final List<Long> samples = new ArrayList<>();
  private boolean isSampled;
  private long nextSampledRow;
  private long lastKey;

  SortedCopyEncoder(List<TableColumn> columns, long estimatedRowCount) {
    encoder = new ParquetEncoder(columns, WriteTarget.Compression.LZ4);
    encoder.disableBloomFilters();
    sampleInterval = estimatedRowCount / SAMPLE_COUNT + 1;
    PhysicalType keyType = columns.getFirst().type().getPhysicalType();
    isSampled = keyType == PhysicalType.INT || keyType == PhysicalType.LONG;
  }

  @Override
  public void appendBatch(RowBatch batch) {
    ColumnVector keys = batch.getColumn(0);
    isSampled &= !keys.isNull(0) && !keys.isNull(batch.rowCount() - 1);
    if (isSampled) {
      for (; nextSampledRow < batch.rowCount(); nextSampledRow += sampleInterval) {
        samples.add(keys.getLong((int) nextSampledRow));
      }
      nextSampledRow -= batch.rowCount();
      lastKey = keys.getLong(batch.rowCount() - 1);
    }
    encoder.appendBatch(batch);
  }

  @Override
  public boolean finishNextPart() {
    encoder.finishFile();
    samples.add(lastKey);
    return true;
  }

  @Override
  public List<ByteSink> takeOutput() {
    return encoder.takeOutput();
  }

  @Override
  public long getRetainedBytes() {
    return encoder.getRetainedBytes();
  }

  long[] computeKeyQuantiles() {
    return IntStream.range(0, isSampled ? SEGMENT_COUNT + 1 : 0)
        .mapToLong(index -> samples.get((samples.size() - 1) * index / SEGMENT_COUNT))
        .toArray();
  }
}
