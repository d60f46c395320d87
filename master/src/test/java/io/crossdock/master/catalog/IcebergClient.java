package io.crossdock.master.catalog;

import static io.crossdock.master.InProcessCluster.runSql;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.crossdock.master.session.Session;
import io.crossdock.sql.QualifiedName;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/** Sends the requests of Iceberg's Java library for one table, as Spark does, but without HTTP. */
final class IcebergClient implements TableOperations {
  private static final class LocalFileIo implements FileIO {
    @Override
    public InputFile newInputFile(String location) {
      return org.apache.iceberg.Files.localInput(location);
    }

    @Override
    public OutputFile newOutputFile(String location) {
      // The library fails if another of its threads creates the directory at the same time.
      try {
        Files.createDirectories(requireNonNull(Path.of(location).getParent()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return org.apache.iceberg.Files.localOutput(location);
    }

    @Override
    public void deleteFile(String location) {
      // The test's directory is temporary.
    }
  }

  private Iterator<ExternalCatalog> catalogs;
  private final Session session;
  private ExternalCatalog.Client login;
  private final String tableName;
  private final Queue<Runnable> requestHooks = new ArrayDeque<>();
  private TableMetadata metadata;
  private @Nullable TableMetadata replacedMetadata;

  IcebergClient(ExternalCatalog catalog, Session session, String tableName) {
    catalogs = Iterators.cycle(catalog);
    this.session = session;
    this.tableName = tableName;
    startSession();
    metadata = loadMetadata(false);
  }

  /** Continues with a session id of which no master has a record. */
  void startSession() {
    login =
        new ExternalCatalog.Client(
            runSql(session, "SELECT current_user").getFirst(),
            "127.0.0.1",
            UUID.randomUUID().toString());
  }

  /** Sends each later request to the next of {@code masters}, as a load balancer does. */
  void setCatalogs(ExternalCatalog... masters) {
    catalogs = Iterators.cycle(masters);
  }

  private QualifiedName getName() {
    return new QualifiedName("public", tableName);
  }

  private TableMetadata loadMetadata(boolean isRefresh) {
    ExternalCatalog.TableVersion version =
        catalogs.next().loadTable(login, "public", tableName, isRefresh);
    return TableMetadataParser.fromJson(version.metadataLocation(), version.metadataJson());
  }

  /** Runs the first before the next commit request, and the second after that has failed. */
  void addRequestHooks(Runnable... hooks) {
    requestHooks.addAll(List.of(hooks));
  }

  private void runNextHook() {
    Optional.ofNullable(requestHooks.poll()).ifPresent(Runnable::run);
  }

  /** Loads the table for a new statement. */
  void reloadTable() {
    metadata = loadMetadata(false);
  }

  /** Sends the requests for the table's {@code snapshots}, whose reply Spark's cache discards. */
  void loadMetadataTable() {
    assertThatThrownBy(
            () -> catalogs.next().loadTable(login, "public\u001F" + tableName, "snapshots", false))
        .isInstanceOf(QueryException.class);
    var _ = loadMetadata(false);
  }

  /** Sends Spark's requests for the start of a replacement. */
  void loadForReplacement(boolean hasCache) {
    if (!hasCache) {
      catalogs.next().checkTableExists(login, "public", tableName);
    }
    catalogs.next().recordViewCheck(login, getName());
    reloadTable();
  }

  void reportScan(long snapshotId, long fileCount) {
    reportScan(new ExternalCatalog.ScanReport(snapshotId, fileCount, 0, false));
  }

  void reportScan(ExternalCatalog.ScanReport report) {
    catalogs.next().recordScan(login, getName(), report);
  }

  Table getTable() {
    return new BaseTable(this, tableName);
  }

  /** Starts CREATE OR REPLACE TABLE on the loaded version. */
  Transaction startReplacement(Schema schema) {
    replacedMetadata = metadata;
    return Transactions.replaceTableTransaction(
        tableName,
        this,
        metadata.buildReplacement(
            schema,
            PartitionSpec.unpartitioned(),
            SortOrder.unsorted(),
            metadata.location(),
            Map.of(TableProperties.COMMIT_NUM_RETRIES, "1")));
  }

  /** Writes the one row of {@code query}, with the field ids 1, 2 and so on. */
  DataFile writeFile(String query, Object... partitionValues) throws IOException {
    runSql(session, "CREATE TABLE client_rows AS " + query);
    Path source =
        Path.of(
            Iterables.getOnlyElement(
                runSql(session, "SELECT file_path FROM \"client_rows$files\"")));
    Path file = Path.of(locationProvider().newDataLocation(UUID.randomUUID() + ".parquet"));
    Files.createDirectories(file.getParent());
    Files.copy(source, file);
    runSql(session, "DROP TABLE client_rows");
    PartitionSpec spec =
        partitionValues.length == 0 ? PartitionSpec.unpartitioned() : metadata.spec();
    DataFiles.Builder builder =
        DataFiles.builder(spec)
            .withPath(file.toString())
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(Files.size(file))
            .withRecordCount(1);
    if (partitionValues.length > 0) {
      PartitionData partition = new PartitionData(spec.partitionType());
      for (int i = 0; i < partitionValues.length; i++) {
        partition.set(i, partitionValues[i]);
      }
      builder.withPartition(partition);
    }
    return builder.build();
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    TableMetadata loaded = loadMetadata(true);
    if (!loaded.metadataFileLocation().equals(metadata.metadataFileLocation())) {
      metadata = loaded;
    }
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata updated) {
    List<MetadataUpdate> updates = new ArrayList<>(updated.changes());
    if (replacedMetadata != null) {
      for (MetadataUpdate selection :
          List.of(
              new MetadataUpdate.SetCurrentSchema(updated.currentSchemaId()),
              new MetadataUpdate.SetDefaultPartitionSpec(updated.defaultSpecId()),
              new MetadataUpdate.SetDefaultSortOrder(updated.defaultSortOrderId()))) {
        if (updates.stream().noneMatch(selection.getClass()::isInstance)) {
          updates.addFirst(selection);
        }
      }
    }
    UpdateTableRequest request =
        new UpdateTableRequest(
            replacedMetadata == null
                ? UpdateRequirements.forUpdateTable(base, updates)
                : UpdateRequirements.forReplaceTable(replacedMetadata, updates),
            updates);
    runNextHook();
    try {
      catalogs.next().updateTable(login, getName(), UpdateTableRequestParser.toJson(request));
    } catch (QueryException failure) {
      runNextHook();
      throw failure.getSqlState() == SqlState.SERIALIZATION_FAILURE
          ? new CommitFailedException(failure, "%s", failure.getMessage())
          : failure;
    }
    replacedMetadata = null;
    metadata = loadMetadata(false);
  }

  @Override
  public FileIO io() {
    return new LocalFileIo();
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return requireNonNull(
            (replacedMetadata == null ? metadata : replacedMetadata)
                .properties()
                .get(TableProperties.WRITE_METADATA_LOCATION))
        + "/"
        + fileName;
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), metadata.properties());
  }
}
