package io.crossdock.sql.optimizer.cost;

import com.google.common.base.Suppliers;
import com.google.common.collect.Range;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinKey;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Aggregate;
import io.crossdock.plan.PlanNode.ExchangeRead;
import io.crossdock.plan.PlanNode.Expand;
import io.crossdock.plan.PlanNode.Filter;
import io.crossdock.plan.PlanNode.Join;
import io.crossdock.plan.PlanNode.Limit;
import io.crossdock.plan.PlanNode.Project;
import io.crossdock.plan.PlanNode.ScanColumn;
import io.crossdock.plan.PlanNode.Sort;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.PlanNode.TableWrite;
import io.crossdock.plan.PlanNode.TimeWindow;
import io.crossdock.plan.PlanNode.TopN;
import io.crossdock.plan.PlanNode.UnionAll;
import io.crossdock.plan.PlanNode.Unnest;
import io.crossdock.plan.PlanNode.Values;
import io.crossdock.plan.PlanNode.Window;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.TableStatistics;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import io.crossdock.vector.PhysicalType;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the output of plan nodes from table statistics, and caches the result for each node.
 */
public final class CardinalityEstimator {
  private static final double BOUNDED_TOPIC_ROW_COUNT = 1e7;
  private static final double UNBOUNDED_ROW_COUNT = 1e24;
  private static final double FILE_ROW_COUNT = 4e6;
  private static final double MAX_ASSUMED_VALUE_BYTES = 64;

  private final ScanPlanner scanPlanner;
  private final boolean isStream;
  private final IdentityHashMap<PlanNode, Estimate> estimates = new IdentityHashMap<>();
  private final Map<Column, ColumnEstimate> scanEstimates = new HashMap<>();
  private final Map<Column, ColumnEstimate> tableEstimates = new HashMap<>();
  private final Map<ScanSource, TableStatistics> statistics = new HashMap<>();
  private final Map<Column, Range<Long>> knownRanges = new HashMap<>();

  /** The mean widths of tables' variable-width columns, which can need a read. */
  private final Map<Column, DoubleSupplier> valueBytes = new HashMap<>();

  private final @Nullable FilterSampler sampler;
  private final SizeFeedback feedback;

  public CardinalityEstimator(ScanPlanner scanPlanner, boolean isStream) {
    this(scanPlanner, isStream, null, new SizeFeedback());
  }

  public CardinalityEstimator(
      ScanPlanner scanPlanner,
      boolean isStream,
      @Nullable FilterSampler sampler,
      SizeFeedback feedback) {
    this.sampler = sampler;
    this.feedback = feedback;
    this.scanPlanner = scanPlanner;
    this.isStream = isStream;
  }

  public double getRowCount(PlanNode node) {
    return getEstimate(node).rowCount();
  }

  public double getByteCount(PlanNode node) {
    return getRowCount(node) * measureRowBytes(node);
  }

  public CostModel.InputSize getSize(PlanNode node) {
    return new CostModel.InputSize(getRowCount(node), measureRowBytes(node));
  }

  @Nullable FilterSampler getSampler() {
    return sampler;
  }

  public SizeFeedback getFeedback() {
    return feedback;
  }

  /** Like {@link #getRowBytes}, with the widths of long values. Requires the node's estimate. */
  private double measureRowBytes(PlanNode node) {
    double byteCount = getRowBytes(node);
    for (Column column : node.getOutputColumns()) {
      DoubleSupplier width = valueBytes.get(column);
      if (width != null) {
        byteCount += Math.max(0, width.getAsDouble() - MAX_ASSUMED_VALUE_BYTES);
      }
    }
    return byteCount;
  }

  private double getCorrection(PlanNode node) {
    return feedback.hasObservations()
        ? feedback.getFactor(
            SubplanKey.of(node), node.getInputs().stream().map(SubplanKey::of).toList())
        : 1;
  }

  /** Records the estimate of a node from which it cannot be derived, such as an exchange read. */
  public void putEstimate(PlanNode node, Estimate estimate) {
    estimates.put(node, estimate);
  }

  /** Records bounds that hold for all rows that the scan of {@code column} returns. */
  public void putKnownRange(Column column, long minimum, long maximum) {
    knownRanges.put(column, Range.closed(minimum, maximum));
    estimates
        .keySet()
        .removeIf(node -> node instanceof TableScan scan && scan.outputs().contains(column));
  }

