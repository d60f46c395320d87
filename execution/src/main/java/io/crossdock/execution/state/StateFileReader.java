package io.crossdock.execution.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.crossdock.exchange.ReadOptions;
import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentReader;
import io.crossdock.exchange.SegmentRef;
import io.crossdock.exchange.SegmentStore;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.stream.StateKey;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads selected blocks of the files of one store, several files at a time. Not thread-safe. */
final class StateFileReader implements AutoCloseable {
  private static final int MAX_OPEN_READER_COUNT = 4;
  private static final int PREFETCH_BYTES = 512 << 10;

  private final StateContext context;
  private final StepQueue steps;
  private final StoredLayout layout;
  private final StateFileCache cache;
  private final Deque<SegmentReader> openReaders = new ArrayDeque<>();

  StateFileReader(StateContext context, StoredLayout layout, StateFileCache cache) {
    this.context = context;
    this.layout = layout;
    this.cache = cache;
    steps = context.steps();
  }

  /** Returns the first key of each block. Requires that the latest load included {@code file}. */
  KeyVector getBlockIndex(StateFile file) {
    return requireNonNull(cache.findBlockIndex(file), "the block index is not in memory");
  }

  /**
   * Returns the blocks of a loaded file that can have keys from {@code start} to before {@code
   * end}.
   */
  int[] listBlocks(StateFile file, StateKey start, StateKey end) {
    KeyVector index = getBlockIndex(file);
    return IntStream.range(
            Math.max(0, index.countKeysBefore(start) - 1), index.countKeysBefore(end))
        .toArray();
  }

  /** Adds the steps that load the block indexes and deletion vectors of {@code files}. */
  void addLoadSteps(List<StateFile> files) {
    steps.addAction(() -> cache.evictBlockIndexes(files));
    for (List<StateFile> group : Lists.partition(files, MAX_OPEN_READER_COUNT)) {
      steps.addAction(() -> {
        List<StateFile> missing =
            group.stream().filter(file -> cache.findBlockIndex(file) == null).toList();
        for (StateFile file : missing) {
          cache.addDownloadStep(file, 1);
          file.getRowFiles().forEach(rows -> rows.addLoadSteps(context.sink(), steps));
        }
        steps.addAction(() -> missing.forEach(this::readBlockIndex));
      });
    }
  }

  /** Adds the steps that load the key filter of {@code file}. They must follow its load steps. */
  void addFilterLoadSteps(StateFile file) {
    steps.addAction(() -> {
      if (cache.findKeyFilter(file) == null) {
        KeyFilter filter = new KeyFilter();
        readPartition(file, StateFile.FILTER_PARTITION, null, filter::appendBatch);
        steps.addAction(() -> cache.putKeyFilter(file, filter));
      }
    });
  }

  /**
   * Adds the steps that load each of {@code files}, in order, and pass the blocks whose ascending
   * numbers {@code blockSelector} returns to {@code consumer}, as stored batches.
   */
  void addReadSteps(
      List<StateFile> files,
      Function<StateFile, int[]> blockSelector,
      BiConsumer<StateFile, RowBatch> consumer) {
    for (List<StateFile> group : Lists.partition(files, MAX_OPEN_READER_COUNT)) {
      addLoadSteps(group);
      steps.addAction(() -> {
        Map<StateFile, int[]> blocksByFile = Maps.toMap(group, blockSelector::apply);
        blocksByFile.forEach((file, blocks) -> cache.addDownloadStep(file, blocks.length));
        steps.addAction(() ->
            blocksByFile.forEach((file, blocks) ->
                readPartition(
                    file, StateFile.ROW_PARTITION, blocks, rows -> consumer.accept(file, rows))));
      });
    }
  }

  long getRetainedBytes() {
    return (long) openReaders.size() * PREFETCH_BYTES;
  }

  @Override
  public void close() {
    Resources.closeAll(openReaders);
  }

  private void readBlockIndex(StateFile file) {
    KeyVector blockIndex = new KeyVector();
    readPartition(file, StateFile.INDEX_PARTITION, null, blockIndex::appendBatch);
    steps.addAction(() -> cache.putBlockIndex(file, blockIndex));
  }

  /** Starts to prefetch, and adds the steps that consume the blocks. */
  private void readPartition(
      StateFile file, int partition, int @Nullable [] blocks, Consumer<RowBatch> consumer) {
    SegmentStore store = context.segmentStore();
    SegmentId id = context.getSegmentId(file);
    boolean isLocal = store.hasSegment(id);
    SegmentReader reader =
        store
            .getClient()
            .openReader(
                List.of(new SegmentRef(id, List.of(), file.getSegment().blobLocation(), null)),
                switch (partition) {
                  case StateFile.ROW_PARTITION -> layout.getStoredTypes();
                  case StateFile.INDEX_PARTITION -> KeyVector.TYPES;
                  default -> KeyFilter.TYPES;
                },
                new ReadOptions(
                    partition, partition + 1, IoClass.CHECKPOINT, true, PREFETCH_BYTES, blocks));
    openReaders.add(reader);
    steps.addStep(Step.ofBatches(reader, consumer));
    steps.addAction(() -> {
      openReaders.removeFirst().close();
      if (isLocal && reader.hasFailedCopy()) {
        // The next read replaces the damaged copy.
        store.deleteSegment(id);
      }
    });
  }
}
