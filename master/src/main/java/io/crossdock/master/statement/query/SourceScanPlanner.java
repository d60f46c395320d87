package io.crossdock.master.statement.query;

import com.google.common.math.LongMath;
import io.crossdock.catalog.TableStore;
import io.crossdock.plan.Column;
import io.crossdock.plan.FileBuckets;
import io.crossdock.plan.KeyBounds;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.scheduler.membership.LiveWorker;
import io.crossdock.scheduler.membership.Membership;
import io.crossdock.streaming.StreamService;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes each scan to the planner of its kind of source. See docs/connectors.md.
 *
 * @param sizeFactor multiplies the estimates, so that tests get distributed plans for small tables
 */
record SourceScanPlanner(
    TableStore files,
    FileListings listings,
    StreamService streams,
    Membership membership,
    int sizeFactor)
    implements ScanPlanner {
  /** The optimizer's guess, because a topic's size is known only when its splits are listed. */
  private static final long ASSUMED_TOPIC_ROWS = 100_000_000;

  private static final long MIN_SERIES_SPLIT_ROWS = 65_536;
  private static final long MAX_SERIES_SPLITS = 4096;

  private ScanPlanner getPlanner(ScanSource source) {
    return switch (source) {
      case ScanSource.IcebergTable _ -> new IcebergScanPlanner(files);
      case ScanSource.IcebergDeletes(ScanSource.IcebergTable table, List<Integer> fieldIds) ->
          SplitListPlanner.ofSplits(() ->
              files.loadTable(table.metadataLocation()).getForeignDeletes().planSplits(fieldIds));
      case ScanSource.ParquetFiles(String pattern) ->
          new ParquetScanPlanner(listings.openParquetFiles(pattern));
      case ScanSource.TextFiles text -> SplitListPlanner.ofSplits(() -> planTextSplits(text));
      case ScanSource.Kafka kafka ->
          new SplitListPlanner(
              () -> ASSUMED_TOPIC_ROWS,
              () -> listings.planSourceSplits(kafka.definition(), streams));
      case ScanSource.PostgresTable table ->
          new SplitListPlanner(
              table::rowCount, () -> listings.getForeignCatalogs().planSplits(table));
      case ScanSource.Series series ->
          new SplitListPlanner(series::count, () -> planSeriesSplits(series));
    };
  }

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    TableStatistics actual = getPlanner(source).getStatistics(source);
    if (sizeFactor == 1) {
      return actual;
    }
    Map<String, TableStatistics.ColumnStatistics> columns = new HashMap<>();
    actual
        .columns()
        .forEach((name, column) ->
            columns.put(
                name,
                new TableStatistics.ColumnStatistics(
                    scaleCount(column.distinctCount()),
                    scaleCount(column.nullCount()),
                    ScalarValue.ofNull(),
                    ScalarValue.ofNull())));
    return new TableStatistics(scaleCount(actual.rowCount()), columns);
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return getPlanner(scan.source()).planSplits(scan);
  }

  @Override
  public ScanInput planInput(PlanNode.TableScan scan) {
    return getPlanner(scan.source()).planInput(scan);
  }

  @Override
  public List<RowBatch> getSample(ScanSource source, List<TableColumn> columns) {
    return getPlanner(source).getSample(source, columns);
  }

  @Override
  public double estimateValueBytes(ScanSource source, TableColumn column) {
    return getPlanner(source).estimateValueBytes(source, column);
  }

  @Override
  public boolean isClustered(PlanNode.TableScan scan, Column key) {
    return getPlanner(scan.source()).isClustered(scan, key);
  }

  @Override
  public boolean readsManyFiles(PlanNode.TableScan scan) {
    return getPlanner(scan.source()).readsManyFiles(scan);
  }

  @Override
  public OptionalLong findRowCount(PlanNode.TableScan scan) {
    return getPlanner(scan.source()).findRowCount(scan);
  }

  @Override
  public OptionalLong findThreshold(PlanNode.TableScan scan, SortKey key, long rowCount) {
    return getPlanner(scan.source()).findThreshold(scan, key, rowCount);
  }

  @Override
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return scaleRowCounts(getPlanner(scan.source()).listKeyBounds(scan, key));
  }

  @Override
  public List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    return scan.source() instanceof ScanSource.IcebergTable
        ? listKeyBounds(scan, key)
        : getPlanner(scan.source()).listFileBounds(scan, key);
  }

  @Override
  public @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    FileBuckets buckets = getPlanner(scan.source()).findFileBuckets(scan, key);
    return buckets == null
        ? null
        : new FileBuckets(buckets.bucketCount(), scaleRowCounts(buckets.files()));
  }

  private List<KeyBounds> scaleRowCounts(List<KeyBounds> bounds) {
    return bounds.stream()
        .map(file ->
            new KeyBounds(
                file.filePath(), scaleCount(file.rowCount()), file.minimum(), file.maximum()))
        .toList();
  }

  private long scaleCount(long count) {
    return LongMath.saturatedMultiply(count, sizeFactor);
  }

  private List<Split> planTextSplits(ScanSource.TextFiles source) {
    int coreCount = membership.getLiveWorkers().stream().mapToInt(LiveWorker::coreCount).sum();
    return TextFilePlanner.planSplits(source, listings, coreCount).stream()
        .<Split>map(Split.File::new)
        .toList();
  }

  private List<Split> planSeriesSplits(ScanSource.Series series) {
    long splitRows =
        Math.max(
            Math.ceilDiv(MIN_SERIES_SPLIT_ROWS, sizeFactor),
            Math.ceilDiv(series.count(), MAX_SERIES_SPLITS));
    return LongStream.range(0, Math.ceilDiv(series.count(), splitRows))
        .<Split>mapToObj(i ->
            new Split.Series(i * splitRows, Math.min(splitRows, series.count() - i * splitRows)))
        .toList();
  }
}
