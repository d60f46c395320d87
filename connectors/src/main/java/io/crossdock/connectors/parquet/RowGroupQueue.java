package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.table.DeletionVectorLocation;
import io.crossdock.plan.table.FileSplit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Turns the splits of a scan into loaded row groups, in order, with bounded read-ahead. */
final class RowGroupQueue {
  private static final int MAX_OPENING_SPLIT_COUNT = 32;
  private static final int MAX_QUEUED_ROW_GROUP_COUNT = 8;

  private record OpeningSplit(Section section, CompletableFuture<ScanFile> file) {}

  private final Iterator<FileSplit> splits;
  private final List<ScanColumn> columns;
  private final FileLoader loader;
  private final RowGroupPlanner planner;
  private final long maxQueuedBytes;
  private final Deque<OpeningSplit> openingSplits = new ArrayDeque<>();
  private final Deque<RowGroupPlan> plans = new ArrayDeque<>();
  private @Nullable OpeningSplit lastSplit;

  /** The index of the next row group to consider in the file of the first opening split. */
  private int nextRowGroup;

  private long queuedBytes;
  private long prunedRowGroupCount;

  RowGroupQueue(
      List<FileSplit> splits,
      List<ScanColumn> columns,
      FileLoader loader,
      RowGroupPlanner planner,
      long maxQueuedBytes) {
    this.splits = splits.iterator();
    this.columns = columns;
    this.loader = loader;
    this.planner = planner;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns the next row group that has blocks to scan if it is loaded, and otherwise null. */
  @Nullable RowGroupPlan pollRowGroup() {
    startReads();
    while (!plans.isEmpty() && plans.getFirst().readiness.isDone()) {
      RowGroupPlan plan = plans.removeFirst();
      plan.readiness.join();
      queuedBytes -= plan.readBytes;
      if (!plan.blocks.isEmpty()) {
        startReads();
        return plan;
      }
      prunedRowGroupCount++;
    }
    return null;
  }

  private void startReads() {
    while (splits.hasNext() && openingSplits.size() < MAX_OPENING_SPLIT_COUNT) {
      FileSplit split = splits.next();
      Section section = Section.ofSplit(split);
      boolean isSameFile = lastSplit != null && lastSplit.section().blob().equals(section.blob());
      lastSplit =
          new OpeningSplit(
              section,
              isSameFile && lastSplit != null ? lastSplit.file() : openFile(split, section.blob()));
      openingSplits.add(lastSplit);
    }
    while (!openingSplits.isEmpty()
        && openingSplits.getFirst().file().isDone()
        && plans.size() < MAX_QUEUED_ROW_GROUP_COUNT
        && queuedBytes < maxQueuedBytes) {
      planNextRowGroup(openingSplits.getFirst().section(), openingSplits.getFirst().file().join());
    }
  }

  private CompletableFuture<ScanFile> openFile(FileSplit split, Blob key) {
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

  private void planNextRowGroup(Section section, ScanFile file) {
    List<RowGroupMetadata> rowGroups = file.footer.rowGroups();
    while (nextRowGroup < rowGroups.size()) {
      RowGroupMetadata rowGroup = rowGroups.get(nextRowGroup++);
      if (rowGroup.startOffset() >= section.startOffset()
          && rowGroup.startOffset() < section.endOffset()) {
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
      future = openingSplits.getFirst().file();
    }
    return future == null || future.isDone() ? null : future;
  }

  boolean isFinished() {
    return plans.isEmpty() && openingSplits.isEmpty() && !splits.hasNext();
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  long getPrunedRowGroupCount() {
    return prunedRowGroupCount;
  }
}
