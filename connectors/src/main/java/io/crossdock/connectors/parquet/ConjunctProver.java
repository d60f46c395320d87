package io.crossdock.connectors.parquet;

import io.crossdock.connectors.cache.Blob;
import io.crossdock.connectors.cache.Section;
import io.crossdock.parquet.format.ParquetFooter;
import io.crossdock.parquet.format.ParquetFooter.RowGroupMetadata;
import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.table.FileSplit;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the conjuncts that a scan of a split would evaluate, from cached footers only. */
final class ConjunctProver {
  private final List<ScanColumn> scanColumns;
  private final List<Column> columns;
  private final List<Expression> conjuncts;
  private final FileCache cache;
  private @Nullable ScanFile file;

  ConjunctProver(AggregateFragment fragment, FileCache cache) {
    this.scanColumns = fragment.scan().columns();
    this.columns = scanColumns.stream().map(ScanColumn::column).toList();
    this.conjuncts = fragment.conjuncts();
    this.cache = cache;
  }

  /**
   * Returns the indexes of the conjuncts that the statistics do not prove for all rows of {@code
   * split}, or null if its footer is not cached.
   */
  @Nullable BitSet findUnprovenConjuncts(FileSplit split) {
    Section section = Section.ofSplit(split);
    Blob blob = section.blob();
    if (file == null || !file.key.equals(blob)) {
      ParquetFooter footer = FileLoader.findCachedFooter(cache, blob);
      if (footer == null) {
        return null;
      }
      file = new ScanFile(split, blob, footer, new RoaringBitmap(), scanColumns);
    }
    ScanFile current = file;
    BitSet indexes = new BitSet();
    for (RowGroupMetadata rowGroup : current.listRowGroups(section)) {
      for (int index = 0; index < conjuncts.size(); index++) {
        if (!indexes.get(index)
            && StatisticsFilter.evaluatePredicate(
                    conjuncts.get(index),
                    column -> current.getChunkBounds(rowGroup, columns.indexOf(column)))
                != StatisticsFilter.Match.ALL) {
          indexes.set(index);
        }
      }
    }
    return indexes;
  }
}
