package io.crossdock.worker;

import static java.util.Objects.requireNonNull;

import io.crossdock.exchange.SegmentId;
import io.crossdock.exchange.SegmentLostException;
import io.crossdock.execution.join.CachedJoinBuild;
import io.crossdock.execution.operator.JoinInputCache;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.Pipeline;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.execution.shuffle.EncodedRows;
import io.crossdock.execution.shuffle.RowRecorder;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.protocol.CachedExchange;
import io.crossdock.protocol.CachedPartitions;
import io.crossdock.protocol.MasterMessage.StartStage;
import io.crossdock.protocol.PartitionCacheKey;
import io.crossdock.storage.Counter;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.worker.context.WorkerContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects the inputs of one attempt to the worker's {@link JoinInputCache}. */
final class CachedInputs {
  private static final Counter HIT_COUNT = Counter.forName("partition_cache_hit_count");
  private static final Counter MISS_COUNT = Counter.forName("partition_cache_miss_count");

  private record PartitionId(PartitionCacheKey tableKey, int partition)
      implements JoinInputCache.Key<EncodedRows> {
    @Override
    public JoinInputCache.Kind getKind() {
      return JoinInputCache.Kind.PARTITION;
    }

    @Override
    public Class<EncodedRows> getValueType() {
      return EncodedRows.class;
    }
  }

  /**
   * The hash table of a sorted partition is built again, because its rows are then gathered in
   * order.
   */
  private record PartitionRows(PartitionId id, boolean isSorted) {}

  private record FileRows(List<Split> splits, List<TableColumn> columns) {}

  /**
   * A filter and a projection of {@code inputKey}, in which the id of a column is its index in that
   * input.
   */
  private record SelectedRows(
      Object inputKey, List<Expression> conjuncts, List<Expression> outputs) {}

  private final WorkerContext worker;
  private final JoinInputCache cache;
  private final StartStage stage;
  private final int partition;
  private final OperatorContext context;

  CachedInputs(WorkerContext worker, StartStage stage, int partition, OperatorContext context) {
    this.worker = worker;
    cache = worker.joinInputCache();
    this.stage = stage;
    this.partition = partition;
    this.context = context;
  }

