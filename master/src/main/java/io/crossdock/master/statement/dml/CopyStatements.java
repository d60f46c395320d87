package io.crossdock.master.statement.dml;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.crossdock.formats.RowFormatter;
import io.crossdock.formats.TextInput;
import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.result.ParallelRowWriter;
import io.crossdock.master.result.ResultColumn;
import io.crossdock.master.result.StatementResult;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.query.CatalogResolver;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.master.statement.query.TextFilePlanner;
import io.crossdock.metadata.BackgroundUpdates;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.metastore.warehouse.ExportUpload;
import io.crossdock.metastore.warehouse.WriteIntent;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TextFormat;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.Scan;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.storage.BlobWriter;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;

/** COPY FROM, which is an INSERT from a scan of text files, and COPY TO. */
public final class CopyStatements {
  private static final int BUFFER_BYTES = 1 << 16;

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

  private CopyStatements() {}

  private static TextFormat parseFormat(Map<String, String> options) {
    return TextFormat.parseOptions(options, TextFormat.Kind.TEXT, true);
  }

  /**
   * Writes the client's data to the blob store, so that a failed task can read it again, and
   * returns the statement with that path. The file is deleted after the transaction.
   */
  public static Statement.CopyFrom storeClientData(
      Statement.CopyFrom copy,
      CopyChannel channel,
      StatementScope scope,
      SqlTransaction transaction) {
    var _ = parseFormat(copy.options());
    int columnCount = findColumns(copy, scope).size();
    MasterContext context = scope.services().context();
    String writeId = context.ownership().generateJobId();
    String directory = context.getRelationDirectory("_copies/" + writeId);
    String path = directory + "/data";
    transaction.beginWrite(writeId, scope.services().createIntent(directory, null));
    try (BlobWriter writer = context.blobStore().createWriter(path)) {
      OutputStream output = new BufferedOutputStream(writer, BUFFER_BYTES);
      channel.receiveData(columnCount, output);
      output.flush();
      writer.commit();
    } catch (IOException failure) {
      throw createIoError(failure);
    }
    transaction.refreshView();
    transaction.stageChange(view -> WriteIntent.abortWrite(view, writeId));
    return new Statement.CopyFrom(copy.table(), copy.columnNames(), true, path, copy.options());
  }

  /** Plans the rows to append, with one column per table column. */
  static PlannedQuery planRows(Statement.CopyFrom copy, StatementScope scope) {
    List<TableColumn> columns =
        findColumns(copy, scope).stream().map(CopyStatements::createScanColumn).toList();
    String path = requireNonNull(copy.path());
    TextFormat format = parseFormat(copy.options());
    CatalogResolver resolver = new CatalogResolver(scope);
    QualifiedName scanName =
        resolver.addInternalScan(
            new Scan(
                new ScanSource.TextFiles(
                    path,
                    copy.isStdin()
                        ? format
                        : TextFilePlanner.resolveFormat(path, format, columns, scope),
                    columns,
                    copy.isStdin(),
                    List.of()),
                columns));
    IdAllocator ids = new IdAllocator();
    return new PlannedQuery(
        new SqlPlanner(resolver, scope.getEvaluationContext(), ids)
            .planInsert(
                new ParsedQuery("SELECT * FROM " + scanName),
                scope.loadTable(scope.getWritableTable(copy.table())).getColumns(),
                copy.columnNames(),
                List.of()),
        ids,
        false);
  }

  /** Keeps all digits of a number whose column has an inferred scale, which must not round it. */
  private static TableColumn createScanColumn(TableColumn column) {
    return column.modifier() != null && column.modifier().hasInferredScale()
        ? TableColumn.of(column.name(), DataType.NUMERIC, column.nullable())
            .withModifier(column.modifier())
        : column;
  }

  private static List<TableColumn> findColumns(Statement.CopyFrom copy, StatementScope scope) {
    List<TableColumn> columns = scope.loadTable(scope.getWritableTable(copy.table())).getColumns();
    CatalogStatements.checkDistinctNames(copy.columnNames());
    return copy.columnNames().isEmpty()
        ? columns
        : copy.columnNames().stream()
            .map(name ->
                columns.stream()
                    .filter(column -> column.name().equals(name))
                    .findFirst()
                    .orElseThrow(() ->
                        new QueryException(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"%s\" of relation \"%s\" does not exist"
                                .formatted(name, copy.table()))))
            .toList();
  }

  /** Returns the number of rows. A file appears only once it is complete. */
  public static long exportRows(
      Statement.CopyTo copy,
      Supplier<StatementResult> query,
      Supplier<CopyChannel> client,
      StatementScope scope) {
    TextFormat format = parseFormat(copy.options());
    RowFormatter formatter = new RowFormatter(format, scope.settings().getTimeZone());
    boolean hasHeader = format.header() != TextFormat.Header.FALSE;
    try (StatementResult result = query.get()) {
      if (copy.path() == null) {
        CopyChannel channel = client.get();
        channel.beginRows(requireNonNull(result.getColumns()).size());
        long rowCount = writeLines(result, formatter, hasHeader, channel::sendRow);
        channel.endRows();
        return rowCount;
      }
      scope.checkOutsideWarehouse(copy.path());
      return writeFile(copy.path(), result, formatter, hasHeader, scope.services());
    } catch (IOException failure) {
      throw createIoError(failure);
    }
  }

  /** Returns the row count. Logs the upload, which the leader aborts if this master fails. */
  private static long writeFile(
      String location,
      StatementResult result,
      RowFormatter formatter,
      boolean hasHeader,
      StatementServices services)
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
        long rowCount = writeLines(result, formatter, hasHeader, output::write);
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

  private static long writeLines(
      StatementResult result, RowFormatter formatter, boolean hasHeader, LineSink sink)
      throws IOException {
    List<String> names =
        requireNonNull(result.getColumns()).stream().map(ResultColumn::name).toList();
    if (hasHeader) {
      byte[] header = formatter.formatHeader(names);
      sink.writeLine(header, 0, header.length);
    }
    ParallelRowWriter writer =
        new ParallelRowWriter(_ -> new LineEncoder(formatter.copyFormatter(), sink));
    long rowCount = 0;
    for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
      writer.writeRows(batch, 0, batch.rowCount());
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  private static QueryException createIoError(IOException failure) {
    return new QueryException(SqlState.IO_ERROR, "COPY failed: " + failure, failure);
  }
}
