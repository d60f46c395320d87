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
import io.crossdock.plan.table.FileSplit;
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
 * Plans the scans of every kind of source.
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
  private static final int MAX_FILES_PER_TASK = 512;

  @Override
  public TableStatistics getStatistics(ScanSource source) {
    TableStatistics actual = readStatistics(source);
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
  public List<RowBatch> getSample(ScanSource source, List<TableColumn> columns) {
    return source instanceof ScanSource.IcebergTable table
        ? files.getSamples().getSample(files.loadTable(table.metadataLocation()), columns)
        : List.of();
  }

  @Override
  public double estimateValueBytes(ScanSource source, TableColumn column) {
    return source instanceof ScanSource.IcebergTable table
        ? files.getSamples().estimateValueBytes(files.loadTable(table.metadataLocation()), column)
        : 0;
  }

  @Override
  public boolean isClustered(PlanNode.TableScan scan, Column key) {
    return scan.source() instanceof ScanSource.IcebergTable table
        && files.loadTable(table.metadataLocation()).isClustered(scan, key);
  }

  @Override
  public List<KeyBounds> listKeyBounds(PlanNode.TableScan scan, Column key) {
    return scan.source() instanceof ScanSource.IcebergTable table
        ? scaleRowCounts(files.loadTable(table.metadataLocation()).listKeyBounds(scan, key))
        : List.of();
  }

  @Override
  public List<KeyBounds> listFileBounds(PlanNode.TableScan scan, Column key) {
    return scan.source() instanceof ScanSource.ParquetFiles(String pattern)
        ? listings.openParquetFiles(pattern).listFileBounds(scan, key)
        : listKeyBounds(scan, key);
  }

  @Override
  public @Nullable FileBuckets findFileBuckets(PlanNode.TableScan scan, Column key) {
    FileBuckets buckets =
        scan.source() instanceof ScanSource.IcebergTable table
            ? files.loadTable(table.metadataLocation()).findFileBuckets(scan, key)
            : null;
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

  private List<FileSplit> planTextSplits(ScanSource.TextFiles source) {
    return TextFilePlanner.planSplits(
        source,
        listings,
        membership.getLiveWorkers().stream().mapToInt(LiveWorker::coreCount).sum());
  }

  private TableStatistics readStatistics(ScanSource source) {
    return switch (source) {
      case ScanSource.IcebergTable _ -> files.getStatistics(source);
      case ScanSource.ParquetFiles(String pattern) ->
          listings.openParquetFiles(pattern).getStatistics();
      case ScanSource.TextFiles text ->
          new TableStatistics(
              planTextSplits(text).stream().mapToLong(FileSplit::rowCount).sum(), Map.of());
      case ScanSource.Kafka _ -> new TableStatistics(ASSUMED_TOPIC_ROWS, Map.of());
      case ScanSource.Series series -> new TableStatistics(series.count(), Map.of());
    };
  }

  @Override
  public boolean readsManyFiles(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.IcebergTable table
        && files.loadTable(table.metadataLocation()).countDataFiles() > MAX_FILES_PER_TASK
        && files.planInput(scan).countSplits() > MAX_FILES_PER_TASK;
  }

  @Override
  public OptionalLong findRowCount(PlanNode.TableScan scan) {
    return files.findRowCount(scan);
  }

  @Override
  public OptionalLong findThreshold(PlanNode.TableScan scan, SortKey key, long rowCount) {
    return files.findThreshold(scan, key, rowCount);
  }

  @Override
  public ScanInput planInput(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.IcebergTable
        ? files.planInput(scan)
        : ScanInput.ofSplits(planSplits(scan));
  }

  @Override
  public List<Split> planSplits(PlanNode.TableScan scan) {
    return switch (scan.source()) {
      case ScanSource.IcebergTable _ -> files.planSplits(scan);
      case ScanSource.ParquetFiles(String pattern) ->
          listings.openParquetFiles(pattern).planSplits(scan);
      case ScanSource.TextFiles text ->
          planTextSplits(text).stream().<Split>map(Split.File::new).toList();
      case ScanSource.Kafka kafka -> listings.planSourceSplits(kafka.definition(), streams);
      case ScanSource.Series series -> {
        long splitRows =
            Math.max(
                Math.ceilDiv(MIN_SERIES_SPLIT_ROWS, sizeFactor),
                Math.ceilDiv(series.count(), MAX_SERIES_SPLITS));
        yield LongStream.range(0, Math.ceilDiv(series.count(), splitRows))
            .<Split>mapToObj(i ->
                new Split.Series(
                    i * splitRows, Math.min(splitRows, series.count() - i * splitRows)))
            .toList();
      }
    };
  }
}
