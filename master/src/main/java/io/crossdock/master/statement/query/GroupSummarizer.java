package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.BucketFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.scan.ScanInput;
import io.crossdock.plan.table.FileSplit;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.derived.GroupSummary;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.scheduler.derived.GroupSummaries;
import io.crossdock.scheduler.derived.GroupSummaries.PlanKind;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.cost.GroupAdvisor;
import io.crossdock.sql.optimizer.stage.FrequentGroupRewriter;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frequent groups of a table for one statement. The second statement that needs them runs
 * the jobs that summarize the table, and later ones scan only new files. Not thread-safe. See
 * journal/frequent-groups.md.
 */
public final class GroupSummarizer implements GroupAdvisor {
  /** Their states and the test for them about fit a core's cache. */
  private static final int MAX_GROUP_COUNT = 32_768;

  /** Without the stored bound, further groups only enlarge the shuffle. */
  private static final int MAX_GROUP_COUNT_WITHOUT_BOUND = 8192;

  /** A group with an 800,000th of the rows has 10 to 80 in the sample of a large table. */
  private static final long MIN_SAMPLE_ROW_COUNT = 8_000_000;

  private static final long MAX_SAMPLE_ROW_COUNT = 64_000_000;
  private static final int PREFERRED_SAMPLE_INTERVAL = 32;

  /** A smaller table gets this interval, as long as the sample has as many splits. */
  private static final int MIN_SAMPLE_INTERVAL = 8;

  private static final int MIN_SAMPLED_COUNT = 3;

  /** The bound of the other groups is the largest of this many buckets. */
  private static final int BOUND_BUCKET_COUNT = 1 << 19;

  /** With more new rows, the files change too fast, or the sample is outdated. */
  private static final double MAX_NEW_ROW_SHARE = 0.5;

  /** Each addition loosens the bound, so fewer new rows are scanned by each statement. */
  private static final double MIN_ADDED_ROW_SHARE = 0.02;

  /** New rows up to this share of the bound count as one group, without a scan. */
  private static final double MAX_UNSCANNED_BOUND_SHARE = 0.125;

  private final PlannedQuery query;
  private final IdAllocator ids;
  private final StatementScope scope;
  private final @Nullable PlanEvaluator evaluator;
  private final GroupSummaries summaries;

  /** A statement can be optimized several times. */
  private final Map<PlanKind, Optional<FrequentGroups>> results = new HashMap<>();

  /** {@code evaluator} is null for a plan that is only displayed, which changes no summary. */
  GroupSummarizer(PlannedQuery query, StatementScope scope, @Nullable PlanEvaluator evaluator) {
    this.query = query;
    ids = query.ids();
    this.scope = scope;
    this.evaluator = evaluator;
    summaries = scope.services().derivedCatalog().getGroupSummaries();
  }

  @Override
  public @Nullable FrequentGroups findGroups(
      ScanSource.IcebergTable table,
      List<TableColumn> keys,
      long rank,
      double minRowShare,
      boolean needsBound) {
    // The plan shows what the rows outside the statement's filters are like.
    if (query.hasHiddenRows()
        || query.hasHiddenScans()
        || !AnalyzedPlanPrinter.canReadScans(query.logical().root(), scope)) {
      return null;
    }
    PlanKind kind = new PlanKind(new GroupSummary.Key(table.name(), keys), needsBound);
    return results
        .computeIfAbsent(
            kind,
            _ ->
                summaries.hasCredit(kind)
                    ? Optional.ofNullable(
                        new TableGroups(table, kind.key())
                            .findGroups(rank, minRowShare, needsBound))
                    : Optional.empty())
        .orElse(null);
  }

  /** Reports whether the assumption of the statement's speculative plan has held. */
  void recordOutcome(boolean isSuccess) {
    results.keySet().forEach(kind -> summaries.recordOutcome(kind, isSuccess));
  }

  /** The groups of one table version. */
  private final class TableGroups {
    private final ScanSource.IcebergTable table;
    private final GroupSummary.Key key;
    private final List<PlanNode.ScanColumn> columns;
    private final ScanInput input;

