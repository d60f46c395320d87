package io.crossdock.scheduler.derived;

import io.crossdock.parquet.pruning.StatisticsFilter;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.Split;
import io.crossdock.plan.Stage;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.SplitHint;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.EntrySpec;
import io.crossdock.scheduler.derived.EntryInventory.HeldEntry;
import io.crossdock.scheduler.stage.JobPlan;
import io.crossdock.sql.optimizer.settings.Rewrite;
import io.crossdock.storage.FeatureFlag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/**
 * Applies derived data to the scans of one statement, and records their demand. Not thread-safe.
 */
public final class DerivedScans {
  /** Below these sizes, statistics and Bloom filters leave less work than a round trip costs. */
  private static final long MIN_FILTERED_ROW_COUNT = 8_000_000;

  private static final int MIN_FILTERED_FILE_COUNT = 3;
  private static final int MAX_FILTER_VALUE_COUNT = 32;

  /** The rows of a more frequent value are in too many pages, so they need another order. */
  private static final double MAX_INDEXED_ROWS_PER_VALUE = 64;

  private static final double MAX_COPY_SELECTIVITY = 1.0 / 16;

  /** The time of a filtered scan, divided by that of a build; see journal/derived-data.md. */
  private static final double INDEX_GAIN_RATIO = 1.0 / 16;

  private static final double FILTER_COPY_GAIN_RATIO = 1.0 / 64;

  private final EntryRequests requests;
  private final boolean usesCopies;
  private final boolean usesIndexes;

  public DerivedScans(
      DerivedCatalog catalog,
      EvaluationContext context,
      Set<Rewrite> disabledRewrites,
      int sizeFactor) {
    requests = new EntryRequests(catalog, context, sizeFactor);
    usesCopies =
        FeatureFlag.SORTED_COPIES.isEnabled() && !disabledRewrites.contains(Rewrite.SORTED_COPIES);
    usesIndexes =
        FeatureFlag.KEY_INDEXES.isEnabled() && !disabledRewrites.contains(Rewrite.KEY_INDEXES);
  }

