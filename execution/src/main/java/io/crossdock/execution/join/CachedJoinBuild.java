package io.crossdock.execution.join;

import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.Column;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entry of one join's hash table in a {@link JoinInputCache}, which joins of other queries can
 * share.
 */
public final class CachedJoinBuild {
  /** A smaller table is built in less than a millisecond. */
  private static final int MIN_ROW_COUNT = 8192;

  /** A table, and the probe columns to which its runtime filters refer. */
  private record StoredTable(JoinTable table, List<Column> probeKeys) {}

  /**
   * A join key without column ids. {@code probeKeyIndex} is that of the first key with the same
   * probe column.
   */
  private record KeyLayout(int probeKeyIndex, int buildColumnIndex, boolean matchesNull) {}

  /** The build rows, and each property of a join on which {@link JoinIndexer} depends. */
  private record TableKey(
      Object inputKey,
      List<String> fileLocations,
      JoinType type,
      List<KeyLayout> keys,
      List<Boolean> readColumns,
      boolean hasFilter,
      boolean probesScan)
      implements JoinInputCache.Key<StoredTable> {

    @Override
    public Class<StoredTable> getValueType() {
      return StoredTable.class;
    }

    @Override
    public List<String> listFileLocations() {
      return fileLocations;
    }
  }

  private final JoinInputCache cache;
  private final PlanNode.Join join;
  private final List<Column> probeKeys;
  private final TableKey tableKey;

  /**
   * {@code inputKey} is equal only for build inputs with the same rows and the same order of
   * columns. The table leaves the cache when one of {@code fileLocations} is deleted.
   */
  public CachedJoinBuild(
      JoinInputCache cache, PlanNode.Join join, Object inputKey, List<String> fileLocations) {
    this.cache = cache;
    this.join = join;
    probeKeys = join.keys().stream().map(JoinKey::left).toList();
    List<Column> columns = join.right().getOutputColumns();
    tableKey =
        new TableKey(
            inputKey,
            fileLocations,
            join.type(),
            join.keys().stream()
                .map(key ->
                    new KeyLayout(
                        probeKeys.indexOf(key.left()),
                        columns.indexOf(key.right()),
                        key.matchesNull()))
                .toList(),
            columns.stream().map(JoinSemantics.findReadColumns(join)::contains).toList(),
            join.filter() != null,
            JoinSemantics.probesScan(join));
  }

  /** Offers the finished table of the whole build input to the cache. */
  public void storeTable(JoinTable table) {
    // The key omits the join's filter, on which the arrangement of the rows of one key may depend.
    if (table.getRowCount() >= MIN_ROW_COUNT && (join.filter() == null || table.rowIndex == null)) {
      cache.putValue(tableKey, new StoredTable(table, probeKeys), table.getRetainedBytes());
    }
  }

  public boolean isCached() {
    try (JoinInputCache.Lease<StoredTable> lease = cache.acquireValue(tableKey)) {
      return lease != null;
    }
  }

  /** Returns the join's rows, or null if its table is not cached. */
  public @Nullable SourceOperator openJoin(
      HashJoinSource.ProbeFactory probeFactory, OperatorContext context) {
    JoinInputCache.Lease<StoredTable> lease = cache.acquireValue(tableKey);
    if (lease == null) {
      return null;
    }
    Counter.forName("hash_table_cache_hit_count").add(1);
    StoredTable stored = lease.value();
    return new SequentialSource() {
      private boolean isProbing;

      @Override
      protected @Nullable SourceOperator createNextSource() {
        if (isProbing) {
          return null;
        }
        isProbing = true;
        return HashJoinSource.probeTable(
            join,
            stored.table(),
            filters -> probeFactory.openProbe(rebindFilters(filters, stored.probeKeys())),
            context);
      }

      @Override
      public void close() {
        Resources.closeAll(super::close, lease);
      }
    };
  }

  private List<RuntimeFilter> rebindFilters(
      List<RuntimeFilter> filters, List<Column> storedProbeKeys) {
    return filters.stream()
        .map(filter ->
            new RuntimeFilter(
                probeKeys.get(storedProbeKeys.indexOf(filter.column())), filter.keys()))
        .toList();
  }
}
