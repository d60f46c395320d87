package io.crossdock.streaming.checkpoint;

import com.google.common.collect.Maps;
import io.crossdock.catalog.ConcurrentCalls;
import io.crossdock.catalog.DataFileInfo;
import io.crossdock.catalog.ErrorRetraction;
import io.crossdock.catalog.TableChange;
import io.crossdock.catalog.TableEdit;
import io.crossdock.catalog.TableStore;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.history.StoredErrors;
import io.crossdock.metastore.history.ValueErasure;
import io.crossdock.metastore.stream.OutputFailedException;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.plan.table.WriteTarget;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.storage.FileBatch;
import io.crossdock.storage.FilePack;
import io.crossdock.storage.PackingBlobStore;
import io.crossdock.storage.StagingBlobStore;
import io.crossdock.storage.StagingBuffer;
import io.crossdock.streaming.checkpoint.StreamTables.PreparedCommit;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table operations of coordinators, on Iceberg tables. */
public final class IcebergStreamTables implements StreamTables {
  /** Running queries do not depend on this: their files are deleted only after they end. */
  private static final int RETAINED_SNAPSHOT_COUNT = 5;

  /** Compaction considers only this many of a table's newest files. */
  private static final int EXAMINED_FILE_COUNT = 1 << 15;

  private static final long MAX_INPUT_FILE_BYTES = 32L << 20;
  private static final long MAX_OUTPUT_FILE_BYTES = 128L << 20;
  private static final int MAX_GROUP_FILE_COUNT = 256;
  private static final int MAX_GROUP_COUNT = 16;

  /**
   * Files merge only with files of their size tier, so a row is rewritten once per factor of 8 in
   * size.
   */
  private static final int TIER_BITS = 3;

  private record Tier(List<ScalarValue> partitionValues, int level) {}

  private final TableStore store;
  private final SnapshotPins pins;
  private final Warehouse warehouse;

  /** The store of the tables, the location of its marker file, and that of its packs. */
  public record Warehouse(
      PackingBlobStore blobStore, String markerLocation, String packRoot, StoredErrors errors) {}

  public IcebergStreamTables(TableStore store, SnapshotPins pins, Warehouse warehouse) {
    this.store = store;
    this.pins = pins;
    this.warehouse = warehouse;
  }

  @Override
  public String storeError(MetadataSnapshot snapshot, StreamOutput output, QueryException error) {
    RelationIndex relations = new RelationIndex(snapshot);
    Stream<Relation> tables =
        Stream.concat(
            output.dependencies().stream().flatMap(input -> relations.findRelation(input).stream()),
            Stream.of(output.tableId(), output.errorTableId())
                .flatMap(id -> relations.findById(id).stream()));
    return warehouse
        .errors()
        .storeMessage(
            snapshot,
            error,
            ValueErasure.joinTableKeys(tables.flatMap(ValueErasure::streamKeys)),
            Instant.now());
  }

  @Override
  public String getPackRoot() {
    return warehouse.packRoot();
  }

