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
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.DataType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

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
    PlanNode last =
        selectLastRows(
            lastInPartition,
            keys,
            List.of(columnFinder.apply(SourceDefinition.TIMESTAMP.name()), partition),
            ids);

    // The barrier keeps the query's expressions from failing on a deleted key.
    return new PlanNode.Barrier(
        new PlanNode.Filter(
            last, new Expression.Not(columnFinder.apply(SourceDefinition.IS_DELETED.name()))));
  }

  static boolean isKeyed(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.Kafka(SourceDefinition source)
        && !source.primaryKey().isEmpty();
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
