package io.crossdock.worker.derived;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.crossdock.execution.operator.ConcurrentSources;
import io.crossdock.execution.operator.FilterProjectOperator;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SequentialSource;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.operator.TransformOperator;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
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
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.encoding.ByteSink;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the splits of a scan with a {@link BucketFilter} by local copies of their passing rows,
 * and stores the missing copies as it scans. No master knows them. Thread-safe. See
 * journal/frequent-groups.md.
 */
final class FilteredCopies {
  /** The saving of one use, divided by the cost of the build. */
  private static final double GAIN_RATIO = 0.5;

  /** A smaller split is a few pages, which a scan reads as fast as a copy. */
  private static final long MIN_ROW_COUNT = 8192;

  private static final Counter HIT_COUNT = Counter.forName("filtered_copy_hit_count");

  private final EntryStore store;
  private final BuildQueue builds;
  private final Transport transport;

  FilteredCopies(EntryStore store, BuildQueue builds, Transport transport) {
    this.store = store;
    this.builds = builds;
    this.transport = transport;
  }

  @Nullable SourceOperator tryCreateScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      BiFunction<PlanNode.TableScan, MorselSource, SourceOperator> scanFactory,
      OperatorContext context) {
    Expression.InList filter = BucketFilter.findFilter(scan);
    return filter == null || !FeatureFlag.FILTERED_COPIES.isEnabled()
        ? null
        : new FilteredScan(scan, filter, morsels, scanFactory, context);
  }

  private record KeyColumns(List<TableColumn> keys) {}

  /** A morsel, and the copy that its scan must store, if any. */
  private record PlannedMorsel(ScanMorsel morsel, @Nullable EntrySpec missingCopy) {}

  /** One operator scans each run of morsels that store nothing. The others have their own. */
  private final class FilteredScan extends SequentialSource {
    private final Map<TableColumn, Column> columnsBySource = new LinkedHashMap<>();
    private final PlanNode.TableScan scan;
    private final Expression.InList filter;
    private final MorselSource morsels;
    private final BiFunction<PlanNode.TableScan, MorselSource, SourceOperator> scanFactory;
    private final OperatorContext context;
    private final List<TableColumn> keys;
    private final String digest;
    private @Nullable PlannedMorsel next;

    FilteredScan(
        PlanNode.TableScan scan,
        Expression.InList filter,
        MorselSource morsels,
        BiFunction<PlanNode.TableScan, MorselSource, SourceOperator> scanFactory,
        OperatorContext context) {
      this.scan = scan;
      this.filter = filter;
      this.morsels = morsels;
      this.scanFactory = scanFactory;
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

    @Override
    protected @Nullable SourceOperator createNextSource() {
      PlannedMorsel first = peekMorsel(0, false);
      if (first == null) {
        return null;
      }
      return first.missingCopy() == null
          ? scanFactory.apply(scan, this::pollOrdinaryMorsel)
          : new ConcurrentSources(this::openStoringScan);
    }

    private @Nullable PlannedMorsel peekMorsel(int heldCount, boolean isWaiting) {
      ScanMorsel morsel = next == null ? morsels.pollMorsel(heldCount, isWaiting) : null;
      if (morsel != null) {
        next = planMorsel(morsel);
      }
      return next;
    }

    private @Nullable ScanMorsel pollOrdinaryMorsel(int heldCount, boolean isWaiting) {
      PlannedMorsel planned = peekMorsel(heldCount, isWaiting);
      if (planned == null || planned.missingCopy() != null) {
        return null;
      }
      next = null;
      return planned.morsel();
    }

    private PlannedMorsel planMorsel(ScanMorsel morsel) {
      FileSplit split = ((Split.File) morsel.split()).file();
      if (morsel.partCount() > 1
          || split.hint() != null
          || !split.holderNames().isEmpty()
          || split.rowCount() < MIN_ROW_COUNT) {
        return new PlannedMorsel(morsel, null);
      }
      EntrySpec spec =
          new EntrySpec(
              EntrySpec.Kind.FILTERED_COPY,
              split,
              keys.getFirst(),
              Set.copyOf(columnsBySource.keySet()),
              digest);
      StoredEntry.FileEntry copy = store.findFilteredCopy(spec);
      if (copy == null || !copy.getSpec().coversSpec(spec)) {
        return new PlannedMorsel(
            morsel, copy == null ? spec : addStoredColumns(spec, copy.getSpec()));
      }
      HIT_COUNT.add(1);
      SplitHint hint =
          new SplitHint.FilteredCopy(
              SplitHint.SortedCopy.ofEntry(
                  transport.getLocalAddress().toString(),
                  copy.getId(),
                  split.path(),
                  copy.getSizeBytes()));
      return new PlannedMorsel(
          new ScanMorsel(new Split.File(split.withHint(hint, split.rowCount())), 0, 1), null);
    }

    /** Keeps the columns of earlier scans, unless their name or type has changed. */
    private static EntrySpec addStoredColumns(EntrySpec spec, EntrySpec stored) {
      Set<TableColumn> columns = new HashSet<>(spec.columns());
      for (TableColumn column : stored.columns()) {
        if (spec.columns().stream()
            .noneMatch(other ->
                other.fieldId() == column.fieldId() || other.name().equals(column.name()))) {
          columns.add(column);
        }
      }
      return spec.withColumns(columns);
    }

    /**
     * Returns null unless the next morsel lacks its copy. The other conjuncts follow the encoder.
     */
    private @Nullable SourceOperator openStoringScan() {
      PlannedMorsel planned = peekMorsel(0, false);
      EntrySpec spec = planned == null ? null : planned.missingCopy();
      if (planned == null || spec == null) {
        return null;
      }
      next = null;
      List<TableColumn> sources = List.copyOf(spec.columns());
      int firstUnusedId =
          columnsBySource.values().stream().mapToInt(Column::id).max().orElseThrow() + 1;
      List<PlanNode.ScanColumn> columns = new ArrayList<>();
      for (TableColumn source : sources) {
        Column unused = new Column(firstUnusedId + columns.size(), source.name(), source.type());
        columns.add(new PlanNode.ScanColumn(columnsBySource.getOrDefault(source, unused), source));
      }
      PlanNode.TableScan copyScan =
          new PlanNode.TableScan(
              scan.scanId(),
              scan.source(),
              columns,
              filter,
              columns.stream().map(PlanNode.ScanColumn::column).toList(),
              false);
      Expression otherConjuncts =
          Expressions.combineConjuncts(
              Expressions.splitConjuncts(scan.filter()).stream()
                  .filter(conjunct -> !BucketFilter.isBucketFilter(conjunct))
                  .toList());
      return new Pipeline(
          new Pipeline(
              scanFactory.apply(copyScan, MorselSource.ofSplits(List.of(planned.morsel().split()))),
              new CopyRecorder(spec, sources, context)),
          new FilterProjectOperator(
              copyScan.outputs(),
              otherConjuncts,
              List.<Expression>copyOf(scan.outputs()),
              context.getEvaluationContext()));
    }
  }

  /** Passes on the rows of one copy, and stores them if they are complete and fit the memory. */
  private final class CopyRecorder extends TransformOperator {
    private final EntrySpec spec;
    private final OperatorContext context;
    private final MemoryReservation reservation;
    private final List<ByteSink> parts = new ArrayList<>();
    private @Nullable CopyEncoder encoder;

    CopyRecorder(EntrySpec spec, List<TableColumn> columns, OperatorContext context) {
      this.spec = spec;
      this.context = context;
      encoder = new CopyEncoder(columns);
      reservation = context.createReservation();
    }

    @Override
    protected RowBatch transformBatch(RowBatch batch) {
      releaseInput();
      CopyEncoder current = encoder;
      if (current != null) {
        try {
          current.appendBatch(batch);
          parts.addAll(current.takeOutput());
          if (!reservation.tryResize(
              current.getRetainedBytes() + parts.stream().mapToLong(ByteSink::getSize).sum())) {
            discardCopy();
          }
        } catch (QueryException _) {
          // A file of another writer can have a value that this one refuses.
          discardCopy();
        }
      }
      return batch;
    }

    private void discardCopy() {
      encoder = null;
      parts.clear();
    }

    @Override
    public void close() {
      try (reservation) {
        CopyEncoder current = encoder;
        if (current != null && isFinished()) {
          current.finishNextPart();
          parts.addAll(current.takeOutput());
          builds.storeEncodedEntry(
              new DerivedMessage.BuildEntry(
                  spec, spec.source().rowCount(), GAIN_RATIO, context.getEvaluationContext()),
              List.copyOf(parts));
        }
        discardCopy();
      }
    }
  }
}
