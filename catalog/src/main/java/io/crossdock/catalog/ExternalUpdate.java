package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.jspecify.annotations.Nullable;

/**
 * A commit request of the REST protocol. The client's metadata only describes the change: none of
 * its files becomes part of the table. See journal/external-writers.md.
 */
public final class ExternalUpdate {
  /**
   * These writers find their last commit by its summary. That is not stored, so a restart would
   * repeat rows.
   */
  private static final Set<String> STREAM_PROPERTIES =
      Set.of("spark.sql.streaming.queryId", "flink.job-id", "kafka.connect.commit-id");

  private final UpdateTableRequest request;

  /**
   * What a request does to one version.
   *
   * @param base null if the request creates the table
   */
  public record Effect(
      @Nullable ExternalDefinition base, ExternalDefinition target, ExternalFiles files) {}

  public ExternalUpdate(String requestJson) {
    request = parseRequest(() -> UpdateTableRequestParser.fromJson(requestJson));
    request.updates().forEach(this::checkSupported);
  }

  /** Runs {@code parser}, and reports Iceberg's exceptions with their SQLSTATE. */
  static <T> T parseRequest(Supplier<T> parser) {
    try {
      return parser.get();
    } catch (QueryException failure) {
      throw failure;
    } catch (CommitFailedException failure) {
      throw new QueryException(
          SqlState.SERIALIZATION_FAILURE, "could not commit: " + failure.getMessage(), failure);
    } catch (RuntimeException failure) {
      throw new QueryException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid request: " + failure.getMessage(), failure);
    }
  }

  private void checkSupported(MetadataUpdate update) {
    boolean isSupported =
        switch (update) {
          case MetadataUpdate.SetSnapshotRef reference ->
              reference.name().equals(SnapshotRef.MAIN_BRANCH);
          case MetadataUpdate.RemoveSnapshotRef reference ->
              reference.name().equals(SnapshotRef.MAIN_BRANCH);
          case MetadataUpdate.AssignUUID _,
              MetadataUpdate.UpgradeFormatVersion _,
              MetadataUpdate.SetLocation _ ->
              createsTable();
          case MetadataUpdate.AddSnapshot addition -> {
            if (addition.snapshot().summary() != null
                && !Collections.disjoint(
                    addition.snapshot().summary().keySet(), STREAM_PROPERTIES)) {
              throw QueryException.createUnsupported(
                  "streaming writes through the REST catalog; use CREATE SINK");
            }
            yield true;
          }
          case MetadataUpdate.AddSchema _,
              MetadataUpdate.SetCurrentSchema _,
              MetadataUpdate.AddPartitionSpec _,
              MetadataUpdate.SetDefaultPartitionSpec _,
              MetadataUpdate.AddSortOrder _,
              MetadataUpdate.SetDefaultSortOrder _,
              MetadataUpdate.SetProperties _,
              MetadataUpdate.RemoveProperties _ ->
              true;
          default -> false;
        };
    if (!isSupported) {
      throw QueryException.createUnsupported(
          update instanceof MetadataUpdate.SetSnapshotRef
              ? "Iceberg branches and tags"
              : "the Iceberg update " + update.getClass().getSimpleName());
    }
  }

  public boolean createsTable() {
    return request.requirements().stream()
        .anyMatch(UpdateRequirement.AssertTableDoesNotExist.class::isInstance);
  }

  /**
   * Returns whether the request is that of CREATE OR REPLACE TABLE. It removes the main branch only
   * if the table has a snapshot, but always sets the whole definition, whatever the previous one
   * is.
   */
  public boolean replacesTable() {
    return !createsTable()
        && (hasUpdate(MetadataUpdate.RemoveSnapshotRef.class)
            || (hasUpdate(MetadataUpdate.SetCurrentSchema.class)
                && hasUpdate(MetadataUpdate.SetDefaultPartitionSpec.class)
                && hasUpdate(MetadataUpdate.SetDefaultSortOrder.class)
                && request.requirements().stream()
                    .noneMatch(UpdateRequirement.AssertCurrentSchemaID.class::isInstance)));
  }

  public boolean addsSnapshot() {
    return hasUpdate(MetadataUpdate.AddSnapshot.class);
  }

  /**
   * Returns whether the client may have selected the files to remove by manifests that lacked
   * {@link NullCounts}.
   */
  public boolean mayRemoveUncountedFiles(IcebergTable table) {
    return streamAddedSnapshots()
        .filter(ExternalUpdate::isRowChange)
        .anyMatch(snapshot -> NullCounts.lackedCountsBefore(table, snapshot.sequenceNumber()));
  }

  /** A client keeps this id when it repeats its commit after a conflict. */
  public Optional<Long> findAddedSnapshotId() {
    return streamAddedSnapshots().map(Snapshot::snapshotId).findFirst();
  }