  private List<HeldEntry> findEntries(
      List<FileSplit> files, Function<FileSplit, EntrySpec> specFactory) {
    return files.stream()
        .map(specFactory)
        .map(requests::findEntry)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns {@code job} with hints in its splits, and without those that an index excludes. A write
   * is unchanged, because its splits are stored. Blocks.
   */
  public JobPlan applyEntries(JobPlan job, ScanPlanner scanPlanner) {
    if (job.plan().getRootStage().root() instanceof PlanNode.TableWrite) {
      return job;
    }
    Map<Integer, ScanInput> inputsByScanId = new HashMap<>(job.inputsByScanId());
    for (Stage stage : job.plan().stages()) {

      for (PlanNode.TableScan scan : stage.getScans()) {
        ScanInput input = job.getInput(scan.scanId());
        if (stage.ranges() == null
            && scan.readsOnlyStoredColumns()
            && input.estimateRowCount() >= MIN_FILTERED_ROW_COUNT / job.sizeFactor()) {
          // A result without ORDER BY and a written table keep the order of their source.
          inputsByScanId.put(
              scan.scanId(),
              applyFilter(
                  stage, scan, input, scanPlanner, stage.id() != job.plan().getRootStage().id()));
        }
      }
    }
    return new JobPlan(
        job.plan(),
        inputsByScanId,
        job.keyBoundsByScanId(),
        job.sizeFactor(),
        job.encodedPlanBytes());
  }

  /** Such a scan ends after a few splits if its filter's value is frequent. */
  private static boolean canEndEarly(Stage stage, PlanNode.TableScan scan) {
    return stage.root().findNodes(PlanNode.Limit.class).stream()
        .anyMatch(limit ->
            limit.findNodes(PlanNode.TableScan.class).contains(scan)
                && limit.findNodes(PlanNode.Aggregate.class).isEmpty());
  }

  private ScanInput applyFilter(
      Stage stage,
      PlanNode.TableScan scan,
      ScanInput input,
      ScanPlanner scanPlanner,
      boolean allowsReordering) {
    List<StatisticsFilter.EqualityConstraint> filters =
        Expressions.splitConjuncts(scan.filter()).stream()
            .map(StatisticsFilter::findEqualityConstraint)
            .filter(Objects::nonNull)
            .filter(filter ->
                filter.values().size() <= MAX_FILTER_VALUE_COUNT
                    && filter.column().hasExactEquality()
                    && !filter.column().type().isNested())
            .toList();
    if (filters.isEmpty()) {
      return input;
    }
    TableStatistics statistics = scanPlanner.getStatistics(scan.source());
    ToDoubleFunction<StatisticsFilter.EqualityConstraint> estimator =
        filter -> {
          TableStatistics.ColumnStatistics column =
              statistics.columns().get(EntryRequests.getSourceColumn(scan, filter.column()).name());
          return (double) filter.values().size()
              / (column == null ? 1 : Math.max(1, column.distinctCount()));
        };
    StatisticsFilter.EqualityConstraint filter =
        Collections.min(filters, Comparator.comparingDouble(estimator));
    double selectivity = estimator.applyAsDouble(filter);
    boolean isLookup =
        selectivity * statistics.rowCount() <= MAX_INDEXED_ROWS_PER_VALUE * filter.values().size();
    if (isLookup
        ? !usesIndexes
        : selectivity > MAX_COPY_SELECTIVITY
            || !allowsReordering
            || !usesCopies
            || scan.isReplicated()) {
      return input;
    }
    List<Split> splits = input.listSplits();
    List<FileSplit> files = EntryRequests.listFiles(splits);
    if (files.size() < MIN_FILTERED_FILE_COUNT) {
      return input;
    }
    if (isLookup) {
      TableColumn key = EntryRequests.getSourceColumn(scan, filter.column());
      Function<FileSplit, EntrySpec> specFactory = file -> EntrySpec.ofIndex(file, key);
      List<HeldEntry> indexes = findEntries(files, specFactory);
      if (indexes.size() < files.size()) {
        requests.recordScan(files, specFactory, INDEX_GAIN_RATIO);
      }
      return indexes.isEmpty()
          ? input
          : ScanInput.ofSplits(IndexSearch.selectSplits(splits, indexes, filter));
    }
    Function<FileSplit, EntrySpec> specFactory =
        EntryRequests.describeCopies(scan, filter.column());
    if (!canEndEarly(stage, scan)) {
      requests.recordScan(files, specFactory, FILTER_COPY_GAIN_RATIO);
    }
    List<Split> substituted = substituteCopies(splits, specFactory);
    return substituted.equals(splits) ? input : ScanInput.ofSplits(substituted);
  }

  /** Replaces the splits of each file that has a copy by one. */
  private List<Split> substituteCopies(
      List<Split> splits, Function<FileSplit, EntrySpec> specFactory) {
    Map<String, Split> copiesByPath = new HashMap<>();
    for (FileSplit file : EntryRequests.listFiles(splits)) {
      HeldEntry held = requests.findEntry(specFactory.apply(file));
      if (held != null) {
        copiesByPath.put(
            file.path(),
            new Split.File(
                file.withHint(
                    SplitHint.SortedCopy.ofEntry(
                        held.holder().getRemoteAddress().toString(),
                        held.entry().id(),
                        file.path(),
                        held.entry().sizeBytes()),
                    (long) Math.ceil(MAX_COPY_SELECTIVITY * file.rowCount()))));
      }
    }
    List<Split> result = new ArrayList<>();
    for (Split split : splits) {
      FileSplit file = ((Split.File) split).file();
      if (file.startOffset() == 0 || !copiesByPath.containsKey(file.path())) {
        result.add(copiesByPath.getOrDefault(file.path(), split));
      }
    }
    return result;
  }
}
