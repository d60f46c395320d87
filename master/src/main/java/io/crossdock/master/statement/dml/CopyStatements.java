package io.crossdock.master.statement.dml;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.result.CopyChannel;
import io.crossdock.master.statement.ddl.CatalogStatements;
import io.crossdock.master.statement.query.CatalogResolver;
import io.crossdock.master.statement.query.PlannedQuery;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.master.statement.query.TextFilePlanner;
import io.crossdock.metastore.transaction.SqlTransaction;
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
import io.crossdock.vector.SqlState;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/** COPY FROM, which is an INSERT from a scan of text files. */
public final class CopyStatements {
  private static final int BUFFER_BYTES = 1 << 16;

  private CopyStatements() {}

  /** Returns whether {@code options} select the format {@code name}, which has no other option. */
  static boolean hasFormat(String name, Map<String, String> options, boolean isSupported) {
    if (!name.equalsIgnoreCase(options.get("format"))) {
      return false;
    } else if (options.size() > 1) {
      throw new QueryException(
          SqlState.SYNTAX_ERROR, "the COPY format %s has no options".formatted(name));
    } else if (!isSupported) {
      throw QueryException.createUnsupported(
          "COPY of the format binary with a file, or of parquet without one");
    }
    return true;
  }

  static TextFormat parseFormat(Map<String, String> options) {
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
    boolean isBinary = hasFormat("binary", copy.options(), true);
    Map<String, String> options = isBinary ? Map.of() : copy.options();
    var _ = parseFormat(options);
    List<DataType> types = findColumns(copy, scope).stream().map(TableColumn::type).toList();
    MasterContext context = scope.services().context();
    String writeId = context.ownership().generateJobId();
    String directory = context.getRelationDirectory("_copies/" + writeId);
    String path = directory + "/data";
    transaction.beginWrite(writeId, scope.services().createIntent(directory, null));
    try (BlobWriter writer = context.blobStore().createWriter(path)) {
      OutputStream output = new BufferedOutputStream(writer, BUFFER_BYTES);
      if (isBinary) {
        channel.receiveBinaryRows(types, output);
      } else {
        channel.receiveData(types.size(), output);
      }
      output.flush();
      writer.commit();
    } catch (IOException failure) {
      throw createIoError(failure);
    }
    transaction.refreshView();
    transaction.stageChange(view -> WriteIntent.abortWrite(view, writeId));
    return new Statement.CopyFrom(copy.table(), copy.columnNames(), true, path, options);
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

  /**
   * Keeps all digits of a number whose column has an inferred scale, which must not round it. A
   * reader rounds no time, so its column declares no precision, and the insert rounds it.
   */
  private static TableColumn createScanColumn(TableColumn column) {
    if (column.modifier() != null && column.modifier().hasInferredScale()) {
      return TableColumn.of(column.name(), DataType.NUMERIC, column.nullable())
          .withModifier(column.modifier());
    }
    return switch (column.type().kind()) {
      case TIME, TIMESTAMP, TIMESTAMPTZ -> column.withModifier(null);
      default -> column;
    };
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

  static QueryException createIoError(IOException failure) {
    return new QueryException(SqlState.IO_ERROR, "COPY failed: " + failure, failure);
  }
}
