package io.crossdock.master.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.catalog.PortableMetadata;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.access.AccessControl;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.garbage.PackGroup;
import io.crossdock.metastore.garbage.ReaderLeases;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.storage.FilePack;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * The Iceberg tables, materialized views included, as other engines see them. As in {@code
 * pg_catalog}, every user may list names. Thread-safe. Methods block and throw QueryException.
 */
public final class ExternalCatalog implements AutoCloseable {
  private static final Duration LEASE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** One version of a table: the location and the content of its metadata file. */
  public record TableVersion(String metadataLocation, String metadataJson) {}

  private final MasterContext context;
  private final ReaderLeases leases;
  private final PeriodicTask leaseTask = new PeriodicTask();

  /** The files of a loaded version are not deleted for {@code leaseDuration}. */
  public ExternalCatalog(MasterContext context, Duration leaseDuration) {
    this.context = context;
    leases = new ReaderLeases(context.log(), leaseDuration, Ticker.systemTicker());
    leaseTask.start("reader-leases", LEASE_CHECK_INTERVAL, leases::releaseExpiredLeases);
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
  public void checkTableExists(String schemaName, String tableName) {
    var _ = getTable(context.log().readSnapshot(), schemaName, tableName);
  }

  /** Returns the current version, which requires the privilege SELECT. */
  public TableVersion loadTable(String userName, String schemaName, String tableName) {
    // The first check keeps a user without privileges from delaying the deletion of files.
    var _ = authorizeRead(userName, schemaName, tableName);
    leases.acquireLease();
    String location;
    try (SnapshotPins.Pin _ = context.pins().acquirePin()) {
      Relation table = authorizeRead(userName, schemaName, tableName);
      location = requireNonNull(table.metadataLocation());
      unpackVersion(table.id(), location);
    }
    try {
      String json = new String(context.blobStore().readAll(location), UTF_8);
      return new TableVersion(
          location,
          PortableMetadata.convertMetadata(context.tableStore().loadTable(location), json));
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not read table metadata %s: %s".formatted(location, failure),
          failure);
    }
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
              .filter(file -> FilePack.findGroup(file).filter(groups::contains).isPresent())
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

  private Relation authorizeRead(String userName, String schemaName, String tableName) {
    MetadataSnapshot snapshot = context.log().readSnapshot();
    Relation table = getTable(snapshot, schemaName, tableName);
    new AccessControl(snapshot, userName).checkRelation(table, Privilege.SELECT);
    return table;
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
  }
}
