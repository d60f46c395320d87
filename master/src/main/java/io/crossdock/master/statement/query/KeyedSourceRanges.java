package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Gives all jobs of one statement the same changes of a source with a primary key. The scan of a
 * compacted partition would extend to the end that it finds, so one scan first determines that end
 * and the row count before it.
 */
final class KeyedSourceRanges {
  private KeyedSourceRanges() {}

  /**
   * Replaces the splits of the sources that {@code root} scans, once for each statement.
   *
   * @param queryRunner runs a plan, and passes each row to the consumer
   */
  static void pinRanges(
      PlanNode root,
      IdAllocator ids,
      StatementScope scope,
      BiConsumer<PlanNode, Consumer<List<ScalarValue>>> queryRunner) {
    for (PlanNode.TableScan scan : root.findNodes(PlanNode.TableScan.class)) {
      if (!(scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _))
          || source.primaryKey().isEmpty()) {
        continue;
      }
      List<Split.Kafka> ranges =
          scope.getScanPlanner().planSplits(scan).stream().map(Split.Kafka.class::cast).toList();
      if (ranges.stream().allMatch(range -> range.expectedRowCount() != null)) {
        continue;
      }
      Map<Long, Split.Kafka> rangesByPartition =
          Maps.uniqueIndex(ranges, range -> (long) range.partitionId());
      List<Split> pinnedRanges = new ArrayList<>();
      queryRunner.accept(
          createRangeQuery(scan, ids),
          row ->
              pinnedRanges.add(
                  requireNonNull(rangesByPartition.get(getLong(row, 0)))
                      .withExpectedRows(getLong(row, 1) + 1, getLong(row, 2))));
      scope.fileListings().replaceSourceSplits(source, pinnedRanges);
    }
  }

  /** Returns the query of the id, the last offset and the row count of each partition. */
  private static PlanNode createRangeQuery(PlanNode.TableScan scan, IdAllocator ids) {
    return LogicalNodes.createAggregate(
        scan,
        List.of(getColumn(scan, SourceDefinition.PARTITION)),
        List.of(
            AggregateCall.of(
                ids.createColumn("last_offset", DataType.BIGINT),
                "max",
                List.of(getColumn(scan, SourceDefinition.OFFSET))),
            AggregateCall.of(ids.createColumn("row_count", DataType.BIGINT), "count", List.of())));
  }

  private static Column getColumn(PlanNode.TableScan scan, DataType.Field field) {
    return scan.getColumn(TableColumn.of(field.name(), field.type()));
  }

  private static long getLong(List<ScalarValue> row, int index) {
    return ((ScalarValue.LongValue) row.get(index)).value();
  }
}
