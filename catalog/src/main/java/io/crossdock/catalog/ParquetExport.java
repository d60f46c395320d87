package io.crossdock.catalog;

import io.crossdock.parquet.write.ParquetEncoder;
import io.crossdock.plan.table.StoredNumerics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.encoding.ByteSink;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes rows as one Parquet file, with the types that a table would store. The exact copies of
 * {@link StoredNumerics} are columns of the file only if a decimal has rounded a value.
 */
public final class ParquetExport {
  private final ParquetEncoder encoder;
  private final OutputStream output;
  private boolean hasRoundedValue;

  public ParquetExport(List<TableColumn> columns, OutputStream output) {
    Map<String, String> properties = new HashMap<>();
    encoder =
        new ParquetEncoder(
            IcebergTypes.toColumns(
                IcebergTypes.createSchema(columns, properties).columns(), properties),
            WriteTarget.Compression.ZSTD);
    encoder.recordSqlTypes();
    this.output = output;
  }

  public void writeBatch(RowBatch batch) throws IOException {
    hasRoundedValue = hasRoundedValue || StoredNumerics.hasRoundedValue(batch);
    encoder.appendBatch(batch);
    flushOutput();
  }

  /** Returns the row count. */
  public long finishFile() throws IOException {
    if (!hasRoundedValue) {
      encoder.omitExactCopies();
    }
    encoder.finishFile();
    flushOutput();
    return encoder.getRowCount();
  }

  private void flushOutput() throws IOException {
    for (ByteSink part : encoder.takeOutput()) {
      output.write(part.getBytes(), 0, part.getSize());
    }
  }
}
