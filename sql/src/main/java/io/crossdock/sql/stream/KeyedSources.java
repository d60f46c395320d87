package io.crossdock.sql.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Expands a source with a primary key into operators that batch queries and streams both have. */
public final class KeyedSources {
  private KeyedSources() {}

  /**
   * Returns the last change of each key, unless it deletes the key. Offsets order the changes
   * within a partition. Record timestamps order those of different partitions, between which a key
   * moves when its topic gains partitions.
   *
   * @param columns those of {@code changes}, by their names in the source
   */
  public static PlanNode selectCurrentRows(
      PlanNode changes, Map<String, Column> columns, SourceDefinition source, IdAllocator ids) {
    Function<String, Column> columnFinder = name -> requireNonNull(columns.get(name));
    List<Column> keys = source.primaryKey().stream().map(columnFinder).toList();
    Column partition = columnFinder.apply(SourceDefinition.PARTITION.name());
    PlanNode lastInPartition =
        selectLastRows(
            changes,
            Plans.concatenate(keys, List.of(partition)),
            List.of(columnFinder.apply(SourceDefinition.OFFSET.name())),
            ids);
    // The partition breaks all ties. The sort key after it only keeps its column in a view's state.
    List<DataType.Field> orderFields =
        source.hasOriginColumns()
            ? List.of(
                SourceDefinition.TIMESTAMP,
                SourceDefinition.POSITION,
                SourceDefinition.PARTITION,
                SourceDefinition.PARTITIONING)
            : List.of(SourceDefinition.TIMESTAMP, SourceDefinition.PARTITION);
    PlanNode last =
        selectLastRows(
            lastInPartition,
            keys,
            orderFields.stream().map(DataType.Field::name).map(columnFinder).toList(),
            ids);

    // The barrier keeps the query's expressions from failing on a deleted key.
    PlanNode rows =
        new PlanNode.Barrier(
            new PlanNode.Filter(
                last, new Expression.Not(columnFinder.apply(SourceDefinition.IS_DELETED.name()))));

    // Decorrelation treats a filter directly on a barrier as deferred, which costs another join.
    return PlanNode.Project.ofColumns(
        rows, source.columns().stream().map(DataType.Field::name).map(columnFinder).toList());
  }

  static boolean isKeyed(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _)
        && !source.primaryKey().isEmpty();
  }

  /** Returns true if {@code node} is the barrier of {@link #selectCurrentRows}. */
  static boolean isExpansion(PlanNode node) {
    return node instanceof PlanNode.Barrier(PlanNode.Filter(_, Expression.Not(Column isDeleted)))
        && StreamPlan.findLeaf(node) instanceof PlanNode.TableScan scan
        && isKeyed(scan)
        && scan.columns().stream()
            .anyMatch(column ->
                column.column().equals(isDeleted)
                    && column.source().name().equals(SourceDefinition.IS_DELETED.name()));
  }

  /**
   * If {@code input} is the first window of {@link #selectCurrentRows} and {@code window} is the
   * second, returns one stage for both, which stores each row once. Otherwise returns null.
   */
  static @Nullable Flow extendLastChanges(Flow input, PlanNode.Window window) {
    Flow.Branch branch = input.branches().getFirst();
    if (input.branches().size() > 1
        || !(branch.head()
            instanceof
            StageHead.Keyed(List<KeyedInput> inputs, KeyedFunction.Recomputation lastChanges))
        || lastChanges.storedRows() != KeyedFunction.StoredRows.RESULT
        || lastChanges.locality() != null
        || inputs.getFirst().bound() != null) {
      return null;
    }
    List<Column> columns = StreamPlan.findLeaf(lastChanges.plan()).getOutputColumns();
    List<Integer> keyIndexes =
        inputs.getFirst().keyIndexes().stream()
            .filter(index -> !columns.get(index).name().equals(SourceDefinition.PARTITION.name()))
            .toList();
    boolean onlySelectsColumns =
        columns.containsAll(input.columns())
            && StreamPlan.listSteps(branch.transform()).stream()
                .allMatch(PlanNode.Project.class::isInstance);
    if (!onlySelectsColumns
        || keyIndexes.equals(inputs.getFirst().keyIndexes())
        || !keyIndexes.stream().map(columns::get).toList().equals(window.partitionKeys())) {
      return null;
    }
    return RecomputationPlanner.createFlow(
        new KeyedInput(inputs.getFirst().stageIds(), keyIndexes),
        window.mapInputs(_ -> lastChanges.plan()),
        KeyedFunction.StoredRows.RESULT,
        null);
  }

  private static PlanNode selectLastRows(
      PlanNode input, List<Column> keys, List<Column> orderColumns, IdAllocator ids) {
    Column rowNumber = ids.createColumn("row_number", DataType.BIGINT);
    List<SortKey> order =
        orderColumns.stream().map(column -> new SortKey(column, false, false)).toList();
    return new PlanNode.Filter(
        LogicalNodes.addRowNumber(input, keys, order, rowNumber),
        new Expression.Comparison(
            ComparisonOperator.EQUAL, rowNumber, Expression.Literal.ofLong(DataType.BIGINT, 1)));
  }
}