    /** By the hash of each file, its splits. */
    private final ListMultimap<Long, Split> files = ArrayListMultimap.create();

    private boolean hasRepeatedFile;

    TableGroups(ScanSource.IcebergTable table, GroupSummary.Key key) {
      this.table = table;
      this.key = key;
      columns =
          key.columns().stream()
              .map(column ->
                  new PlanNode.ScanColumn(ids.createColumn(column.name(), column.type()), column))
              .toList();
      input = scope.getScanPlanner().planInput(createScan(table));
      long fileHash = 0;
      for (Split split : input.listSplits()) {
        FileSplit file = ((Split.File) split).file();
        if (file.startOffset() == 0) {
          fileHash =
              Hashing.farmHashFingerprint64()
                  .hashBytes(RecordCodec.encode(file.extendToFile(0)))
                  .asLong();
          // Another writer can add one file to a table twice.
          hasRepeatedFile |= files.containsKey(fileHash);
        }
        files.put(fileHash, split);
      }
    }

    private PlanNode.TableScan createScan(ScanSource source) {
      return PlanNode.TableScan.of(ids.createScanId(), source, columns);
    }

    private long[] listFileHashes() {
      return files.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    }

    private ScanInput selectNewFiles(GroupSummary summary) {
      return ScanInput.ofSplits(
          files.keySet().stream()
              .filter(hash -> Arrays.binarySearch(summary.fileHashes(), hash) < 0)
              .flatMap(hash -> files.get(hash).stream())
              .toList());
    }

    @Nullable FrequentGroups findGroups(long rank, double minRowShare, boolean needsBound) {
      GroupSummary summary = findSample();
      if (summary == null
          || summary.rowShares().length < rank
          || summary.rowShares()[(int) rank - 1] < minRowShare) {
        return null;
      }
      List<ScalarValue> buckets =
          Arrays.stream(requireNonNull(summary.buckets()))
              .limit(needsBound ? MAX_GROUP_COUNT : MAX_GROUP_COUNT_WITHOUT_BOUND)
              .sorted()
              .<ScalarValue>mapToObj(ScalarValue.LongValue::new)
              .toList();
      long bound = needsBound ? findBound(summary, buckets) : Long.MAX_VALUE;
      return new FrequentGroups(
          buckets, Doubles.asList(summary.rowShares()).subList(0, buckets.size()), bound);
    }

    /** Returns null unless an earlier statement has found most of the files. */
    private @Nullable GroupSummary findSample() {
      GroupSummary summary = summaries.findSummary(key);
      if (hasRepeatedFile) {
        return null;
      }
      if (summary == null
          || summary.addedRowCount() + selectNewFiles(summary).estimateRowCount()
              > MAX_NEW_ROW_SHARE * input.estimateRowCount()) {
        if (evaluator != null) {
          summaries.publishSummary(
              new GroupSummary(key, listFileHashes(), null, new double[0], Long.MAX_VALUE, 0));
        }
        return null;
      }
      return summary.buckets() != null
          ? summary
          : evaluator == null ? null : summaries.tryBuild(key, this::sampleGroups);
    }

