package io.crossdock.sql.stream;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.optimizer.analysis.Plans;
import io.crossdock.vector.QueryException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the retention to the plan of a query as written, as conditions on the clock. They follow the
 * lookups of the events, which a retraction could not repeat.
 */
final class RetentionFilters {
  /** The column with the last time of a row's window. */
  static final String WINDOW_TIME_NAME = "last_window_time";

  private final TableReads reads;
  private final long retentionMicros;
  private final IdAllocator ids;
  private final Set<Column> timeColumns = new HashSet<>();

  RetentionFilters(TableReads reads, long retentionMicros, IdAllocator ids) {
    this.reads = reads;
    this.retentionMicros = retentionMicros;
    this.ids = ids;
  }

  /** Returns the columns that the added conditions compare with the clock. */
  Set<Column> getTimeColumns() {
    return timeColumns;
  }

  /** Returns {@code query} over only the retained windows, or else the retained events. */
  PlanNode addFilters(PlanNode query) {
    PlanNode windows = filterWindows(query);
    if (windows != null) {
      return windows;
    }
    if (query.findNodes(PlanNode.TableScan.class).stream()
        .noneMatch(RetentionFilters::readsEvents)) {
      throw QueryException.createUnsupported(
          "retention on a view that reads no source of events and is not one aggregation by window_start or window_end");
    }
    return filterEvents(query);
  }

  /** Returns null unless {@code node} is one aggregation by window. */
  private @Nullable PlanNode filterWindows(PlanNode node) {
    if (!(node instanceof PlanNode.Aggregate aggregate)) {
      PlanNode input = findStatelessInput(node);
      PlanNode filtered =
          input == null || node instanceof PlanNode.Join ? null : filterWindows(input);
      return filtered == null ? null : node.mapInputs(_ -> filtered);
    }
    if (!isStateless(aggregate.input())) {
      return null;
    }
    for (Column key : aggregate.groupKeys()) {
      Long offsetMicros = findWindowEndOffset(aggregate.input(), key);
      if (offsetMicros != null) {
        Column lastTime = ids.createColumn(WINDOW_TIME_NAME, key.type());
        Expression value = ClockConditions.addMicros(key, offsetMicros - 1);
        return node.mapInputs(
            input -> addFilter(LogicalNodes.appendColumn(input, lastTime, value), lastTime));
      }
    }
    return null;
  }

  /** Returns by how much the end of a row's window follows {@code column}, if that is a bound. */
  private @Nullable Long findWindowEndOffset(PlanNode node, Expression column) {
    int index = column instanceof Column ? node.getOutputColumns().indexOf(column) : -1;
    if (index < 0) {
      return null;
    }
    return switch (node) {
      case PlanNode.TimeWindow window when column.equals(window.endColumn()) -> 0L;
      case PlanNode.TimeWindow window when column.equals(window.startColumn()) ->
          window.sizeMicros();
      case PlanNode.Project project ->
          findWindowEndOffset(project.input(), project.assignments().get(index).expression());
      case PlanNode.Expand expand ->
          findCommonValue(
              expand.projections().stream()
                  .map(values -> findWindowEndOffset(expand.input(), values.get(index)))
                  .toList());
      case PlanNode.UnionAll union ->
          findCommonValue(
              union.inputs().stream()
                  .map(input -> findWindowEndOffset(input, input.getOutputColumns().get(index)))
                  .toList());
      default -> {
        PlanNode input = findStatelessInput(node);
        yield input == null ? null : findWindowEndOffset(input, column);
      }
    };
  }

  private static @Nullable Long findCommonValue(List<@Nullable Long> values) {
    return values.stream().distinct().count() == 1 ? values.getFirst() : null;
  }

  private boolean isStateless(PlanNode node) {
    if (node instanceof PlanNode.UnionAll || node instanceof PlanNode.Expand) {
      return node.getInputs().stream().allMatch(this::isStateless);
    }
    PlanNode input = findStatelessInput(node);
    return input == null ? node.getInputs().isEmpty() : isStateless(input);
  }

  private PlanNode filterEvents(PlanNode node) {
    PlanNode leaf = node;
    for (PlanNode input = node; input != null; input = findStatelessInput(input)) {
      leaf = input;
    }
    if (!(leaf instanceof PlanNode.TableScan scan && readsEvents(scan))
        || !(node == leaf || node instanceof PlanNode.Join)) {
      return node.mapInputs(this::filterEvents);
    }
    SourceDefinition source = ((ScanSource.Kafka) scan.source()).definition();
    Column time =
        scan.columns().stream()
            .filter(column -> column.source().name().equals(source.eventTimeColumn()))
            .findFirst()
            .orElseThrow(() ->
                QueryException.createUnsupported(
                    "retention on a view that is not one aggregation by window_start or window_end, unless its sources have a WATERMARK"))
            .column();
    return Plans.selectColumns(addFilter(passTime(node, time), time), node.getOutputColumns());
  }

  private PlanNode passTime(PlanNode node, Column time) {
    PlanNode events = findStatelessInput(node);
    return LogicalNodes.passColumns(
        node.mapInputs(input -> input == events ? passTime(input, time) : input), List.of(time));
  }

  private PlanNode addFilter(PlanNode input, Column time) {
    timeColumns.add(time);
    return new PlanNode.Filter(input, ClockConditions.createAgeLimit(time, retentionMicros));
  }

  /** Returns the only stream that {@code node} reads, if it has no state and can pass columns. */
  private @Nullable PlanNode findStatelessInput(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter ->
          ClockConditions.readsClock(filter.predicate()) ? null : filter.input();
      case PlanNode.Project _,
          PlanNode.Barrier _,
          PlanNode.Sort _,
          PlanNode.Unnest _,
          PlanNode.TimeWindow _ ->
          node.getInputs().getFirst();
      case PlanNode.Join join -> reads.findLookupInput(join);
      default -> null;
    };
  }

  private static boolean readsEvents(PlanNode.TableScan scan) {
    return scan.source() instanceof ScanSource.Kafka && !KeyedSources.isKeyed(scan);
  }
}
