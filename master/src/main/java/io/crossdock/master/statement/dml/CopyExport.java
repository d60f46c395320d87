package io.crossdock.master.statement.dml;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.crossdock.catalog.ParquetExport;
import io.crossdock.formats.RowFormatter;
import io.crossdock.formats.TextInput;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.ParallelRowWriter;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.warehouse.ExportUpload;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Statement;
import io.crossdock.storage.BlobWriter;
import io.crossdock.vector.RowBatch;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/** COPY TO. */
public final class CopyExport {
  private static final int BUFFER_BYTES = 1 << 16;

  private interface FileContent {
    /** Returns the row count. */
    long writeTo(OutputStream output) throws IOException;
  }

  private interface LineSink {
    void writeLine(byte[] lines, int offset, int length) throws IOException;
  }

  private static final class LineEncoder implements ParallelRowWriter.Encoder {
    private final RowFormatter formatter;
    private final LineSink sink;
    private int[] lineEnds = new int[0];
    private int lineCount;

    LineEncoder(RowFormatter formatter, LineSink sink) {
      this.formatter = formatter;
      this.sink = sink;
    }

    @Override
    public void prepareRows(RowBatch batch, int firstRow, int rowCount) {
      formatter.selectRows(batch, firstRow, rowCount);
    }

    @Override
    public void encodeRow(RowBatch batch, int row) {
      formatter.appendRow(row);
      lineEnds = Ints.ensureCapacity(lineEnds, lineCount + 1, lineCount);
      lineEnds[lineCount++] = getBufferedBytes();
    }

    @Override
    public int getBufferedBytes() {
      return formatter.getLines().getSize();
    }

    @Override
    public void flushRows() throws IOException {
      for (int i = 0, start = 0; i < lineCount; start = lineEnds[i++]) {
        sink.writeLine(formatter.getLines().getBytes(), start, lineEnds[i] - start);
      }
      formatter.getLines().clear();
      lineCount = 0;
    }
  }

  private CopyExport() {}

  /** Returns the number of rows. A file appears only once it is complete. */
  public static long exportRows(
      Statement.CopyTo copy,
      Function<ParsedQuery, StatementResult> queryExecutor,
      Supplier<CopyChannel> client,
      StatementScope scope) {
    boolean isBinary = CopyStatements.hasFormat("binary", copy.options(), copy.path() == null);
    boolean isParquet = CopyStatements.hasFormat("parquet", copy.options(), copy.path() != null);
    TextFormat format =
        CopyStatements.parseFormat(isBinary || isParquet ? Map.of() : copy.options());
    RowFormatter formatter = new RowFormatter(format, scope.settings().getTimeZone());
    boolean hasHeader = format.header() != TextFormat.Header.FALSE;
    try (StatementResult result = queryExecutor.apply(copy.query())) {
      if (isBinary) {
        return client.get().sendBinaryRows(result, scope.settings().getTimeZone());
      } else if (copy.path() == null) {
        CopyChannel channel = client.get();
        channel.beginRows(requireNonNull(result.getColumns()).size());
        long rowCount = writeLines(result, formatter, hasHeader, channel::sendRow);
        channel.endRows();
        return rowCount;
      }
      scope.checkOutsideWarehouse(copy.path());
      return writeFile(
          copy.path(),
          output ->
              isParquet
                  ? writeParquet(result, output)
                  : writeLines(result, formatter, hasHeader, output::write),
          scope.services());
    } catch (IOException failure) {
      throw CopyStatements.createIoError(failure);
    }
  }

  /** Returns the row count. Logs the upload, which the leader aborts if this master fails. */
  private static long writeFile(String location, FileContent content, StatementServices services)
      throws IOException {
    MetadataLog log = services.context().log();
    String uploadKey = UUID.randomUUID().toString();
    try (BlobWriter writer = services.context().blobStore().createReplacingWriter(location)) {
      writer.setUploadListener(uploadId -> {
        ExportUpload upload =
            new ExportUpload(
                location,
                uploadId,
                services.masters().getLocalName(),
                services.masters().getIncarnation());
        log.update(transaction -> transaction.put(ExportUpload.KEYSPACE, uploadKey, upload));
      });
      try (GZIPOutputStream gzip =
          TextInput.hasGzipSuffix(location) ? new GZIPOutputStream(writer, BUFFER_BYTES) : null) {
        OutputStream output = new BufferedOutputStream(gzip == null ? writer : gzip, BUFFER_BYTES);
        long rowCount = content.writeTo(output);
        output.flush();
        if (gzip != null) {
          gzip.finish();
        }
        writer.commit();
        return rowCount;
      }
    } finally {
      BackgroundUpdates.startUpdates(
          log, List.of(transaction -> transaction.remove(ExportUpload.KEYSPACE, uploadKey)));
    }
  }

  private static long writeParquet(StatementResult result, OutputStream output) throws IOException {
    List<ResultColumn> columns = requireNonNull(result.getColumns());
    CatalogStatements.checkDistinctNames(columns.stream().map(ResultColumn::name).toList());
    ParquetExport export =
        new ParquetExport(
            columns.stream().map(column -> TableColumn.of(column.name(), column.type())).toList(),
            output);
    for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
      export.writeBatch(batch);
    }
    return export.finishFile();
  }

  /** Writes COPY's default text format, in UTC, and returns the row count. */
  public static long writeText(StatementResult result, OutputStream output) throws IOException {
    RowFormatter formatter = new RowFormatter(CopyStatements.parseFormat(Map.of()), ZoneOffset.UTC);
    return writeLines(result, formatter, false, output::write);
  }

  private static long writeLines(
      StatementResult result, RowFormatter formatter, boolean hasHeader, LineSink sink)
      throws IOException {
    List<String> names =
        requireNonNull(result.getColumns()).stream().map(ResultColumn::name).toList();
    if (hasHeader) {
      byte[] header = formatter.formatHeader(names);
      sink.writeLine(header, 0, header.length);
    }
    long rowCount = 0;
    try (ParallelRowWriter writer =
        new ParallelRowWriter(_ -> new LineEncoder(formatter.copyFormatter(), sink))) {
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        writer.writeRows(batch, 0, batch.rowCount());
        rowCount += batch.rowCount();
      }
      writer.finishRows();
    }
    return rowCount;
  }
}
