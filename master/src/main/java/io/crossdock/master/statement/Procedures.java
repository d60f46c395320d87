package io.crossdock.master.statement;

import io.crossdock.catalog.FileLocations;
import io.crossdock.catalog.ParquetFileSet;
import io.crossdock.catalog.TableStore;
import io.crossdock.master.catalog.Relation;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;

/** The procedures of CALL, which adopt existing files without copying them. */
final class Procedures {
  private Procedures() {}

  static void stageCall(Statement.Call call, StatementScope scope, SqlTransaction transaction) {
    List<String> arguments = call.arguments();
    String name = call.name().toString();
    if (name.equals("system.register_table") && arguments.size() == 3) {
      registerTable(
          new QualifiedName(arguments.get(0), arguments.get(1)),
          arguments.get(2),
          scope,
          transaction);
    } else if (name.equals("system.add_files") && arguments.size() == 2) {
      addFiles(SqlParser.parseName(arguments.get(0)), arguments.get(1), scope, transaction);
    } else {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "procedure %s with %d arguments does not exist; the procedures are system.register_table(schema, table, location) and system.add_files(table, location)"
              .formatted(name, arguments.size()));
    }
  }

  private static void registerTable(
      QualifiedName name, String location, StatementScope scope, SqlTransaction transaction) {
    checkOutsideWarehouse(location, scope);
    CatalogStatements.checkCreatable(name, false, scope);
    Relation table =
        CatalogStatements.createTableEntry(
            name,
            scope,
            directory -> {
              TableStore store = scope.services().context().tableStore();
              String metadataLocation = store.registerTable(directory, location);
              store
                  .loadTable(metadataLocation)
                  .listDataFiles()
                  .forEach(file -> checkOutsideWarehouse(file.path(), scope));
              return metadataLocation;
            });
    CatalogStatements.stageTable(table, false, scope, transaction);
  }

  private static void addFiles(
      QualifiedName name, String pattern, StatementScope scope, SqlTransaction transaction) {
    TableStore store = scope.services().context().tableStore();
    ParquetFileSet files = store.openParquetFiles(pattern);
    files.listLocations().forEach(location -> checkOutsideWarehouse(location, scope));
    TableCommit commit =
        new TableCommit(transaction, baseLocation -> store.prepareAddFiles(baseLocation, files));
    transaction.stageChange(
        view -> commit.applyTo(view, scope.withTransaction(view).getWritableTable(name)));
  }

  /**
   * Files in the warehouse belong to a table, which deletes them without regard to other readers.
   */
  static void checkOutsideWarehouse(String location, StatementScope scope) {
    if (FileLocations.isInside(location, scope.services().context().config().warehouseLocation())) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "'%s' is inside the cluster's warehouse".formatted(location));
    }
  }
}
