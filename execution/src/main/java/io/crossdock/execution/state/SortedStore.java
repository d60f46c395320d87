package io.crossdock.execution.state;

import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.vector.RowBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log-structured merge tree. A subclass defines its rows, and how they merge. Not thread-safe.
 */
abstract class SortedStore implements AutoCloseable {
  /** The rows of smaller merges are soon replaced again, so they are not worth compressing. */
  private static final long MIN_COMPRESSED_MERGE_BYTES = 8L << 20;

  final SharedResources shared;
  final StateContext context;
  final StepQueue steps;
  final RunSet runs;
  final StateFileReader reader;
  final RunRewriter rewriter;
  private final StoredLayout storedLayout;
  private final MergeScheduler merges;
  private @Nullable StateFileWriter writer;
  private long unmergedBytes;

  /**
   * Restores a store, and adds the steps that take its share of the files that have keys of other
   * key groups too, and that replace stale rows.
   *
   * @param manifests those of all stores of the key group
   */
  SortedStore(SharedResources shared, StoredLayout layout, List<StateFileManifest> manifests) {
    this.shared = shared;
    storedLayout = layout;
    context = shared.context();
    steps = context.steps();
    runs =
        new RunSet(
            shared.checkpoint(),
            manifests.stream()
                .filter(file -> file.segment().storeIndex() == layout.getStoreIndex())
                .toList(),
            context.getKeyGroupCount());
    reader = new StateFileReader(context, layout, shared.cache());
    rewriter = new RunRewriter(context, this, layout, runs, reader);
    merges = new MergeScheduler(context, runs, rewriter);
    runs.listFiles().forEach(shared.cache()::addRestoredFile);
    if (hasOnlyStaleFiles()) {
      rewriter.addFullMergeSteps();
    } else {
      for (StateFile file : runs.listFiles()) {
        if (file.hasStaleRows()
            || !context.ownsHash(file.getSegment().minHash())
            || !context.ownsHash(file.getSegment().maxHash())) {
          rewriter.addRewriteSteps(file);
        }
      }
    }
    shared.cache().prefetchNewestFiles(runs.listFiles());
  }

  /** Returns true if the restore merges all files. */
  final boolean hasOnlyStaleFiles() {
    List<StateFile> files = runs.listFiles();
    return !files.isEmpty() && files.stream().allMatch(StateFile::hasStaleRows);
  }

  /**
   * Adds the first {@code count} of {@code rows}, which it may overwrite, to the chunk of a merge.
   * Newer runs arrive first.
   */
  abstract void addChunkRows(RowBatch stored, int[] rows, int count);

  /** Adds the steps that write the chunk of a merge of {@code inputs}, and empty it. */
  abstract void addChunkWriteSteps(StateFileWriter output, List<StateRun> inputs);

  /** Frees the memory of the empty chunk. */
  abstract void releaseChunk();

  /** Adds the file of the latest writer. */
  void addFile(StateFile file, StateRun run) {
    runs.addFile(file, run);
  }

  /** Ends the file of a flush, which becomes the newest run. */
  final void finishFlush(StateFileWriter output) {
    unmergedBytes += output.getSizeBytes();
    output.finishFile().ifPresent(file -> addFile(file, runs.createNewestRun()));
  }

  /** Adds the steps of the merging that the flushes since the last call require. */
  final void addMergeSteps() {
    merges.addMergeSteps(unmergedBytes);
    unmergedBytes = 0;
  }

  /** Adds the steps that replace each file that has deleted rows. Follows a flush. */
  final void addCopyOnWriteSteps() {
    runs.listFiles().stream()
        .filter(StateFile::hasUnwrittenDeletions)
        .forEach(rewriter::addRewriteSteps);
  }

  /** Starts a file, which belongs to a merge of {@code mergeBytes}, or with 0 to a flush. */
  final StateFileWriter createWriter(long mergeBytes) {
    boolean isCompressed =
        mergeBytes >= Math.min(MIN_COMPRESSED_MERGE_BYTES, context.getTargetFileBytes() / 2);
    writer =
        new StateFileWriter(
            context, storedLayout, shared.checkpoint(), shared.cache(), isCompressed);
    return writer;
  }

  long getRetainedBytes() {
    return reader.getRetainedBytes();
  }

  @Override
  public final void close() {
    Resources.closeAll(reader, writer);
  }
}
