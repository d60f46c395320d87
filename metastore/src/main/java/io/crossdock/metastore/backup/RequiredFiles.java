package io.crossdock.metastore.backup;

import com.google.common.collect.Streams;
import io.crossdock.catalog.RestorePoint;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.DurablePin;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.ReplacedTables;
import io.crossdock.metastore.job.DurableJob;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.StreamCatalog;
import java.util.stream.Stream;

/**
 * The files without which a restored cluster would fail. Other locations in the metadata can be
 * those of directories or of expired snapshots.
 */
final class RequiredFiles {
  private RequiredFiles() {}

  /** Returns the relations, and the tables that they have replaced. */
  static Stream<Relation> streamRelations(MetadataSnapshot snapshot) {
    return Stream.concat(
        snapshot.list(Relations.KEYSPACE).values().stream(),
        snapshot.list(ReplacedTables.KEYSPACE).values().stream()
            .flatMap(tables -> tables.entries().stream())
            .map(ReplacedTables.Entry::table));
  }

  /** Returns the versions of which every snapshot is required. */
  static Stream<String> streamTableVersions(MetadataSnapshot snapshot) {
    return streamRelations(snapshot)
        .flatMap(relation -> Stream.ofNullable(relation.metadataLocation()));
  }

  /** Returns the required files outside the snapshots of {@link #streamTableVersions}. */
  static Stream<String> streamFiles(MetadataSnapshot snapshot, TableStore tableStore) {
    return Streams.concat(
        streamTableVersions(snapshot)
            .flatMap(version -> tableStore.loadTable(version).getHistory().listVersions().stream())
            .map(RestorePoint::metadataLocation),
        DurablePin.listJobVersions(snapshot).stream()
            .flatMap(version -> tableStore.loadTable(version).streamReadFiles()),
        snapshot.list(DurableJob.KEYSPACE).values().stream()
            .flatMap(job -> job.getUnfinishedRuns().stream())
            .flatMap(run -> Stream.ofNullable(run.planLocation())),
        snapshot.list(StreamCatalog.STATE_FILES).values().stream()
            .map(file -> file.segment().blobLocation()),
        snapshot.list(StreamCatalog.RANGES).values().stream()
            .flatMap(range -> range.getSegments().stream())
            .flatMap(segment -> Stream.ofNullable(segment.blobLocation())),
        Outbox.streamFiles(snapshot));
  }
}
