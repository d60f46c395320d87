package io.crossdock.streaming.checkpoint;

import io.crossdock.metadata.MetadataSnapshot;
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
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The table operations of a coordinator. Thread-safe. They block, and make nothing visible. */
public interface StreamTables {
  /**
   * Metadata that the log does not reference yet.
   *
   * @param unreferencedFiles the files that only expired snapshots used
   */
  record PreparedCommit(String metadataLocation, List<String> unreferencedFiles) {}

  PreparedCommit prepareCommit(String baseLocation, FileChanges changes, boolean expiresSnapshots);

  /** Prepares one commit of {@code changes} and {@code compacted}, and expires snapshots. */
  PreparedCommit prepareCompaction(String baseLocation, FileChanges changes, FileChanges compacted);

  /**
   * Returns the {@code changes} of an output's error table, extended by the removal of the rows of
   * {@code retractionFiles}. The rewritten files are in the directory of {@code checkpointId}.
   */
  FileChanges retractErrors(
      OutputSpec spec,
      long checkpointId,
      String baseLocation,
      FileChanges changes,
      List<WrittenFile> retractionFiles);

  /** Returns the text that the log may have for {@code error}, which can quote a joined row. */
  String storeError(MetadataSnapshot snapshot, StreamOutput output, QueryException error);

  /** Returns the parent of the directories of packs. */
  String getPackRoot();

  /**
   * Runs {@code preparation} on tables whose small metadata files become durable together, when it
   * has returned.
   */
  void preparePacked(String packLocation, Consumer<StreamTables> preparation);

  /**
   * Runs {@code preparation} with tables whose new metadata files are staged. {@code stager} gets
   * them as a batch, and returns false if they must be written to the store instead.
   */
  void prepareStaged(
      String bufferName,
      String holderKey,
      Consumer<StreamTables> preparation,
      Predicate<byte[]> stager);

  /**
   * Returns the location of a version without rows, whose snapshots still have the removed files.
   */
  String prepareTruncation(String baseLocation);

  /** Extends {@code commit} by the expiry of all earlier snapshots and their bounds. */
  PreparedCommit prepareErasure(PreparedCommit commit);

  /**
   * Returns the small files that the output has appended, as lists that should each become one
   * file.
   */
  List<List<FileSplit>> findSmallFiles(String metadataLocation, String outputId);

  /** Throws 58030 unless the master sees the local files at {@code locations}. */
  void checkFilesVisible(List<String> locations);

  /** Returns false if the warehouse is local and the master does not see its marker file. */
  boolean isWarehouseMounted();

  /** Returns true if the table has each of {@code paths}, with no deleted rows. */
  boolean containsWholeFiles(String metadataLocation, List<String> paths);

  /**
   * Binds {@code scan} to the current snapshot of {@code table}.
   *
   * @throws OutputFailedException if the table no longer has the scan's columns
   */
  CheckpointInterval.JoinedTable bindScan(
      String outputId, PlanNode.TableScan scan, @Nullable Relation table);

  /**
   * Returns the scans that take {@code stage} from one version of its view, or from none, to
   * another. With {@code isOrdered}, appended rows have the order in which the view got them.
   */
  List<ViewScan> planViewScans(
      StreamStage stage,
      @Nullable String previousLocation,
      String currentLocation,
      boolean isOrdered);

  /** See {@link SnapshotPins#acquirePin}. */
  SnapshotPins.Pin acquirePin();
}