  public static double getRowBytes(PlanNode node) {
    return getRowBytes(node.getOutputColumns());
  }

  public static double getRowBytes(List<Column> columns) {
    double byteCount = 1;
    for (Column column : columns) {
      byteCount +=
          switch (column.type().getPhysicalType()) {
            case BOOLEAN -> 1;
            case INT -> 4;
            case LONG, DOUBLE -> 8;
            case INT128 -> 16;
            case BYTES -> 28;
            case ARRAY, ROW -> MAX_ASSUMED_VALUE_BYTES;
          };
    }
    return byteCount;
  }

  /** Returns the row count of a scan's source, before its filter. */
  public double getSourceRowCount(ScanSource source) {
    return switch (source) {
      case ScanSource.Series series -> (double) series.count();
      case ScanSource.Kafka _ -> isStream ? UNBOUNDED_ROW_COUNT : BOUNDED_TOPIC_ROW_COUNT;
      default -> (double) getStatistics(source).rowCount();
    };
  }

  /** Returns null unless {@code column} is read by a scan that has been estimated. */
  public @Nullable ColumnEstimate findScanEstimate(Column column) {
    return scanEstimates.get(column);
  }

  /** Like {@link #findScanEstimate}, for the whole source: no filter or known range narrows it. */
  public @Nullable ColumnEstimate findTableEstimate(Column column) {
    return tableEstimates.get(column);
  }

  /** Returns the rows of all sources below {@code node}, before any filter. */
  public double countScannedRows(PlanNode node) {
    return node.findNodes(TableScan.class).stream()
        .mapToDouble(scan -> getSourceRowCount(scan.source()))
        .sum();
  }

  /** See {@link ScanPlanner#readsManyFiles}. */
  public boolean readsManyFiles(PlanNode node) {
    return node.findNodes(TableScan.class).stream().anyMatch(scanPlanner::readsManyFiles);
  }

  /**
   * Predicts whether each worker computes {@code node} itself, if it is the build side of a
   * broadcast join.
   */
  public boolean isScannedLocally(PlanNode node, CostModel costModel) {
    return costModel.prefersLocalScan(countScannedRows(node), getSize(node))
        && node.findNodes(PlanNode.ExchangeRead.class).isEmpty();
  }

  public Estimate getEstimate(PlanNode node) {
    PlanningGuard.checkLimits();
    Estimate estimate = estimates.get(node);
    if (estimate == null) {
      estimate = computeEstimate(node);
      if (feedback.hasObservations() && !(node instanceof TableScan)) {
        estimate = estimate.withRowCount(estimate.rowCount() * getCorrection(node));
      }
      estimates.put(node, estimate);
    }
    return estimate;
  }

  private Estimate computeEstimate(PlanNode node) {
    return switch (node) {
      case TableScan scan -> {
        Estimate estimate = estimateScan(scan);
        scanEstimates.putAll(estimate.columns());
        yield estimate;
      }
      case Values values -> new Estimate(values.rows().size(), Map.of());
      case ExchangeRead read ->
          throw new IllegalArgumentException("stage " + read.stageId() + " has no estimate");
      case Filter(Window window, Expression predicate) when removesDuplicates(window, predicate) ->
          getEstimate(window)
              .withRowCount(getEstimate(window).getGroupCount(window.partitionKeys()));
      case Filter filter ->
          FilterEstimator.applyConjuncts(
              getEstimate(filter.input()), Expressions.splitConjuncts(filter.predicate()));
      case Project project -> {
        Estimate input = getEstimate(project.input());
        Map<Column, ColumnEstimate> columns = new HashMap<>();
        project
            .assignments()
            .forEach(assignment ->
                columns.put(assignment.column(), input.getColumn(assignment.expression())));
        yield new Estimate(input.rowCount(), columns);
      }
      case Aggregate aggregate ->
          getEstimate(aggregate.input())
              .withRowCount(getEstimate(aggregate.input()).getGroupCount(aggregate.groupKeys()));
      case Expand expand ->
          concatenateBranches(
              expand.outputs(),
              Collections.nCopies(expand.projections().size(), expand.input()),
              expand.projections());
      case UnionAll union ->
          concatenateBranches(
              union.outputs(),
              union.inputs(),
              union.inputs().stream().map(PlanNode::getOutputColumns).toList());
      case Join join -> estimateJoin(join);
      case TopN topN -> limitRows(topN.input(), topN.count());
      case Limit limit -> limitRows(limit.input(), limit.count());
      case Unnest unnest ->
          getEstimate(unnest.input()).withRowCount(4 * getRowCount(unnest.input()));
      case TimeWindow window ->
          getEstimate(window.input())
              .withRowCount(
                  getRowCount(window.input())
                      * (double) window.sizeMicros()
                      / (double) window.slideMicros());
      case Sort _, Window _, PlanNode.Materialize _, PlanNode.Barrier _, TableWrite _ ->
          getEstimate(node.getInputs().getFirst());
    };
  }

