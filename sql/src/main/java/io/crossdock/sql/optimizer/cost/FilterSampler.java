package io.crossdock.sql.optimizer.cost;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.crossdock.execution.expression.Evaluator;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode.TableScan;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.ColumnVector;
import io.crossdock.vector.PhysicalType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the scan filters that keep far more rows than uniform, independent columns would, by
 * evaluating them on a sample. It never lowers an estimate: a sample of blocks can miss the rows of
 * a clustered value. See journal/wrong-estimates.md.
 */
public final class FilterSampler {
  /** Any plan is cheap for a smaller table. */
  private static final double MIN_ROW_COUNT = 500_000;

  /** A higher estimate cannot be wrong enough to repay the reads of a sample. */
  private static final double MAX_SAMPLED_SELECTIVITY = 0.1;

  /** Smaller differences are within the error of the sample. */
  private static final double MIN_CORRECTION_FACTOR = 2;

  private static final int MIN_MATCH_COUNT = 4;

  /** The conjuncts that read the same columns, and the rows of each block that pass them. */
  private record Group(
      double assumedSelectivity, List<BitSet> matches, double sampledSelectivity) {}

  private final ScanPlanner scanPlanner;
  private final EvaluationContext context;
  private final Map<Expression, Double> selectivities = new HashMap<>();

  public FilterSampler(ScanPlanner scanPlanner, EvaluationContext context) {
    this.scanPlanner = scanPlanner;
    this.context = context;
  }

  /**
   * Returns the corrected value of {@code assumedRowCount}, the estimate for {@code scan}. {@code
   * table} is the estimate before the filter.
   */
  double correctRowCount(TableScan scan, Estimate table, double assumedRowCount) {
    if (scan.filter() == null
        || table.rowCount() < MIN_ROW_COUNT
        || assumedRowCount > MAX_SAMPLED_SELECTIVITY * table.rowCount()
        || Expressions.splitConjuncts(scan.filter()).stream()
            .anyMatch(conjunct -> isKeyLookup(conjunct, table))) {
      return assumedRowCount;
    }
    double rowCount =
        table.rowCount()
            * selectivities.computeIfAbsent(scan.filter(), _ -> measureSelectivity(scan, table));
    return rowCount > MIN_CORRECTION_FACTOR * assumedRowCount ? rowCount : assumedRowCount;
  }

  /**
   * Returns the shares of the rows of the sample by their {@code bucketFunction} of {@code keys},
   * for the buckets with at least {@code minShare}. As for filters, a bucket's best block does not
   * count.
   */
  SortedMap<Integer, Double> findFrequentBuckets(
      TableScan scan, List<Column> keys, Expression bucketFunction, double minShare) {
    List<RowBatch> blocks = getSample(scan, keys);
    Evaluator evaluator = new ExpressionCompiler(keys, context).compile(bucketFunction);
    Map<Integer, IntSummaryStatistics> counts = new HashMap<>();
    for (RowBatch block : blocks) {
      ColumnVector buckets = evaluator.evaluate(block);
      Multiset<Integer> blockCounts = HashMultiset.create();
      IntStream.range(0, block.rowCount()).forEach(row -> blockCounts.add(buckets.getInt(row)));
      blockCounts.forEachEntry((bucket, count) ->
          counts.computeIfAbsent(bucket, _ -> new IntSummaryStatistics()).accept(count));
    }
    double sampledRowCount = blocks.stream().mapToInt(RowBatch::rowCount).sum();
    SortedMap<Integer, Double> shares = new TreeMap<>();
    counts.forEach((bucket, count) -> {
      long matchCount = count.getSum() - count.getMax();
      if (matchCount >= Math.max(MIN_MATCH_COUNT, minShare * sampledRowCount)) {
        shares.put(bucket, matchCount / sampledRowCount);
      }
    });
    return shares;
  }

  /** No value of a nearly unique column can be frequent. */
  private static boolean isKeyLookup(Expression conjunct, Estimate table) {
    return conjunct
            instanceof
            Expression.Comparison(ComparisonOperator operator, Column column, Expression.Literal _)
        && operator == ComparisonOperator.EQUAL
        && table.getColumn(column).domainSize() > 0.85 * table.rowCount();
  }

