package io.crossdock.master.catalog;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.catalog.ExternalDefinition;
import io.crossdock.catalog.ExternalUpdate;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.PortableMetadata;
import io.crossdock.catalog.StagingDirectory;
import io.crossdock.master.catalog.ClientTableState.Outcome;
import io.crossdock.master.history.AuditEvent;
import io.crossdock.master.history.ClusterHistory;
import io.crossdock.master.statement.query.StatementServices;
import io.crossdock.metadata.Cancellation;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.garbage.ReaderLeases;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.transaction.SqlTransaction;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.storage.FilePack;
import io.crossdock.storage.StagingBlobStore;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The Iceberg tables, materialized views included, as other engines see them. As in {@code
 * pg_catalog}, every user may list names. Thread-safe. Methods block and throw QueryException.
 */
public final class ExternalCatalog implements AutoCloseable {
  private static final char NAMESPACE_SEPARATOR = 0x1F;
  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration STAGING_CHECK_INTERVAL = Duration.ofHours(1);

  /** One version of a table: the location and the content of its metadata file. */
  public record TableVersion(String metadataLocation, String metadataJson) {}

  /**
   * The authenticated user of a request, and its address.
   *
   * @param sessionId that of the client's catalog instance; null if it sends none
   */
  public record Client(String userName, String address, @Nullable String sessionId) {
    private static final String AUDIT_PREFIX = "/* Iceberg REST */ ";

    /** Adds a failed request to the audit log. */
    void recordRequest(ClusterHistory history, String description, SqlState failure) {
      history.recordEvent(
          AuditEvent.Kind.STATEMENT, userName, address, AUDIT_PREFIX + description, failure);
    }

    /** Commits {@code transaction} with the rows of {@code descriptions} in the audit log. */
    void commitRequest(
        ClusterHistory history,
        SqlTransaction transaction,
        Cancellation cancellation,
        List<String> descriptions) {
      history.commitStatements(
          transaction,
          cancellation,
          userName,
          address,
          descriptions.stream().map(description -> AUDIT_PREFIX + description).toList());
    }
  }

  /**
   * A client's report that it has planned a scan of {@code fileCount} data files.
   *
   * @param selectsFilePath whether the scan returns the metadata column {@code _file}
   */
  public record ScanReport(
      long snapshotId, long fileCount, long sizeBytes, boolean selectsFilePath) {
    boolean hasFiles(long expectedCount, long expectedBytes) {
      return fileCount == expectedCount && sizeBytes == expectedBytes;
    }
  }

  private final StatementServices services;
  private final MasterContext context;
  private final ReaderLeases leases;
  private final ClientReads reads;
  private final PeriodicTask leaseTask = new PeriodicTask();
  private final PeriodicTask stagingTask = new PeriodicTask();

  /** The files of a loaded version are not deleted for {@code leaseDuration}. */
  public ExternalCatalog(StatementServices services, Duration leaseDuration) {
    this.services = services;
    context = services.context();
    reads = new ClientReads(context.transport(), services.masters());
    leases = new ReaderLeases(context.log(), leaseDuration, Ticker.systemTicker());
    leaseTask.start("reader-leases", LEASE_CHECK_INTERVAL, leases::releaseExpiredLeases);
    stagingTask.start("staging-expiry", STAGING_CHECK_INTERVAL, this::deleteAbandonedFiles);
  }

