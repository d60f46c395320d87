package io.crossdock.connectors.parquet;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.Section;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.SplitHint;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns the splits of a scan into loaded row groups, with bounded read-ahead. They keep their order
 * unless there is a {@link SplitOrder}.
 */
final class RowGroupQueue {
  private static final int MAX_OPENING_SPLIT_COUNT = 32;
  private static final int MAX_SORTED_SPLIT_COUNT = 1024;
  private static final int MAX_SORTED_FILE_COUNT = 64;
  private static final int MAX_QUEUED_ROW_GROUP_COUNT = 8;

  private record OpeningSplit(
      ScanMorsel morsel, Section section, CompletableFuture<ScanFile> file) {}

  private final MorselSource morsels;
  private final List<ScanColumn> columns;
  private final FileLoader loader;
  private final RowGroupPlanner planner;
  private final @Nullable SplitOrder order;
  private final long maxQueuedBytes;
  private final Deque<OpeningSplit> openingSplits = new ArrayDeque<>();
  private final Deque<RowGroupPlan> plans = new ArrayDeque<>();
  private @Nullable OpeningSplit lastSplit;
  private @Nullable RowGroupPlan returnedPlan;

  /** The index of the next row group to consider in the file of the first opening split. */
  private int nextRowGroup;

  /** Completes when the opening splits can be sorted; null if they need no sorting. */
  private @Nullable CompletableFuture<Void> unsortedFiles;

  private int openedFileCount;
  private int returnedCount;
  private boolean hasTakenAllMorsels;
  private long queuedBytes;
  private long prunedRowGroupCount;