  /** Returns false for an append and for a compaction. */
  public boolean mayRemoveRows() {
    return streamAddedSnapshots().anyMatch(ExternalUpdate::isRowChange);
  }

  public boolean isCompaction() {
    return streamAddedSnapshots()
        .allMatch(snapshot -> DataOperations.REPLACE.equals(snapshot.operation()));
  }

  public boolean isFromSpark() {
    return hasSummaryProperty("spark.app.id");
  }

  /** Returns true only for Spark 4.1 and later. */
  public boolean isMerge() {
    return hasSummaryProperty("spark.merge-into.num-target-rows-copied");
  }

  /** Returns whether the request replaces exactly the partitions of its added files. */
  public boolean overwritesPartitions() {
    return streamAddedSnapshots().anyMatch(ExternalUpdate::overwritesPartitions);
  }

  /** Returns whether the client loaded the table while its cache could hold an earlier version. */
  public boolean hasOutdatedCache() {
    return streamAddedSnapshots()
        .anyMatch(snapshot ->
            LoadedVersion.hasOutdatedCache(String.valueOf(snapshot.manifestListLocation())));
  }

  private boolean hasSummaryProperty(String name) {
    return streamAddedSnapshots()
        .anyMatch(snapshot -> snapshot.summary() != null && snapshot.summary().containsKey(name));
  }

  private Stream<Snapshot> streamAddedSnapshots() {
    return request.updates().stream()
        .flatMap(update ->
            update instanceof MetadataUpdate.AddSnapshot addition
                ? Stream.of(addition.snapshot())
                : Stream.empty());
  }

  private boolean hasUpdate(Class<? extends MetadataUpdate> type) {
    return request.updates().stream().anyMatch(type::isInstance);
  }

  /**
   * Throws 40001 if {@code table} violates a requirement of the request, or conflicts with its
   * files.
   *
   * @param table null if {@link #createsTable} holds
   */
  public Effect computeEffect(
      @Nullable IcebergTable table, StagingDirectory staging, TableStore store) {
    TableMetadata base =
        table == null
            ? null
            : TableMetadataParser.fromJson(
                table.getMetadataLocation(),
                PortableMetadata.formatMetadata(table, staging.getCurrentLocation(), false));
    TableMetadata target =
        parseRequest(() -> {
          request.requirements().forEach(requirement -> requirement.validate(base));
          TableMetadata.Builder builder =
              base == null ? TableMetadata.buildFromEmpty() : TableMetadata.buildFrom(base);
          if (replacesTable()) {
            builder.removeRef(SnapshotRef.MAIN_BRANCH);
          }
          request.updates().forEach(update -> update.applyTo(builder));
          return requireNonNull(builder.build(), "it has no update");
        });
    List<Snapshot> addedSnapshots =
        target.snapshots().stream()
            .filter(snapshot -> base == null || base.snapshot(snapshot.snapshotId()) == null)
            .toList();
    Snapshot parent = base == null || replacesTable() ? null : base.currentSnapshot();
    if (!Objects.equals(target.currentSnapshot(), Iterables.getLast(addedSnapshots, parent))) {
      throw QueryException.createUnsupported(
          addedSnapshots.isEmpty()
              ? "a rollback through the REST catalog; use CALL system.rollback_to_snapshot"
              : "Iceberg snapshots that do not become current");
    }
    ExternalFiles files = new ExternalFiles(target, parent, addedSnapshots, staging, store);
    if (table != null) {
      ExternalConflicts conflicts = new ExternalConflicts(table, store);
      if (replacesTable()) {
        conflicts.checkReplacement(addedSnapshots);
      } else {
        conflicts.checkSameTable(files.getAddedFiles());
        conflicts.checkColumnsExist(files.getAddedFiles());
        if (overwritesPartitions()) {
          files.getAddedFiles().stream()
              .collect(Collectors.groupingBy(DataFile::specId))
              .forEach((specId, addedFiles) ->
                  new PartitionOverwrite(
                          table,
                          store.getBlobStore(),
                          target.spec(specId),
                          addedFiles,
                          files.getRemovedLocations())
                      .checkExactness());
        }
      }
    }
    return new Effect(
        base == null ? null : new ExternalDefinition(base), new ExternalDefinition(target), files);
  }

  /** A compaction, whose operation is {@code replace}, names its files and keeps their rows. */
  private static boolean isRowChange(Snapshot snapshot) {
    return !DataOperations.APPEND.equals(snapshot.operation())
        && !DataOperations.REPLACE.equals(snapshot.operation());
  }

  private static boolean overwritesPartitions(Snapshot snapshot) {
    return snapshot.summary() != null
        && Boolean.parseBoolean(snapshot.summary().get(SnapshotSummary.REPLACE_PARTITIONS_PROP));
  }
}