  @Override
  public void preparePacked(String packLocation, Consumer<StreamTables> preparation) {
    try (FilePack pack = warehouse.blobStore().openPack(packLocation)) {
      preparation.accept(
          new IcebergStreamTables(
              store.withMetadataDirectories(pack::resolveDirectory), pins, warehouse));
      pack.commit();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not write table metadata %s: %s".formatted(packLocation, failure),
          failure);
    }
  }

  @Override
  public void prepareStaged(
      String bufferName,
      String holderKey,
      Consumer<StreamTables> preparation,
      Predicate<byte[]> stager) {
    StagingBlobStore staging = warehouse.blobStore().getStaging();
    try (StagingBuffer buffer = staging.openBuffer(bufferName, holderKey)) {
      preparation.accept(
          new IcebergStreamTables(
              store.withStagedMetadata(buffer::resolveDirectory), pins, warehouse));
      Map<String, byte[]> files = buffer.takeFiles();
      if (!files.isEmpty() && !stager.test(FileBatch.encodeFiles(files))) {
        var _ = ConcurrentCalls.mapAll(files.entrySet(), file -> writeUnstaged(staging, file));
      }
      buffer.releaseFiles(files);
      // A commit can first read a manifest many checkpoints later, when it merges or expires it.
      staging.retainFiles(Maps.filterKeys(files, location -> location.endsWith(".avro")));
    }
  }

  private static String writeUnstaged(StagingBlobStore staging, Map.Entry<String, byte[]> file) {
    try {
      staging.writeUnstaged(file.getKey(), file.getValue());
      return file.getKey();
    } catch (IOException failure) {
      throw new QueryException(
          SqlState.IO_ERROR,
          "could not write table metadata %s: %s".formatted(file.getKey(), failure),
          failure);
    }
  }

  private PreparedCommit finishExpiry(TableStore.PreparedVersion expiry) {
    warehouse.blobStore().getStaging().forgetFiles(expiry.unreferencedFiles());
    return new PreparedCommit(expiry.metadataLocation(), expiry.unreferencedFiles());
  }

  @Override
  public SnapshotPins.Pin acquirePin() {
    return pins.acquirePin();
  }

  @Override
  public PreparedCommit prepareCommit(
      String baseLocation, FileChanges changes, boolean expiresSnapshots) {
    TableChange change = toTableChange(changes);
    if (!expiresSnapshots) {
      return new PreparedCommit(store.prepareCommit(baseLocation, change), List.of());
    }
    TableStore.PreparedVersion expiry =
        store.prepareCommitAndExpire(baseLocation, change, RETAINED_SNAPSHOT_COUNT);
    return finishExpiry(expiry);
  }

  @Override
  public PreparedCommit prepareCompaction(
      String baseLocation, FileChanges changes, FileChanges compacted) {
    TableStore.PreparedVersion expiry =
        store.prepareCompaction(
            baseLocation,
            toTableChange(changes),
            toTableChange(compacted),
            RETAINED_SNAPSHOT_COUNT);
    return finishExpiry(expiry);
  }

  @Override
  public FileChanges retractErrors(
      OutputSpec spec,
      long checkpointId,
      String baseLocation,
      FileChanges changes,
      List<WrittenFile> retractionFiles) {
    store.checkFilesVisible(TableChange.ofAppend(changes.addedFiles()));
    store.checkFilesVisible(TableChange.ofAppend(retractionFiles));
    WriteTarget table = spec.errorTable();
    TableChange change =
        new ErrorRetraction(
                store,
                baseLocation,
                table.withDirectory(spec.getSourceDirectory(table.directory(), checkpointId)),
                changes.addedFiles(),
                path -> !OutputSpec.isKeyedFile(path))
            .retractErrors(retractionFiles);
    return new FileChanges(change.addedFiles(), change.removedFilePaths(), List.of())
        .combineWith(new FileChanges(List.of(), changes.removedFiles(), changes.deletionVectors()));
  }

  @Override
  public String prepareTruncation(String baseLocation) {
    return store.prepareCommit(baseLocation, TableChange.ofOverwrite(List.of()));
  }

  @Override
  public PreparedCommit prepareErasure(PreparedCommit commit) {
    TableStore.PreparedVersion expiry =
        store.prepareEdit(
            commit.metadataLocation(), new TableEdit.ExpireSnapshots(Instant.MAX), true);
    warehouse.blobStore().getStaging().forgetFiles(expiry.unreferencedFiles());
    return new PreparedCommit(
        expiry.metadataLocation(),
        Stream.concat(commit.unreferencedFiles().stream(), expiry.unreferencedFiles().stream())
            .distinct()
            .toList());
  }

  @Override
  public List<ViewScan> planViewScans(
      StreamStage stage,
      @Nullable String previousLocation,
      String currentLocation,
      boolean isOrdered) {
    return ViewDifference.planScans(
        stage,
        previousLocation == null ? null : store.loadTable(previousLocation),
        store.loadTable(currentLocation),
        isOrdered);
  }

  private TableChange toTableChange(FileChanges changes) {
    TableChange change =
        new TableChange(
            changes.addedFiles(), changes.removedFiles(), changes.deletionVectors(), false);
    store.checkFilesVisible(change);
    return change;
  }

  @Override
  public List<List<FileSplit>> findSmallFiles(String metadataLocation, String outputId) {
    // Files of other writers can have columns that were added after the output was created.
    return groupSmallFiles(
        store
            .loadTable(metadataLocation)
            .listNewestFiles(
                EXAMINED_FILE_COUNT, path -> OutputSpec.isAppendedFile(outputId, path)));
  }

  static List<List<FileSplit>> groupSmallFiles(List<DataFileInfo> files) {
    Map<Tier, List<FileSplit>> openGroups = new LinkedHashMap<>();
    List<List<FileSplit>> groups = new ArrayList<>();
    for (DataFileInfo file : files) {
      if (file.sizeBytes() < MAX_INPUT_FILE_BYTES && file.deletionVector() == null) {
        Tier tier =
            new Tier(
                file.partitionValues(),
                (Long.SIZE - Long.numberOfLeadingZeros(file.sizeBytes())) / TIER_BITS);
        List<FileSplit> group = openGroups.computeIfAbsent(tier, _ -> new ArrayList<>());
        group.add(file.toSplit());
        if (group.size() == MAX_GROUP_FILE_COUNT
            || group.stream().mapToLong(FileSplit::fileSizeBytes).sum() >= MAX_OUTPUT_FILE_BYTES) {
          groups.add(group);
          openGroups.remove(tier);
        }
      }
    }
    openGroups.values().stream()
        .filter(group -> group.size() >= 1 << TIER_BITS)
        .forEach(groups::add);
    return groups.stream().limit(MAX_GROUP_COUNT).toList();
  }

  @Override
  public void checkFilesVisible(List<String> locations) {
    store.checkFilesVisible(locations);
  }

  @Override
  public boolean isWarehouseMounted() {
    try {
      checkFilesVisible(List.of(warehouse.markerLocation()));
      return true;
    } catch (QueryException _) {
      return false;
    }
  }

  @Override
  public boolean containsWholeFiles(String metadataLocation, List<String> paths) {
    return store.loadTable(metadataLocation).describeFiles(Set.copyOf(paths)).stream()
        .filter(file -> file.deletionVector() == null)
        .map(DataFileInfo::path)
        .collect(Collectors.toSet())
        .containsAll(paths);
  }

  @Override
  public CheckpointInterval.JoinedTable bindScan(
      String outputId, PlanNode.TableScan scan, @Nullable Relation table) {
    PlanNode.TableScan bound = scan;
    if (scan.source() instanceof ScanSource.IcebergTable source) {
      if (table == null || table.metadataLocation() == null) {
        throw new OutputFailedException(
            outputId, "the joined table %s was dropped".formatted(source.name()));
      }
      List<TableColumn> tableColumns = store.loadTable(table.metadataLocation()).getColumns();
      List<PlanNode.ScanColumn> columns =
          scan.columns().stream()
              .map(column ->
                  new PlanNode.ScanColumn(
                      column.column(),
                      findColumn(outputId, source.name(), tableColumns, column.source())))
              .toList();
      bound =
          new PlanNode.TableScan(
              scan.scanId(),
              new ScanSource.IcebergTable(source.name(), table.metadataLocation()),
              columns,
              scan.filter() == null
                      || tableColumns.stream().noneMatch(column -> column.type().isBpchar())
                  ? scan.filter()
                  : hideCharColumns(scan.filter()),
              scan.outputs(),
              true);
      return new CheckpointInterval.JoinedTable(outputId, bound, store.planSplits(bound));
    }
    return new CheckpointInterval.JoinedTable(
        outputId, bound, List.of(new Split.Series(0, ((ScanSource.Series) scan.source()).count())));
  }

  private static TableColumn replaceType(
      TableColumn column, DataType target, DataType replacement) {
    return new TableColumn(
        column.fieldId(),
        column.name(),
        column.type().replaceType(target, replacement),
        column.nullable(),
        column.children().stream().map(child -> replaceType(child, target, replacement)).toList());
  }

  /**
   * Keeps file statistics, which include the padding of a BPCHAR, from evaluating a CHAR filter.
   */
  private static Expression hideCharColumns(Expression filter) {
    return filter instanceof Column column && column.type().isChar()
        ? new Expression.Call("rtrim", List.of(column), column.type())
        : filter.mapChildren(IcebergStreamTables::hideCharColumns);
  }

  /** The plan pads a CHAR to the length of {@code expected}. */
  private static boolean hasOtherCharLength(TableColumn column, TableColumn expected) {
    return expected.type().containsType(DataType::isChar)
        && expected.modifier() != null
        && column.modifier() != null
        && column.modifier().value() != expected.modifier().value();
  }

  /**
   * Matches by name, because a table that was replaced has new field ids. A plan of the first
   * release has json for jsonb, and one of 20858241 or earlier has CHAR for BPCHAR. Each reads the
   * column's text as its own type.
   */
  private static TableColumn findColumn(
      String outputId, String tableName, List<TableColumn> tableColumns, TableColumn expected) {
    return tableColumns.stream()
        .filter(column -> column.name().equals(expected.name()))
        .filter(column -> !hasOtherCharLength(column, expected))
        .flatMap(column -> Stream.of(column, replaceType(column, DataType.JSONB, DataType.JSON)))
        .flatMap(column ->
            expected.type().containsType(DataType::isChar)
                ? Stream.of(column, replaceType(column, DataType.BPCHAR, DataType.CHAR))
                : Stream.of(column))
        .filter(column -> column.type().equals(expected.type()))
        .findFirst()
        .orElseThrow(() ->
            new OutputFailedException(
                outputId,
                "the joined table %s no longer has the column %s of type %s%s"
                    .formatted(
                        tableName,
                        expected.name(),
                        expected.type(),
                        expected.type().containsType(DataType::isChar) ? " and its length" : "")));
  }
}