    private GroupSummary sampleGroups() {
      long rowCount = input.estimateRowCount();
      long sampleRowCount =
          Math.clamp(
              rowCount / PREFERRED_SAMPLE_INTERVAL, MIN_SAMPLE_ROW_COUNT, MAX_SAMPLE_ROW_COUNT);
      int interval =
          (int)
              Math.max(
                  rowCount / sampleRowCount,
                  Math.min(MIN_SAMPLE_INTERVAL, input.countSplits() / MIN_SAMPLE_INTERVAL));
      PlanNode.TableScan scan = createScan(interval > 1 ? table.selectSample(interval) : table);
      PlanNode counts = countBuckets(scan, BucketFilter.BUCKET_COUNT);
      Column bucket = counts.getOutputColumns().getFirst();
      Column count = counts.getOutputColumns().getLast();
      Expression isRepeated =
          new Expression.Comparison(
              ComparisonOperator.GREATER_OR_EQUAL,
              count,
              Expression.Literal.ofLong(count.type(), MIN_SAMPLED_COUNT));
      // The total order gives all masters the same groups, so that they share the workers' copies.
      PlanNode.Sort sorted =
          new PlanNode.Sort(
              new PlanNode.Filter(counts, isRepeated),
              List.of(new SortKey(count, false, false), SortKey.ofAscending(bucket)));
      ScanInput sample = scope.getScanPlanner().planInput(scan);
      List<List<ScalarValue>> rows =
          runQuery(new PlanNode.Limit(sorted, 0, MAX_GROUP_COUNT), sample);
      double sampledRowCount = (double) sample.estimateRowCount();
      return new GroupSummary(
          key,
          listFileHashes(),
          rows.stream().mapToInt(row -> (int) readLong(row.getFirst())).toArray(),
          rows.stream()
              .mapToDouble(row -> (double) readLong(row.getLast()) / sampledRowCount)
              .toArray(),
          Long.MAX_VALUE,
          0);
    }

    /** Returns the most rows of a group outside {@code buckets}, or {@code Long.MAX_VALUE}. */
    private long findBound(GroupSummary summary, List<ScalarValue> buckets) {
      boolean hasBound = summary.maxOtherRowCount() < Long.MAX_VALUE;
      long coveredBound = hasBound ? summary.maxOtherRowCount() : 0;
      ScanInput uncovered = hasBound ? selectNewFiles(summary) : input;
      // The estimates of a file's splits add up to at least its rows.
      long rowCount = uncovered.estimateRowCount();
      if (rowCount <= MAX_UNSCANNED_BOUND_SHARE * coveredBound) {
        return coveredBound + rowCount;
      }
      if (evaluator == null) {
        return Long.MAX_VALUE;
      }
      if (rowCount < MIN_ADDED_ROW_SHARE * input.estimateRowCount()) {
        return coveredBound + countOtherRows(uncovered, buckets);
      }
      GroupSummary extended =
          summaries.tryBuild(
              key,
              () ->
                  new GroupSummary(
                      key,
                      listFileHashes(),
                      summary.buckets(),
                      summary.rowShares(),
                      coveredBound + countOtherRows(uncovered, buckets),
                      hasBound ? summary.addedRowCount() + rowCount : 0));
      return extended == null ? Long.MAX_VALUE : extended.maxOtherRowCount();
    }

    private long countOtherRows(ScanInput splits, List<ScalarValue> buckets) {
      PlanNode counts =
          countBuckets(
              new PlanNode.Filter(
                  createScan(table),
                  new Expression.Not(FrequentGroupRewriter.createFilter(columns, buckets))),
              BOUND_BUCKET_COUNT);
      AggregateCall maximum =
          AggregateCall.of(
              ids.createColumn("max", DataType.BIGINT),
              "max",
              List.of(counts.getOutputColumns().getLast()));
      ScalarValue count =
          runQuery(LogicalNodes.createAggregate(counts, List.of(), List.of(maximum)), splits)
              .getFirst()
              .getFirst();
      return count.isNull() ? 0 : readLong(count);
    }

    private PlanNode countBuckets(PlanNode rows, int bucketCount) {
      Column bucket = ids.createColumn("bucket", DataType.INTEGER);
      return LogicalNodes.createAggregate(
          new PlanNode.Project(
              rows,
              List.of(
                  new PlanNode.Assignment(
                      bucket, FrequentGroupRewriter.hashKeys(bucketCount, columns)))),
          List.of(bucket),
          List.of(
              AggregateCall.of(ids.createColumn("count", DataType.BIGINT), "count", List.of())));
    }
  }

  private List<List<ScalarValue>> runQuery(PlanNode root, ScanInput input) {
    List<List<ScalarValue>> rows = new ArrayList<>();
    requireNonNull(evaluator).evaluateOnSplits(root, input, ids, scope, rows::add);
    return rows;
  }

  private static long readLong(ScalarValue value) {
    return ((ScalarValue.LongValue) value).value();
  }
}
