package io.crossdock.worker.derived;

import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import java.util.List;

/** Writes the rows of a sorted or filtered copy as Parquet. */
final class CopyEncoder implements EntryEncoder {
  private final ParquetEncoder encoder;

  CopyEncoder(List<TableColumn> columns) {
    encoder = new ParquetEncoder(columns, WriteTarget.Compression.LZ4);
    encoder.disableBloomFilters();
  }

  @Override
  public void appendBatch(RowBatch batch) {
    encoder.appendBatch(batch);
  }

  @Override
  public boolean finishNextPart() {
    encoder.finishFile();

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
}