  /** A filter on the row number within unordered partitions usually keeps one row of each. */
  private static boolean removesDuplicates(Window window, Expression predicate) {
    return window.sortKeys().isEmpty()
        && !window.partitionKeys().isEmpty()
        && window.calls().stream()
            .anyMatch(call ->
                call.name().equals("row_number")
                    && Plans.readsOnly(predicate, List.of(call.output())));
  }

  private TableStatistics getStatistics(ScanSource source) {
    return statistics.computeIfAbsent(source, scanPlanner::getStatistics);
  }

  private Estimate limitRows(PlanNode input, long count) {
    return getEstimate(input).withRowCount(Math.min(getRowCount(input), (double) count));
  }

  private Estimate estimateScan(TableScan scan) {
    double rowCount = Math.max(1, getSourceRowCount(scan.source()));
    boolean hasStatistics =
        scan.source() instanceof ScanSource.IcebergTable
            || scan.source() instanceof ScanSource.ParquetFiles;
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (ScanColumn column : scan.columns()) {
      if (column.source().equals(TableColumn.FILE_PATH)
          || column.source().equals(TableColumn.FILE_VERSION)) {
        columns.put(
            column.column(),
            ColumnEstimate.ofDomain(Math.ceil(rowCount / FILE_ROW_COUNT), rowCount));
        continue;
      }
      DataType type = column.column().type();
      if (!isStream && (type.isNested() || type.getPhysicalType() == PhysicalType.BYTES)) {
        valueBytes.computeIfAbsent(
            column.column(),
            _ ->
                Suppliers.memoize(
                        () -> scanPlanner.estimateValueBytes(scan.source(), column.source()))
                    ::get);
      }
      TableStatistics.ColumnStatistics known =
          hasStatistics && !column.source().isMetadata()
              ? getStatistics(scan.source()).columns().get(column.source().name())
              : null;
      // A stream's keys are taken to be few, so that no join or filter makes it look smaller than a
      // table.
      columns.put(
          column.column(),
          known != null
              ? convertStatistics(known, column.column().type(), rowCount)
              : ColumnEstimate.ofDomain(
                  scan.source() instanceof ScanSource.Kafka ? 1000 : rowCount, rowCount));
    }
    tableEstimates.putAll(columns);
    Estimate table = new Estimate(rowCount, columns);
    Estimate assumed =
        FilterEstimator.applyConjuncts(table, Expressions.splitConjuncts(scan.filter()));
    double filteredCount =
        sampler == null
            ? assumed.rowCount()
            : sampler.correctRowCount(scan, table, assumed.rowCount());
    Estimate filtered =
        assumed.withRowCount(Math.min(rowCount, filteredCount * getCorrection(scan)));
    ColumnEstimate.Origin origin = new ColumnEstimate.Origin(scan.scanId(), filtered.rowCount());
    filtered
        .columns()
        .replaceAll((column, estimate) -> narrowDomain(column, estimate).withOrigin(origin));
    return filtered;
  }

  private ColumnEstimate narrowDomain(Column column, ColumnEstimate estimate) {

    Range<Long> range = knownRanges.get(column);
    return range != null && estimate.maximum() > estimate.minimum()
        ? estimate.narrowRange(
            range.lowerEndpoint().doubleValue(), range.upperEndpoint().doubleValue())
        : estimate;
  }