  static List<CachedPartitions> listPartitions(JoinInputCache cache) {
    Map<PartitionCacheKey, Map<Integer, Long>> rowCounts = new HashMap<>();
    cache
        .listValues(PartitionId.class)
        .forEach((id, rows) ->
            rowCounts
                .computeIfAbsent(id.tableKey(), _ -> new HashMap<>())
                .put(id.partition(), rows.rowCount()));
    return rowCounts.entrySet().stream()
        .map(entry -> new CachedPartitions(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Returns the attempt's partition of the files of {@code exchange}. If it is not cached, it is
   * read from {@code shuffleReader} and stored.
   *
   * @throws SegmentLostException if the partition is neither cached nor shuffled
   */
  SourceOperator openPartition(
      CachedExchange exchange, PlanNode.ExchangeRead read, Supplier<SourceOperator> shuffleReader) {
    PartitionId id = new PartitionId(exchange.key(), partition);
    JoinInputCache.Lease<EncodedRows> lease = cache.acquireValue(id);
    (lease == null ? MISS_COUNT : HIT_COUNT).add(1);
    if (lease != null) {
      return EncodedRows.openRows(lease, read.getOutputTypes());
    }
    if (!exchange.shuffledPartitions().contains(partition)) {
      throw new SegmentLostException(
          new SegmentId(stage.jobId(), CachedExchange.MISSING_SEGMENT_NAME),
          "partition %d of an input of stage %d is not cached on this worker"
              .formatted(partition, stage.stage().id()));
    }
    List<SortKey> sortKeys =
        exchange.sortColumnIndexes().stream()
            .map(read.outputs()::get)
            .map(SortKey::ofAscending)
            .toList();
    return new Pipeline(
        shuffleReader.get(),
        new RowRecorder(
            read.getOutputTypes(),
            false,
            context,
            rows -> {
              cache.putValue(id, rows, rows.sizeBytes());
              if (!sortKeys.isEmpty()) {
                PartitionSortTask.scheduleSort(
                    worker, id, read.outputs(), sortKeys, context.getEvaluationContext());
              }
            }));
  }

  /** A job with a limit on operator memory builds its own tables, to which the limit applies. */
  @Nullable CachedJoinBuild findBuild(PlanNode.Join join) {
    Object inputKey =
        context.getEvaluationContext().operatorMemoryBytes() > 0
                || join.keys().isEmpty()
                || !FeatureFlag.HASH_TABLE_CACHE.isEnabled()
            ? null
            : findInputKey(join.right());
    return inputKey == null ? null : new CachedJoinBuild(cache, join, inputKey);
  }

  /**
   * Returns a key that determines the rows of {@code node}, or null unless they are rows of a
   * table's files.
   */
  private @Nullable Object findInputKey(PlanNode node) {
    return switch (node) {
      case PlanNode.TableScan scan
          when scan.isReplicated() && scan.source() instanceof ScanSource.IcebergTable ->
          selectRows(
              new FileRows(
                  stage.replicatedSplits().getOrDefault(scan.scanId(), List.of()),
                  scan.columns().stream().map(PlanNode.ScanColumn::source).toList()),
              scan.columns().stream().map(PlanNode.ScanColumn::column).toList(),
              scan.filter(),
              scan.outputs());
      case PlanNode.Project(PlanNode input, List<PlanNode.Assignment> assignments) ->
          selectRows(
              findInputKey(input),
              input.getOutputColumns(),
              null,
              assignments.stream().map(PlanNode.Assignment::expression).toList());
      case PlanNode.ExchangeRead read -> findWholePartition(read);
      default -> null;
    };
  }

  /**
   * Returns null unless the cache has all rows of {@code read}. The lookup keeps them cached while
   * only their hash table is read.
   */
  private @Nullable PartitionRows findWholePartition(PlanNode.ExchangeRead read) {
    CachedExchange exchange = stage.cachedExchanges().get(read.stageId());
    if (exchange == null
        || requireNonNull(stage.inputs().get(read.stageId())).commits().stream()
            .anyMatch(commit ->
                commit.taskIndex() >= exchange.fillTaskCount() && commit.output() != null)) {
      return null;
    }
    PartitionId id = new PartitionId(exchange.key(), partition);
    try (JoinInputCache.Lease<EncodedRows> lease = cache.acquireValue(id)) {
      return lease == null ? null : new PartitionRows(id, lease.value().isSorted());
    }
  }

  /**
   * Returns null if an expression has a function or a cast, whose result can depend on the session
   * or the time.
   */
  private static @Nullable SelectedRows selectRows(
      @Nullable Object inputKey,
      List<Column> inputColumns,
      @Nullable Expression filter,
      List<? extends Expression> outputs) {
    List<Expression> conjuncts = Expressions.splitConjuncts(filter);
    if (inputKey == null
        || Stream.concat(conjuncts.stream(), outputs.stream())
            .anyMatch(expression ->
                Expressions.containsMatch(
                    expression,
                    node -> node instanceof Expression.Call || node instanceof Expression.Cast))) {
      return null;
    }
    Map<Column, Column> indexedColumns = new HashMap<>();
    for (int i = 0; i < inputColumns.size(); i++) {
      indexedColumns.put(inputColumns.get(i), new Column(i, "", inputColumns.get(i).type()));
    }
    UnaryOperator<Expression> indexer =
        expression -> Expressions.replaceColumns(expression, indexedColumns);
    return new SelectedRows(
        inputKey, conjuncts.stream().map(indexer).toList(), outputs.stream().map(indexer).toList());
  }
}
