package io.crossdock.catalog;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.crossdock.parquet.format.ColumnBounds;
import io.crossdock.parquet.format.ParquetField;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.parquet.read.StatisticsDecoder;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Removes the splits whose row groups a filter excludes, so that a lookup is one task instead of
 * one per core. A footer is read in the background once several scans have needed it, so no scan
 * waits for it. Thread-safe.
 */
public final class RowGroupSelector {
  private static final int MAX_FILE_COUNT = 8;
  private static final int MIN_USE_COUNT = 20;
  private static final int BYTES_PER_ROW_GROUP = 400;
  private static final Counter SKIPPED_COUNT = Counter.forName("lookup_skipped_split_count");

  private record Key(String path, TableColumn column) {}

  /** {@code boundsByOffset} has each row group by its start, or is empty until they are read. */
  private record Entry(AtomicInteger useCount, NavigableMap<Long, ColumnBounds> boundsByOffset) {}

  private final BlobStore blobStore;
  private final Cache<Key, Entry> entries =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 50 / BYTES_PER_ROW_GROUP)
          .<Key, Entry>weigher((_, entry) -> 1 + entry.boundsByOffset().size())
          .executor(Runnable::run)
          .build();

  RowGroupSelector(BlobStore blobStore) {
    this.blobStore = blobStore;
  }

  /** Returns a subset of {@code input} that has all rows of {@code scan}. Does not block. */
  public ScanInput selectSplits(PlanNode.TableScan scan, ScanInput input) {
    Expression filter = scan.filter();
    if (!FeatureFlag.ROW_GROUP_SELECTION.isEnabled()
        || filter == null
        || input.countSplits() < 2
        || !(scan.source() instanceof ScanSource.IcebergTable)
        || input
            .streamSplits()
            .map(split -> ((Split.File) split).file().path())
            .distinct()
            .skip(MAX_FILE_COUNT)
            .findAny()
            .isPresent()) {
      return input;
    }
    Map<String, Map<Column, Entry>> entriesByPath = new HashMap<>();
    List<Split> selected = new ArrayList<>();
    for (Split split : input.listSplits()) {
      FileSplit file = ((Split.File) split).file();
      if (canMatch(
          filter, file, entriesByPath.computeIfAbsent(file.path(), _ -> findEntries(scan, file)))) {
        selected.add(split);
      }
    }
    SKIPPED_COUNT.add(input.countSplits() - selected.size());
    return ScanInput.ofSplits(selected);
  }

  private static boolean canMatch(Expression filter, FileSplit split, Map<Column, Entry> columns) {
    if (columns.isEmpty()) {
      return true;
    }
    NavigableMap<Long, ?> rowGroups = columns.values().iterator().next().boundsByOffset();
    for (Long offset : rowGroups.subMap(split.startOffset(), split.endOffset()).keySet()) {
      Function<Column, ColumnBounds> bounds =
          column -> {
            Entry entry = columns.get(column);
            return entry == null
                ? ColumnBounds.UNKNOWN
                : requireNonNull(entry.boundsByOffset().get(offset));
          };
      if (StatisticsFilter.evaluatePredicate(filter, bounds) != StatisticsFilter.Match.NONE) {
        return true;
      }
    }
    return false;
  }

  /** Returns the loaded entries of the filter's columns. Only a table's own files have any. */
  private Map<Column, Entry> findEntries(PlanNode.TableScan scan, FileSplit file) {
    Map<Column, Entry> loaded = new HashMap<>();
    boolean isWholeFile = file.startOffset() == 0 && file.endOffset() >= file.fileSizeBytes();
    if (isWholeFile
        || file.contentVersion() != 0
        || file.projection() != null
        || file.hint() != null) {
      return loaded;
    }
    Set<Column> filterColumns = Expressions.findColumns(scan.filter());
    for (PlanNode.ScanColumn column : scan.columns()) {
      if (filterColumns.contains(column.column()) && !column.source().isMetadata()) {
        Key key = new Key(file.path(), column.source());
        Entry entry = entries.get(key, _ -> new Entry(new AtomicInteger(), new TreeMap<>()));
        if (!entry.boundsByOffset().isEmpty()) {
          loaded.put(column.column(), entry);
        } else if (entry.useCount().incrementAndGet() == MIN_USE_COUNT) {
          Thread.startVirtualThread(() -> loadBounds(key, file.fileSizeBytes()));
        }
      }
    }
    return loaded;
  }

  private void loadBounds(Key key, long fileSizeBytes) {
    DataType type = key.column().type();
    try {
      ParquetFooter footer = ParquetFooter.readFooter(blobStore, key.path(), fileSizeBytes);
      ParquetField field = ParquetFooter.findField(footer.fields(), key.column());
      if (field != null && !type.isNested() && !type.isUnconstrainedNumeric()) {
        StatisticsDecoder decoder =
            new StatisticsDecoder(field.requireLeaf(), type, footer.hasColumnOrders());
        NavigableMap<Long, ColumnBounds> bounds = new TreeMap<>();
        for (ParquetFooter.RowGroupMetadata rowGroup : footer.rowGroups()) {
          bounds.put(
              rowGroup.startOffset(),
              decoder
                  .decodeChunkBounds(rowGroup.getChunk(field.requireLeaf()))
                  .convertFromStored(type));
        }
        entries.put(key, new Entry(new AtomicInteger(MIN_USE_COUNT), bounds));
      }
    } catch (RuntimeException _) {
      // The scan reports an unreadable file, and later scans cause another attempt.
      entries.invalidate(key);
    }
  }
}