  private static ColumnEstimate convertStatistics(
      TableStatistics.ColumnStatistics known, DataType type, double rowCount) {
    double minimum = ColumnEstimate.toNumber(known.minimum());
    double maximum = ColumnEstimate.toNumber(known.maximum());
    boolean isDiscrete = !type.isFloatingPoint() && !Double.isNaN(maximum - minimum);
    double upperBound = isDiscrete ? Math.min(rowCount, maximum - minimum + 1) : rowCount;
    double fallback = isDiscrete ? upperBound : Math.sqrt(rowCount);
    double domainSize =
        Math.min(upperBound, known.distinctCount() > 0 ? (double) known.distinctCount() : fallback);
    return new ColumnEstimate(
        Math.max(1, domainSize),
        rowCount,
        Math.clamp((double) known.nullCount() / rowCount, 0, 1),
        minimum,
        maximum,
        null);
  }

  private Estimate concatenateBranches(
      List<Column> outputs,
      List<PlanNode> inputs,
      List<? extends List<? extends Expression>> values) {
    double rowCount = inputs.stream().mapToDouble(this::getRowCount).sum();
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    for (int column = 0; column < outputs.size(); column++) {
      double domainSize = inputs.size();
      for (int branch = 0; branch < inputs.size(); branch++) {
        domainSize =
            Math.max(
                domainSize,
                getEstimate(inputs.get(branch))
                    .getColumn(values.get(branch).get(column))
                    .domainSize());
      }
      columns.put(outputs.get(column), ColumnEstimate.ofDomain(domainSize, rowCount));
    }
    return new Estimate(rowCount, columns);
  }

  /** After an inner join, a foreign key is also a column of the smaller table. */
  private static void shareOrigin(
      JoinKey key, Estimate left, Estimate right, Map<Column, ColumnEstimate> columns) {
    ColumnEstimate leftColumn = left.getColumn(key.left());
    ColumnEstimate rightColumn = right.getColumn(key.right());
    ColumnEstimate.Origin origin =
        leftColumn.sourceRowCount() < rightColumn.sourceRowCount()
            ? leftColumn.origin()
            : rightColumn.origin();
    columns.put(key.left(), leftColumn.withOrigin(origin));
    columns.put(key.right(), rightColumn.withOrigin(origin));
  }

  private Estimate estimateJoin(Join join) {
    Estimate left = getEstimate(join.left());
    Estimate right = getEstimate(join.right());
    Map<Column, ColumnEstimate> columns = new HashMap<>();
    join.left().getOutputColumns().forEach(column -> columns.put(column, left.getColumn(column)));
    join.right().getOutputColumns().forEach(column -> columns.put(column, right.getColumn(column)));
    if (join.type() == JoinType.INNER) {
      join.keys().forEach(key -> shareOrigin(key, left, right, columns));
    }
    JoinSelectivity selectivity = new JoinSelectivity(left.rowCount(), right.rowCount());
    join.keys()
        .forEach(key ->
            selectivity.addEquality(left.getColumn(key.left()), right.getColumn(key.right())));
    double matchCount =
        FilterEstimator.applyConjuncts(
                new Estimate(selectivity.getMatchCount(), columns),
                Expressions.splitConjuncts(join.filter()))
            .rowCount();
    // Matches that come from duplicate keys do not add rows to a semi join.
    double leftMatchCount =
        matchCount
            * right.getGroupCount(join.keys().stream().map(JoinKey::right).toList())
            / right.rowCount();
    double rightMatchCount =
        matchCount
            * left.getGroupCount(join.keys().stream().map(JoinKey::left).toList())
            / left.rowCount();
    double rowCount =
        switch (join.type()) {
          case INNER -> matchCount;
          case LEFT -> Math.max(matchCount, left.rowCount());
          case RIGHT -> Math.max(matchCount, right.rowCount());
          case FULL -> Math.max(matchCount, Math.max(left.rowCount(), right.rowCount()));
          case SEMI -> Math.min(leftMatchCount, left.rowCount());
          case RIGHT_SEMI -> Math.min(rightMatchCount, right.rowCount());
          case ANTI -> Math.max(left.rowCount() - leftMatchCount, left.rowCount() / 4);
          case RIGHT_ANTI -> Math.max(right.rowCount() - rightMatchCount, right.rowCount() / 4);
          case MARK -> left.rowCount();
        };
    return new Estimate(rowCount, columns);
  }
}
