package io.crossdock.master.statement.foreign;

import io.crossdock.catalog.FileLocations;
import io.crossdock.catalog.IcebergCatalogClient;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.metastore.transaction.ForeignCommit;
import io.crossdock.plan.Expression;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.ForeignName;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.Relation;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.storage.BlobInfo;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One version of a table of another Iceberg catalog. */
final class ForeignIcebergTable implements ForeignTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForeignIcebergTable.class);

  private final ForeignName name;
  private final ScanSource.IcebergTable source;
  private final IcebergTable version;
  private final String dataDirectory;
  private final IcebergCatalogClient client;
  private final MasterContext context;

  ForeignIcebergTable(
      ForeignName name,
      IcebergCatalogClient.Version loaded,
      IcebergCatalogClient client,
      MasterContext context) {
    this.name = name;
    this.client = client;
    this.context = context;
    source = new ScanSource.IcebergTable(name.toString(), loaded.metadataLocation());
    dataDirectory = loaded.dataDirectory();
    version = context.tableStore().loadTable(loaded.metadataLocation());
    checkOutsideWarehouse(version.getMetadataLocation());
    checkOutsideWarehouse(version.getRootDirectory());
  }

  /** The cluster's own files have other grants, and are deleted without regard to this reader. */
  private void checkOutsideWarehouse(String location) {
    if (FileLocations.isInside(location, context.config().warehouseLocation())) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE,
          "table \"%s\" is inside the cluster's warehouse".formatted(name));
    }
  }

  @Override
  public Relation getRelation() {
    return version.getForeignDeletes().listFieldIdLists().isEmpty()
        ? new Relation.Scan(source, version.getColumns())
        : new DeleteJoins(source, version).createView();
  }

  @Override
  public LogicalPlan planInsert(
      SqlPlanner planner, Statement.InsertForeign insert, List<Expression.Literal> parameters) {
    return planner.planInsert(
        insert.query(), version.getColumns(), insert.columnNames(), parameters);
  }

  @Override
  public ForeignCommit writeRows(ForeignWrite write) {
    WriteTarget target = version.createWriteTarget(dataDirectory, UUID.randomUUID().toString());
    checkOutsideWarehouse(target.directory());
    List<WrittenFile> files;
    try {
      files = write.writeFiles(target);
    } catch (RuntimeException failure) {
      deleteFiles(target.directory());
      throw failure;
    }
    return new ForeignCommit() {
      @Override
      public void commitWrite() {
        try {
          if (!files.isEmpty()) {
            client.appendFiles(name.schema(), name.name(), version, files);
          }
        } catch (QueryException failure) {
          if (failure.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            abortWrite();
          }
          throw failure;
        }
      }

      @Override
      public void abortWrite() {
        deleteFiles(target.directory());
      }
    };
  }

  private void deleteFiles(String directory) {
    try {
      context
          .blobStore()
          .deleteAll(context.blobStore().list(directory).stream().map(BlobInfo::location).toList());
    } catch (IOException | RuntimeException failure) {
      LOGGER.warn(
          "Could not delete the uncommitted files in {}: {}", directory, failure.toString());
    }
  }
}