  /**
   * Intersects the groups for as long as the sample has enough rows left, which measures their
   * correlation. The other groups count as independent.
   */
  private double measureSelectivity(TableScan scan, Estimate table) {
    Map<Set<Column>, List<Expression>> conjunctsByColumns = new LinkedHashMap<>();
    for (Expression conjunct : Expressions.splitConjuncts(scan.filter())) {
      conjunctsByColumns
          .computeIfAbsent(Expressions.findColumns(conjunct), _ -> new ArrayList<>())
          .add(conjunct);
    }
    // One request for all columns reads them concurrently.
    List<Column> columns = List.copyOf(Expressions.findColumns(scan.filter()));
    List<RowBatch> blocks = getSample(scan, columns);
    int sampledRowCount = blocks.stream().mapToInt(RowBatch::rowCount).sum();
    List<Group> groups = new ArrayList<>();
    for (List<Expression> conjuncts : conjunctsByColumns.values()) {
      Expression predicate = requireNonNull(Expressions.combineConjuncts(conjuncts));
      List<BitSet> matches =
          canEvaluate(predicate) ? findMatches(predicate, columns, blocks) : List.of();
      groups.add(
          new Group(
              FilterEstimator.getSelectivity(table, predicate),
              matches,
              computeFraction(matches, sampledRowCount)));
    }
    groups.sort(Comparator.comparingDouble(Group::sampledSelectivity).reversed());
    List<BitSet> joint = List.of();
    double jointSelectivity = 1;
    double otherSelectivity = 1;
    for (Group group : groups) {
      List<BitSet> candidate =
          joint.isEmpty()
              ? group.matches
              : Streams.zip(joint.stream(), group.matches.stream(), FilterSampler::intersectRows)
                  .toList();
      double fraction = computeFraction(candidate, sampledRowCount);
      if (fraction > 0) {
        joint = candidate;
        jointSelectivity = fraction;
      } else {
        otherSelectivity *= Math.max(group.assumedSelectivity, group.sampledSelectivity);
      }
    }
    return jointSelectivity * otherSelectivity;
  }

  /** A call that can fail and returns a text or an array, such as repeat(), can fill the heap. */
  private static boolean canEvaluate(Expression expression) {
    return !Expressions.containsMatch(
        expression,
        part ->
            part instanceof Expression.Call call
                && (call.type().isNested() || call.type().getPhysicalType() == PhysicalType.BYTES)
                && FunctionRegistry.canFail(call));
  }

  private List<RowBatch> getSample(TableScan scan, List<Column> columns) {
    Map<Column, TableColumn> sources = new HashMap<>();
    scan.columns().forEach(column -> sources.put(column.column(), column.source()));
    List<TableColumn> sampled =
        columns.stream().map(column -> requireNonNull(sources.get(column))).toList();
    return sampled.isEmpty() || sampled.stream().anyMatch(TableColumn::isMetadata)
        ? List.of()
        : scanPlanner.getSample(scan.source(), sampled);
  }

  private List<BitSet> findMatches(
      Expression predicate, List<Column> columns, List<RowBatch> blocks) {
    if (blocks.isEmpty()) {
      return List.of();
    }
    try {
      var filter = new ExpressionCompiler(columns, context).compileFilter(predicate);
      int[] selection = new int[RowBatch.MAX_ROW_COUNT];
      List<BitSet> matches = new ArrayList<>();
      for (RowBatch block : blocks) {
        BitSet rows = new BitSet();
        Arrays.stream(selection, 0, filter.selectRows(block, selection)).forEach(rows::set);
        matches.add(rows);
      }
      return matches;
    } catch (QueryException _) {
      // The row can be deleted, or another conjunct can exclude it.
      return List.of();
    }
  }

  private static BitSet intersectRows(BitSet first, BitSet second) {
    BitSet rows = (BitSet) first.clone();
    rows.and(second);
    return rows;
  }

  /**
   * Returns 0 if the matches are too few to tell. The best block does not count, because a rare
   * clustered value can fill one.
   */
  private static double computeFraction(List<BitSet> matches, int sampledRowCount) {
    IntSummaryStatistics counts =
        matches.stream().mapToInt(BitSet::cardinality).summaryStatistics();
    long matchCount = matches.isEmpty() ? 0 : counts.getSum() - counts.getMax();
    return matchCount < MIN_MATCH_COUNT ? 0 : (double) matchCount / sampledRowCount;
  }
}
