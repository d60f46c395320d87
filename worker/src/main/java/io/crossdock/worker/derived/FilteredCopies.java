package io.crossdock.worker.derived;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.DerivedMessage;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.rpc.Transport;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Replaces the splits of a scan with a {@link BucketFilter} by local copies of their passing rows,
 * and requests the missing copies. No master knows them. Thread-safe. See
 * journal/frequent-groups.md.
 */
final class FilteredCopies {
  /** The saving of one use, divided by the cost of the build. */
  private static final double GAIN_RATIO = 0.5;

  /** A smaller split is a few pages, which a scan reads as fast as a copy. */
  private static final long MIN_ROW_COUNT = 8192;

  /** For the estimated size of a copy. */
  private static final int SOURCE_ROWS_PER_ROW = 8;

  private static final Counter HIT_COUNT = Counter.forName("filtered_copy_hit_count");

  private final EntryStore store;
  private final BuildQueue builds;
  private final Transport transport;

  FilteredCopies(EntryStore store, BuildQueue builds, Transport transport) {
    this.store = store;
    this.builds = builds;
    this.transport = transport;
  }

  MorselSource addHints(PlanNode.TableScan scan, MorselSource morsels, EvaluationContext context) {
    Expression.InList filter = BucketFilter.findFilter(scan);
    if (filter == null || !FeatureFlag.FILTERED_COPIES.isEnabled()) {
      return morsels;
    }
    FilteredScan filtered = new FilteredScan(scan, filter, context);
    return (heldCount, isWaiting) -> {
      ScanMorsel morsel = morsels.pollMorsel(heldCount, isWaiting);
      return morsel == null ? null : filtered.addHint(morsel);
    };
  }

  private record KeyColumns(List<TableColumn> keys) {}

  private final class FilteredScan {
    private final Map<TableColumn, Column> columnsBySource = new HashMap<>();
    private final Expression.InList filter;
    private final EvaluationContext context;
    private final List<TableColumn> keys;
    private final String digest;

    FilteredScan(PlanNode.TableScan scan, Expression.InList filter, EvaluationContext context) {
      this.filter = filter;
      this.context = context;
      Map<Expression, TableColumn> sources = new HashMap<>();
      for (PlanNode.ScanColumn column : scan.columns()) {
        sources.put(column.column(), column.source());
        columnsBySource.put(column.source(), column.column());
      }
      keys =
          filter.operand().getChildren().stream()
              .skip(1)
              .map(key -> requireNonNull(sources.get(key)))
              .toList();
      Hasher hasher =
          Hashing.sha256().newHasher().putBytes(RecordCodec.encode(new KeyColumns(keys)));
      for (ScalarValue bucket : filter.values()) {
        hasher.putLong(bucket instanceof ScalarValue.LongValue(long value) ? value : -1);
      }
      digest = hasher.hash().toString();
    }

    ScanMorsel addHint(ScanMorsel morsel) {
      FileSplit split = ((Split.File) morsel.split()).file();
      if (morsel.partCount() > 1
          || split.hint() != null
          || !split.holderNames().isEmpty()
          || split.rowCount() < MIN_ROW_COUNT) {
        return morsel;
      }
      EntrySpec spec =
          new EntrySpec(
              EntrySpec.Kind.FILTERED_COPY,
              split,
              keys.getFirst(),
              columnsBySource.keySet(),
              digest);
      StoredEntry.FileEntry copy = store.findFilteredCopy(spec);
      if (copy == null || !copy.getSpec().coversSpec(spec)) {
        requestBuild(spec, copy == null ? Set.of() : copy.getSpec().columns());
        return morsel;
      }
      HIT_COUNT.add(1);
      SplitHint hint =
          new SplitHint.FilteredCopy(
              SplitHint.SortedCopy.ofEntry(
                  transport.getLocalAddress().toString(),
                  copy.getId(),
                  split.path(),
                  copy.getSizeBytes()));
      return new ScanMorsel(new Split.File(split.withHint(hint, split.rowCount())), 0, 1);
    }

    /** Keeps the {@code storedColumns} of earlier scans, unless their name or type has changed. */
    private void requestBuild(EntrySpec spec, Set<TableColumn> storedColumns) {
      List<PlanNode.ScanColumn> columns = new ArrayList<>();
      columnsBySource.forEach(
          (source, column) -> columns.add(new PlanNode.ScanColumn(column, source)));
      int nextId = columnsBySource.values().stream().mapToInt(Column::id).max().orElseThrow() + 1;
      for (TableColumn stored : storedColumns) {
        if (spec.columns().stream()
            .noneMatch(other ->
                other.fieldId() == stored.fieldId() || other.name().equals(stored.name()))) {
          columns.add(
              new PlanNode.ScanColumn(new Column(nextId++, stored.name(), stored.type()), stored));
        }
      }
      builds.addRequest(
          new DerivedMessage.BuildEntry(
              spec.withColumns(
                  columns.stream().map(PlanNode.ScanColumn::source).collect(Collectors.toSet())),
              spec.source().rowCount() / SOURCE_ROWS_PER_ROW,
              GAIN_RATIO,
              context,
              new PlanNode.TableScan(
                  0,
                  new ScanSource.ParquetFiles(spec.source().path()),
                  columns,
                  filter,
                  columns.stream().map(PlanNode.ScanColumn::column).toList(),
                  false)));
    }
  }
}
