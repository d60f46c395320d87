package io.crossdock.scheduler.derived;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.catalog.IcebergTable;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataLog;
import io.crossdock.metadata.PeriodicTask;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.ScanSource;
import io.crossdock.protocol.derived.ProjectionDemand;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Requests the projections of tables with {@code bucketed_by} when their files change. It considers
 * only the tables that this master has loaded, as each writer has, so other tables cost no I/O.
 */
final class DeclaredProjections implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeclaredProjections.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** A demand can be lost with its leader, and buckets with their workers. */
  private static final Duration REPEAT_INTERVAL = Duration.ofMinutes(1);

  private final MetadataLog log;
  private final DerivedCatalog catalog;
  private final PeriodicTask task = new PeriodicTask();
  private final Cache<String, Boolean> requestedLocations =
      Caffeine.newBuilder().executor(Runnable::run).expireAfterWrite(REPEAT_INTERVAL).build();

  DeclaredProjections(MetadataLog log, DerivedCatalog catalog) {
    this.log = log;
    this.catalog = catalog;
  }

  void start() {
    task.start("declared-projections", CHECK_INTERVAL, this::requestProjections);
  }

  private void requestProjections() {
    Set<String> directories = catalog.tables.listBucketedDirectories();
    if (directories.isEmpty() || !FeatureFlag.BUCKETED_COPIES.isEnabled()) {
      return;
    }
    for (Relation table : log.getLocalSnapshot().list(Relations.KEYSPACE).values()) {
      String location = table.metadataLocation();
      if (location != null
          && directories.contains(TableStore.getRootDirectory(location))
          && requestedLocations.asMap().putIfAbsent(location, true) == null) {
        try {
          requestProjection(new ScanSource.IcebergTable(table.getQualifiedName(), location));
        } catch (RuntimeException failure) {
          LOGGER.info("Cannot request the projection of {}: {}", location, failure.toString());
        }
      }
    }
  }

  private void requestProjection(ScanSource.IcebergTable source) {
    IcebergTable table = catalog.tables.loadTable(source.metadataLocation());
    if (!table.getBucketKeys().isEmpty()) {
      catalog.publishDemand(
          new ProjectionDemand(
              0,
              ProjectionBuilder.createScan(source, table.getColumns()),
              table.getBucketKeys(),
              List.of(),
              0,
              0,
              0,
              WorkloadClass.BATCH,
              new EvaluationContext(0, 0, "UTC", ""),
              1));
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
