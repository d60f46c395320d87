package io.crossdock.sql.decorrelation;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Marks the domains of a streaming query, so that the stream planner can tell a copy of the outer
 * rows from an input that the query names.
 *
 * <p>A stream evaluates a subquery once for each row of the domain. A domain therefore has a
 * <i>checkpoint key</i> if the subquery reads a table. The key is a constant, which the stream
 * planner replaces by the checkpoint's id if the table is looked up.
 */
public final class StreamDomains {
  private static final String KEY_NAME = "checkpoint_id";
  private static final Expression CONSTANT_KEY =
      Expression.Literal.ofLong(DataType.BIGINT, Long.MIN_VALUE);

  private StreamDomains() {}

  /** Returns the outer rows {@code node} as the source of a domain of {@code subquery}. */
  static OuterRows prepareSource(
      PlanNode node,
      List<Column> keys,
      PlanNode subquery,
      Materializer materializer,
      IdAllocator ids) {
    boolean readsTable =
        subquery.findNodes(PlanNode.TableScan.class).stream()
            .anyMatch(scan -> scan.source() instanceof ScanSource.IcebergTable);
    Column key = isSource(node) ? findCheckpointKey((PlanNode.Materialize) node) : null;
    PlanNode source = node;
    if (readsTable && key == null) {
      key = ids.createColumn(KEY_NAME, DataType.BIGINT);
      source = LogicalNodes.appendColumn(source, key, CONSTANT_KEY);
    }
    if (!isSource(source)) {
      // The ids of other shared rows are not negative.
      source = Materializer.createReference(-1 - materializer.createId(), source);
    }
    return new OuterRows(
        source,
        source,
        readsTable && key != null ? LogicalNodes.concatenate(keys, List.of(key)) : keys);
  }

  /** Returns true if {@code node} is the source of a domain, or a copy of that. */
  public static boolean isSource(PlanNode node) {
    return node instanceof PlanNode.Materialize shared && shared.id() < 0;
  }

  /** Returns the copy of the outer rows that {@code node} reads, or null if it is no domain. */
  public static PlanNode.@Nullable Materialize findSource(PlanNode node) {
    if (!(node instanceof PlanNode.Aggregate domain)) {
      return null;
    }
    PlanNode input = domain.input() instanceof PlanNode.Sort sort ? sort.input() : domain.input();
    return isSource(input) ? (PlanNode.Materialize) input : null;
  }

  /** Returns {@code source} with {@code value} as its checkpoint key, if it has one. */
  public static PlanNode replaceCheckpointKey(PlanNode.Materialize source, Expression value) {
    return findCheckpointKey(source) != null && source.input() instanceof PlanNode.Project project
        ? source.mapInputs(_ -> project.replaceValue(CONSTANT_KEY, value))
        : source;
  }

  private static @Nullable Column findCheckpointKey(PlanNode.Materialize source) {
    return source.input() instanceof PlanNode.Project project
        ? project.assignments().stream()
            .filter(assignment ->
                assignment.column().name().equals(KEY_NAME)
                    && assignment.expression().equals(CONSTANT_KEY))
            .map(PlanNode.Assignment::column)
            .findFirst()
            .orElse(null)
        : null;
  }
}