  RowGroupQueue(
      MorselSource morsels,
      List<ScanColumn> columns,
      FileLoader loader,
      RowGroupPlanner planner,
      @Nullable SplitOrder order,
      long maxQueuedBytes) {
    this.order = order;
    this.morsels = morsels;
    this.columns = columns;
    this.loader = loader;
    this.planner = planner;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /**
   * Returns the next row group that has blocks to scan if it is loaded, and otherwise null.
   * Invalidates the pages of the previous one.
   */
  @Nullable RowGroupPlan pollRowGroup() {
    if (returnedPlan != null) {
      loader.releasePages(returnedPlan);
      returnedPlan = null;
    }
    startReads(0, false);
    while (!plans.isEmpty() && plans.getFirst().readiness.isDone()) {
      RowGroupPlan plan = plans.getFirst();
      plan.readiness.join();
      boolean isNeeded = !plan.blocks.isEmpty() && (order == null || order.mayPassBound(plan));
      if (isNeeded && plan.isDeferred && !loader.tryReadDeferredPages(plan)) {
        startDeferredReads();
        continue;
      }
      plans.removeFirst();
      queuedBytes -= plan.readBytes;
      if (isNeeded) {
        if (!awaitsBound(plan)) {
          startReads(1, false);
        }
        returnedCount++;
        returnedPlan = plan;
        return plan;
      }
      prunedRowGroupCount++;
    }
    if (getBlockingFuture() != null) {
      startReads(0, true);
    }
    return null;
  }

  private void startDeferredReads() {
    for (RowGroupPlan plan : plans) {
      if (plan.readiness.isDone() && plan.isDeferred) {
        plan.readiness = loader.readPages(plan);
      }
    }
  }

  /**
   * Returns true for the first row group below a top-N if all its rows pass, which sets the bound.
   */
  private boolean awaitsBound(RowGroupPlan plan) {
    return order != null && returnedCount == 0 && plan.steps.size() == 1;
  }

  private void startReads(int scannedCount, boolean isWaiting) {
    if (order == null) {
      boolean isGranted = true;
      while (isGranted && openingSplits.size() < MAX_OPENING_SPLIT_COUNT) {
        isGranted = openMorsel(scannedCount + plans.size() + openingSplits.size(), isWaiting);
      }
    } else {
      sortSplits(order, scannedCount + plans.size());
    }
    while (!openingSplits.isEmpty()
        && unsortedFiles == null
        && openingSplits.getFirst().file().isDone()
        && plans.size() < MAX_QUEUED_ROW_GROUP_COUNT
        && (plans.isEmpty() || !awaitsBound(plans.getLast()))
        && queuedBytes < maxQueuedBytes) {
      planNextRowGroup(openingSplits.getFirst());
    }
  }

  /** Opens the driver's whole run of morsels, and sorts them once their footers are loaded. */
  private void sortSplits(SplitOrder splitOrder, int heldCount) {
    if (openingSplits.isEmpty()) {
      int fileLimit = openedFileCount + MAX_SORTED_FILE_COUNT;
      boolean isGranted = openMorsel(Math.min(1, heldCount), true);
      while (isGranted
          && openingSplits.size() < MAX_SORTED_SPLIT_COUNT
          && openedFileCount < fileLimit) {
        isGranted = openMorsel(1, true);
      }
      unsortedFiles =
          CompletableFuture.allOf(
              openingSplits.stream().map(OpeningSplit::file).toArray(CompletableFuture<?>[]::new));
    }
    if (unsortedFiles != null && unsortedFiles.isDone()) {
      List<OpeningSplit> sorted =
          splitOrder.sortSplits(
              openingSplits,
              split -> splitOrder.findBestValue(split.file().join(), split.section()));
      openingSplits.clear();
      openingSplits.addAll(sorted);
      unsortedFiles = null;
    }
  }

  /** Returns false if the source grants no morsel. */
  private boolean openMorsel(int heldCount, boolean isWaiting) {
    ScanMorsel morsel = hasTakenAllMorsels ? null : morsels.pollMorsel(heldCount, isWaiting);
    if (morsel == null) {
      hasTakenAllMorsels |= heldCount == 0;
      return false;
    }
    FileSplit split = ((Split.File) morsel.split()).file();
    Section section = Section.ofSplit(split);
    // A filtered copy has only one split of its file.
    boolean isSameFile =
        lastSplit != null
            && lastSplit.section().blob().equals(section.blob())
            && !(split.hint() instanceof SplitHint.FilteredCopy)
            && !(((Split.File) lastSplit.morsel().split()).file().hint()
                instanceof SplitHint.FilteredCopy);
    lastSplit =
        new OpeningSplit(
            morsel,
            section,
            isSameFile && lastSplit != null ? lastSplit.file() : openSplit(split, section.blob()));
    openingSplits.add(lastSplit);
    return true;
  }

  /** Opens the copy of {@code split} if it has an available one, and otherwise its file. */
  private CompletableFuture<ScanFile> openSplit(FileSplit split, Blob key) {
    SplitHint hint = split.hint();
    if (!((hint instanceof SplitHint.FilteredCopy filtered ? filtered.file() : hint)
        instanceof SplitHint.SortedCopy(String location, long sizeBytes))) {
      return openFile(split, key);
    }
    Blob copy = new Blob(location, sizeBytes, 0);
    FileSplit copySplit =
        FileSplit.ofFile(location, sizeBytes, 0, null)
            .withHint(requireNonNull(hint), split.rowCount());
    return loader
        .probeCopy(copy)
        .thenCompose(_ -> openFile(copySplit, copy))
        .exceptionallyCompose(_ -> openFile(split, key));
  }

  private CompletableFuture<ScanFile> openFile(FileSplit split, Blob key) {
    openedFileCount++;
    DeletionVectorLocation location = split.deletionVector();
    CompletableFuture<RoaringBitmap> deletedRows =
        location == null
            ? CompletableFuture.completedFuture(new RoaringBitmap())
            : loader.loadDeletionVector(location);
    return loader
        .loadFooter(key)
        .thenCombine(
            deletedRows, (footer, rows) -> new ScanFile(split, key, footer, rows, columns));
  }

  private void planNextRowGroup(OpeningSplit split) {
    ScanFile file = split.file().join();
    Section section =
        file.key.isSortedCopy()
            ? Section.ofRowGroups(file.key, 0, file.key.sizeBytes(), 0)
            : split.section();
    long sectionBytes = section.endOffset() - section.startOffset();
    List<RowGroupMetadata> rowGroups = file.footer.rowGroups();
    while (nextRowGroup < rowGroups.size()) {
      RowGroupMetadata rowGroup = rowGroups.get(nextRowGroup++);
      long offset = rowGroup.startOffset() - section.startOffset();
      if (offset >= split.morsel().getStart(sectionBytes)
          && offset < split.morsel().getEnd(sectionBytes)) {
        RowGroupPlan plan = planner.planRowGroup(file, section, rowGroup);
        if (plan == null) {
          prunedRowGroupCount++;
        } else {
          plans.add(plan);
          queuedBytes += plan.readBytes;
        }
        return;
      }
    }
    openingSplits.removeFirst();
    nextRowGroup = 0;
  }

  /** Returns the read that {@link #pollRowGroup} waits for, or null if it can make progress. */
  @Nullable CompletableFuture<?> getBlockingFuture() {
    CompletableFuture<?> future = null;
    if (!plans.isEmpty()) {
      future = plans.getFirst().readiness;
    } else if (!openingSplits.isEmpty()) {
      future = unsortedFiles == null ? openingSplits.getFirst().file() : unsortedFiles;
    }
    return future == null || future.isDone() ? null : future;
  }

  boolean isFinished() {
    return plans.isEmpty() && openingSplits.isEmpty() && hasTakenAllMorsels;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  long getPrunedRowGroupCount() {
    return prunedRowGroupCount;
  }
}
