package io.crossdock.execution.state;

import com.google.common.collect.Comparators;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateFileManifest;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Moves the current rows of adjacent runs into new files of the oldest of them, or discards them,
 * in key order. The inputs lose the keys that have moved, so the runs are complete after each
 * output file, and a checkpoint can be taken there. Not thread-safe.
 */
final class RunRewriter {
  /** Rows in a hash table are up to this many times larger than in a block. */
  private static final int BUDGET_BYTES_PER_CHUNK_BYTE = 16;

  /** The table of a chunk of this size stays in the CPU cache. */
  static final long MAX_CHUNK_BYTES = 512 << 10;

  private final StateContext context;
  private final StepQueue steps;
  private final SortedStore store;
  private final StoredLayout layout;
  private final RunSet runs;
  private final StateFileReader reader;

  private final KeyVector blockKeys = new KeyVector();
  private final int[] selectedRows = new int[StateFileWriter.MAX_BLOCK_ROW_COUNT];

  RunRewriter(
      StateContext context,
      SortedStore store,
      StoredLayout layout,
      RunSet runs,
      StateFileReader reader) {
    this.context = context;
    this.store = store;
    this.layout = layout;
    this.runs = runs;
    this.reader = reader;
    steps = context.steps();
  }

  /** Adds the steps that replace {@code file} by one with only the key group's current rows. */
  void addRewriteSteps(StateFile file) {
    steps.addAction(() ->
        addMergeSteps(
            List.of(runs.getRun(file.getRunNumber())),
            file.getFirstKey(),
            file.getEndKey(),
            Long.MAX_VALUE,
            _ -> {}));
  }

  /** Adds the steps that replace all files by one run, which has no superseded state. */
  void addFullMergeSteps() {
    List<StateRun> inputs = runs.listRuns();
    StateKey[] position = {StateKey.MIN};
    steps.addStep(() -> {
      if (findHeads(inputs, position[0], StateKey.MAX).isEmpty()) {
        return true;
      }
      addMergeSteps(
          inputs,
          position[0],
          StateKey.MAX,
          context.getTargetFileBytes(),
          file -> position[0] = file.getEndKey());
      return false;
    });
  }

  /**
   * Adds the steps that write at most one file, with the rows from {@code start} until {@code end}
   * or {@code maxBytes} is reached. No input file may straddle either key.
   *
   * @param inputs newest first
   * @param listener receives the new file
   */
  void addMergeSteps(
      List<StateRun> inputs,
      StateKey start,
      StateKey end,
      long maxBytes,
      Consumer<StateFile> listener) {
    StateFileWriter writer =
        store.createWriter(inputs.stream().mapToLong(StateRun::estimateLiveBytes).sum());
    steps.addStep(() -> {
      List<StateFile> heads = findHeads(inputs, start, end);
      if (heads.isEmpty() || writer.getSizeBytes() >= maxBytes) {
        return true;
      }
      addChunkSteps(heads, end, this::copyRows);
      steps.addAction(() -> store.addChunkWriteSteps(writer, inputs));
      return false;
    });
    steps.addAction(() ->
        writer
            .finishFile()
            .ifPresent(file -> {
              store.addFile(file, inputs.getLast());
              listener.accept(file);
            }));
    steps.addAction(store::releaseChunk);
  }

  /** Adds the steps that delete the state and the rows of all keys before {@code end}. */
  void addExpirySteps(StateKey end) {
    for (StateRun run : runs.listRuns()) {
      steps.addStep(() -> {
        List<StateFile> heads = findHeads(List.of(run), StateKey.MIN, end);
        for (StateFile file : heads) {
          if (end.isBefore(file.getEndKey())) {
            addChunkSteps(heads, end, (_, _) -> {});
          } else {
            runs.removeFile(file);
          }
        }
        return heads.isEmpty();
      });
    }
  }

  /**
   * Like {@link #addExpirySteps}, but passes the rows through the store's chunk. {@code listener}
   * must empty it.
   */
  void addDrainSteps(StateKey end, Runnable listener) {
    steps.addStep(() -> {
      List<StateFile> heads = findHeads(runs.listRuns(), StateKey.MIN, end);
      if (heads.isEmpty()) {
        store.releaseChunk();
      } else {
        addChunkSteps(heads, end, this::copyRows);
        steps.addAction(listener);
      }
      return heads.isEmpty();
    });
  }

  private static List<StateFile> findHeads(List<StateRun> inputs, StateKey start, StateKey end) {
    return inputs.stream().flatMap(run -> run.findFirstFile(start, end).stream()).toList();
  }

  /**
   * Adds the steps that trim the first keys of {@code heads}. {@code consumer} receives each block,
   * and the number of its current rows, whose indexes are in {@code selectedRows}.
   */
  private void addChunkSteps(
      List<StateFile> heads, StateKey end, ObjIntConsumer<RowBatch> consumer) {
    reader.addLoadSteps(heads);
    steps.addAction(() -> {
      long chunkBytes =
          Math.min(MAX_CHUNK_BYTES, context.getBudgetBytes() / BUDGET_BYTES_PER_CHUNK_BYTE);
      StateKey chunkEnd =
          heads.stream()
              .map(file -> findChunkEnd(file, chunkBytes / heads.size()))
              .reduce(end, Comparators::min);
      List<StateFile> files =
          heads.stream().filter(file -> file.getFirstKey().isBefore(chunkEnd)).toList();
      reader.addReadSteps(
          files,
          file -> reader.listBlocks(file, file.getFirstKey(), chunkEnd),
          (file, stored) -> consumer.accept(stored, trimRows(file, stored, chunkEnd)));
      steps.addAction(() -> files.forEach(file -> runs.trimFile(file, chunkEnd)));
    });
  }

  /** Returns a key that is about {@code byteCount} after the file's first key, and greater. */
  private StateKey findChunkEnd(StateFile file, long byteCount) {
    KeyVector firstKeys = reader.getBlockIndex(file);
    long blockBytes =
        Math.max(layout.getTargetBlockBytes(), file.getSegment().sizeBytes() / firstKeys.getSize());
    int block =
        firstKeys.countKeysBefore(file.getFirstKey().getSuccessor())
            + (int) (byteCount / blockBytes);
    return block < firstKeys.getSize() ? firstKeys.getKey(block) : file.getEndKey();
  }

  /** Deletes the rows of a block that precede {@code end}, and selects those that were current. */
  private int trimRows(StateFile file, RowBatch stored, StateKey end) {
    blockKeys.clear();
    layout.computeStateKeys(stored, blockKeys);
    int firstRow = blockKeys.countKeysBefore(file.getFirstKey());
    int endRow = blockKeys.countKeysBefore(end);
    file.addTrimmedRows(endRow - firstRow);
    int keyGroupCount = context.getKeyGroupCount();
    int[] locations = StateLayout.getLocations(stored);
    int count = 0;
    for (int row = firstRow; row < endRow; row++) {
      if (file.deleteRow(locations[row])
          && StateFileManifest.getKeyGroup(blockKeys.getHash(row, layout), keyGroupCount)
              == context.keyGroup()) {
        selectedRows[count++] = row;
      }
    }
    return count;
  }

  private void copyRows(RowBatch stored, int selectedCount) {
    store.addChunkRows(stored, selectedRows, selectedCount);
  }
}
