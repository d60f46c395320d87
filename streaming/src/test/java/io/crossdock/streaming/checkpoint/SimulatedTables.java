package io.crossdock.streaming.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.metadata.InMemoryMetadataLog;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.Garbage;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.garbage.SnapshotPins;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.OutputSpec;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.WrittenFile;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.FileChanges;
import io.crossdock.protocol.stream.ViewScan;
import io.crossdock.streaming.checkpoint.StreamTables.PreparedCommit;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tables whose files hold event ids. A file exists until the simulation deletes it as garbage. */
final class SimulatedTables implements StreamTables {
  static final String EMPTY_LOCATION = "metadata-0";

  private final Map<String, Set<String>> snapshots =
      new HashMap<>(Map.of(EMPTY_LOCATION, Set.of()));
  private final Map<String, List<Long>> files = new HashMap<>();
  private final Runnable faultInjector;
  private int fileCount;
  private boolean isWarehouseMounted = true;

  SimulatedTables(Runnable faultInjector) {
    this.faultInjector = faultInjector;
  }

  WrittenFile writeFile(String directory, List<Long> eventIds) {
    String path = directory + "/" + fileCount++;
    files.put(path, List.copyOf(eventIds));
    return new WrittenFile(path, 1, eventIds.size(), List.of(), List.of(), List.of());
  }

  /** Returns null if the file was deleted. */
  @Nullable List<Long> readFile(String path) {
    return files.get(path);
  }

  Set<String> listFiles(String metadataLocation) {
    return requireNonNull(snapshots.get(metadataLocation));
  }

  Set<String> listStoredFiles() {
    return files.keySet();
  }

  void deleteGarbage(Garbage garbage) {
    garbage.files().forEach(files::remove);
    Set<String> directories = new HashSet<>(garbage.directories());
    files.keySet().removeIf(path -> directories.contains(path.substring(0, path.lastIndexOf('/'))));
  }

  @Override
  public FileChanges retractErrors(
      OutputSpec spec,
      long checkpointId,
      String baseLocation,
      FileChanges changes,
      List<WrittenFile> retractionFiles) {
    throw new UnsupportedOperationException("simulated workers retract no errors");
  }

  @Override
  public PreparedCommit prepareCommit(
      String baseLocation, FileChanges changes, boolean expiresSnapshots) {
    faultInjector.run();
    return prepareSnapshot(baseLocation, changes);
  }

  @Override
  public PreparedCommit prepareCompaction(
      String baseLocation, FileChanges changes, FileChanges compacted) {
    return prepareCommit(baseLocation, changes.combineWith(compacted), true);
  }

  @Override
  public String prepareTruncation(String baseLocation) {
    throw new UnsupportedOperationException("no simulated output reads a table or view");
  }

  @Override
  public PreparedCommit prepareErasure(PreparedCommit commit) {
    return commit;
  }

  /** Retains no old snapshot, which is the earliest that a removed file can be deleted. */
  PreparedCommit prepareSnapshot(String baseLocation, FileChanges changes) {
    Set<String> paths = new TreeSet<>(listFiles(baseLocation));
    assertThat(paths.containsAll(changes.removedFiles()))
        .as("the table has the removed files %s", changes.removedFiles())
        .isTrue();
    changes.removedFiles().forEach(paths::remove);
    changes.addedFiles().forEach(file -> paths.add(file.path()));
    String location = "metadata-" + snapshots.size();
    snapshots.put(location, paths);
    return new PreparedCommit(location, changes.removedFiles());
  }

  @Override
  public List<List<FileSplit>> findSmallFiles(String metadataLocation, String outputId) {
    return List.of(
        listFiles(metadataLocation).stream()
            .filter(path -> OutputSpec.isAppendedFile(outputId, path))
            .map(path -> FileSplit.ofFile(path, 1, 1, null))
            .toList());
  }

  void setWarehouseMounted(boolean isMounted) {
    isWarehouseMounted = isMounted;
  }

  @Override
  public boolean isWarehouseMounted() {
    return isWarehouseMounted;
  }

  @Override
  public void checkFilesVisible(List<String> locations) {
    if (!files.keySet().containsAll(locations)) {
      throw new QueryException(SqlState.IO_ERROR, "one of %s is missing".formatted(locations));
    }
  }

  @Override
  public boolean containsWholeFiles(String metadataLocation, List<String> paths) {
    return listFiles(metadataLocation).containsAll(paths);
  }

  @Override
  public CheckpointInterval.JoinedTable bindScan(
      String outputId, PlanNode.TableScan scan, @Nullable Relation table) {
    throw new AssertionError("the simulated outputs have no joins");
  }

  @Override
  public SnapshotPins.Pin acquirePin() {
    return new SnapshotPins(new InMemoryMetadataLog()).acquirePin();
  }

  @Override
  public List<ViewScan> planViewScans(
      StreamStage stage,
      @Nullable String previousLocation,
      String currentLocation,
      boolean isOrdered) {
    throw new UnsupportedOperationException("no simulated output reads a view");
  }

  @Override
  public String getPackRoot() {
    return "packs";
  }

  @Override
  public void prepareStaged(
      String bufferName,
      String holderKey,
      Consumer<StreamTables> preparation,
      Predicate<byte[]> stager) {
    preparation.accept(this);
  }

  @Override
  public void preparePacked(String packLocation, Consumer<StreamTables> preparation) {
    preparation.accept(this);
  }

  @Override
  public String storeError(MetadataSnapshot snapshot, StreamOutput output, QueryException error) {
    return error.getMessage();
  }
}