  private void deleteAbandonedFiles() {
    if (context.log().isLeader()) {
      try {
        StagingDirectory.listExpiredDirectories(
                context.blobStore(),
                context.config().warehouseLocation(),
                LocalDate.ofInstant(
                    context.tableStore().getRetentionTime(Instant.now()), ZoneOffset.UTC))
            .forEach(
                directory -> context.log().update(entry -> Garbage.addDirectory(entry, directory)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private StagingDirectory getStagingDirectory(String userName) {
    return new StagingDirectory(context.config().warehouseLocation(), userName);
  }

  /** Returns the metadata for a CreateTableRequest whose table a later commit creates. */
  public String prepareTable(Client client, String schemaName, String requestJson) {
    checkSchemaExists(schemaName);
    checkAccess(
        client,
        context.log().getLocalSnapshot(),
        "create a table in " + quoteIdentifier(schemaName),
        access -> access.checkSchema(schemaName, Privilege.CREATE));
    ExternalDefinition definition = parseCreation(client, requestJson);
    definition.checkSupported(null);
    return definition.formatJson();
  }

  /** Executes a CreateTableRequest. */
  public void createTable(Client client, QualifiedName name, String requestJson) {
    new ExternalCommit(services, client, name).commitCreation(parseCreation(client, requestJson));
  }

  private ExternalDefinition parseCreation(Client client, String requestJson) {
    return ExternalDefinition.parseCreation(
        requestJson, getStagingDirectory(client.userName()).getCurrentLocation());
  }

  /** Executes a CommitTableRequest. */
  public void updateTable(Client client, QualifiedName name, String requestJson) {
    ExternalUpdate update = new ExternalUpdate(requestJson);
    new ExternalCommit(services, client, name)
        .commitUpdate(
            update,
            getStagingDirectory(client.userName()),
            update
                .findAddedSnapshotId()
                .map(id ->
                    recordEvent(
                        client,
                        name,
                        new ClientTableState.CommitRequested(id, update.replacesTable())))
                .orElse(Outcome.UNKNOWN));
  }

  /** Records the request that precedes the replacement of a table. No view is an Iceberg view. */
  public void recordViewCheck(Client client, QualifiedName name) {
    var _ = recordEvent(client, name, new ClientTableState.ViewExistenceChecked());
  }

  public void recordScan(Client client, QualifiedName name, ScanReport report) {
    var _ = recordEvent(client, name, new ClientTableState.Scanned(report));
  }

  /** Ignores a name that no relation has, which bounds the size of the recorded names. */
  private Outcome recordEvent(Client client, QualifiedName name, ClientTableState.Event event) {
    return Relations.findRelation(
                context.log().readSnapshot(), requireNonNull(name.schema()), name.name())
            .isPresent()
        ? reads.recordEvent(client, name, event)
        : Outcome.UNKNOWN;
  }

  public void createSchema(Client client, String schemaName) {
    commitSql(client, "CREATE SCHEMA", new QualifiedName(null, schemaName), "");
  }

  public void dropSchema(Client client, String schemaName) {
    commitSql(client, "DROP SCHEMA", new QualifiedName(null, schemaName), "");
  }

  public void dropTable(Client client, QualifiedName name) {
    commitSql(client, "DROP TABLE", name, "");
  }

  public void renameTable(Client client, QualifiedName name, QualifiedName newName) {
    if (!Objects.equals(name.schema(), newName.schema())) {
      throw QueryException.createUnsupported("moving a table to another schema");
    }
    commitSql(client, "ALTER TABLE", name, " RENAME TO " + quoteIdentifier(newName.name()));
  }

  private void commitSql(Client client, String command, QualifiedName name, String clause) {
    new ExternalCommit(services, client, name)
        .commitSql(command + " " + ExternalCommit.quoteName(name) + clause);
  }

  public AccessTokens getAccessTokens() {
    return new AccessTokens(context.config().nodeSecret(), context.log()::readSnapshot);
  }

  public List<String> listSchemas() {
    return List.copyOf(context.log().readSnapshot().list(Relations.SCHEMAS).keySet());
  }

  /** Throws 3F000 if the schema does not exist. */
  public void checkSchemaExists(String schemaName) {
    Relations.checkSchemaExists(context.log().readSnapshot(), schemaName);
  }

  /** Throws 3F000 if the schema does not exist. */
  public List<String> listTables(String schemaName) {
    MetadataSnapshot snapshot = context.log().readSnapshot();
    Relations.checkSchemaExists(snapshot, schemaName);
    return snapshot.list(Relations.KEYSPACE).values().stream()
        .filter(relation ->
            relation.schemaName().equals(schemaName) && relation.metadataLocation() != null)
        .map(Relation::name)
        .toList();
  }

  /** Throws 42P01 unless the relation is an Iceberg table. */
  public void checkTableExists(Client client, String schemaName, String tableName) {
    var _ = getTable(context.log().readSnapshot(), schemaName, tableName);
    var _ =
        reads.recordEvent(
            client,
            new QualifiedName(schemaName, tableName),
            new ClientTableState.TableExistenceChecked());
  }

  /**
   * Returns the current version, which requires the privilege SELECT.
   *
   * @param isRefresh whether the client updates a table that it has loaded before
   */
  public TableVersion loadTable(
      Client client, String schemaName, String tableName, boolean isRefresh) {
    List<String> levels = Splitter.on(NAMESPACE_SEPARATOR).splitToList(schemaName);
    if (levels.size() == 2 && PortableMetadata.isMetadataTableName(tableName)) {
      QualifiedName baseName = new QualifiedName(levels.getFirst(), levels.getLast());
      var _ = recordEvent(client, baseName, new ClientTableState.MetadataTableRequested());
    }
    // The first check keeps a user without privileges from delaying the deletion of files.
    Relation leased = authorizeRead(client, context.log().readSnapshot(), schemaName, tableName);
    leases.acquireLease(requireNonNull(leased.metadataLocation()));
    String location;
    boolean isWritable;
    Optional<Relations.Rewrite> lastRewrite;
    try (SnapshotPins.Pin _ = context.pins().acquirePin()) {
      MetadataSnapshot snapshot = context.log().readSnapshot();
      Relation table = authorizeRead(client, snapshot, schemaName, tableName);
      if (!table.id().equals(leased.id())) {
        return loadTable(client, schemaName, tableName, isRefresh);
      }
      lastRewrite = snapshot.get(Relations.LAST_REWRITES, table.id());
      location = requireNonNull(table.metadataLocation());
      unpackVersion(table.id(), location);
      isWritable = table.kind() == Relation.Kind.TABLE && table.jobId() == null;
    }
    IcebergTable version = context.tableStore().loadTable(location);
    ClientTableState.Version loaded =
        new ClientTableState.Version(
            location,
            version.findSnapshotId().stream().boxed().findFirst().orElse(null),
            version.getSequenceNumber(),
            lastRewrite.map(Relations.Rewrite::writeId).orElse(null));
    Outcome outcome =
        reads.recordEvent(
            client,
            new QualifiedName(schemaName, tableName),
            new ClientTableState.Loaded(loaded, isRefresh));
    return new TableVersion(
        location,
        PortableMetadata.formatMetadata(
            version,
            isWritable ? getStagingDirectory(client.userName()).getCurrentLocation() : null,
            outcome.hasOutdatedCache()));
  }

  /** Other engines need each file at its own location. */
  private void unpackVersion(String tableId, String metadataLocation) {
    Set<String> groups =
        Maps.filterValues(
                context.log().getLocalSnapshot().list(PackGroup.KEYSPACE),
                group -> group.tableIds().contains(tableId))
            .keySet();
    if (!groups.isEmpty()) {
      List<String> files =
          context
              .tableStore()
              .streamReachableFiles(metadataLocation)
              .filter(file ->
                  StagingBlobStore.isStaged(file)
                      || FilePack.findGroup(file).filter(groups::contains).isPresent())
              .distinct()
              .toList();
      var _ = ConcurrentCalls.mapAll(files, this::unpackFile);
    }
  }

  private String unpackFile(String location) {
    try {
      context.blobStore().unpackFile(location);
      return location;
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR, "could not unpack %s: %s".formatted(location, failure), failure);
    }
  }

  private Relation authorizeRead(
      Client client, MetadataSnapshot snapshot, String schemaName, String tableName) {
    Relation table = getTable(snapshot, schemaName, tableName);
    checkAccess(
        client,
        snapshot,
        "load " + ExternalCommit.quoteName(new QualifiedName(schemaName, tableName)),
        access -> access.checkRelation(table, Privilege.SELECT));
    return table;
  }

  /** Runs {@code check}, and adds a denial to the audit log. */
  private void checkAccess(
      Client client, MetadataSnapshot snapshot, String description, Consumer<AccessControl> check) {
    try {
      check.accept(new AccessControl(snapshot, client.userName()));
    } catch (QueryException e) {
      client.recordRequest(services.history(), description, e.getSqlState());
      throw e;
    }
  }

  private static Relation getTable(MetadataSnapshot snapshot, String schemaName, String tableName) {
    return Relations.findRelation(snapshot, schemaName, tableName)
        .filter(relation -> relation.metadataLocation() != null)
        .orElseThrow(() ->
            new QueryException(
                SqlState.UNDEFINED_TABLE,
                "there is no table or materialized view \"%s.%s\""
                    .formatted(schemaName, tableName)));
  }

  @Override
  public void close() {
    leaseTask.close();
    stagingTask.close();
  }
}
