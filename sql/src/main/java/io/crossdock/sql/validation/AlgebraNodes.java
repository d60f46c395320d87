package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructOperator;
import io.crossdock.sql.syntax.WithItem;
import io.crossdock.sql.validation.QueryAnalyzer.ResolvedRelation;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.BiRel;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelWriter;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the algebra has in addition to Calcite's, and queries on its nodes. Calcite merges
 * subqueries whose nodes have equal {@code explainTerms}, so each node lists there every field that
 * affects its rows.
 */
public final class AlgebraNodes {
  private AlgebraNodes() {}

  public static @Nullable Construct findConstruct(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof ConstructOperator operator
        ? operator.getConstruct()
        : null;
  }

  public static boolean containsSubquery(RexNode node) {
    return node instanceof RexSubQuery
        || (node instanceof RexCall call
            && call.getOperands().stream().anyMatch(AlgebraNodes::containsSubquery));
  }

  public static String getColumnName(RelNode node, int index) {
    return RowTypes.getColumnName(node.getRowType().getFieldList().get(index).getName());
  }

  /** A table, source or view. */
  public static final class RelationScan extends AbstractRelNode {
    private final ResolvedRelation relation;

    RelationScan(RelOptCluster cluster, ResolvedRelation relation) {
      super(cluster, cluster.traitSet());
      this.relation = relation;
      rowType = RowTypes.createRowType(relation.columnNames());
    }

    public ResolvedRelation getRelation() {
      return relation;
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
      return super.explainTerms(writer).item("relation", relation);
    }
  }

  /** The identity of a WITH query, which all its references share. */
  public static final class WithQuery {
    private final SqlWithItem item;
    private int evaluationCount;
    private int referenceCount;
    private boolean multipliesPlan;

    WithQuery(SqlWithItem item) {
      this.item = item;
    }

    /** Adds the evaluations of one reference. */
    void addEvaluations(int count) {
      evaluationCount += count;
      referenceCount++;
    }

    /**
     * Returns true if PostgreSQL computes the query's rows before the conditions of its readers.
     */
    public boolean isMaterialized() {
      return item instanceof WithItem declared ? declared.isMaterialized() : referenceCount > 1;
    }

    /** Returns true if inlining the query's own references copies another WITH query many times. */
    public boolean multipliesPlan() {
      return multipliesPlan;
    }

    void markAsMultiplying() {
      multipliesPlan = true;
    }

    /** Returns true if the query has several evaluations, which must return the same rows. */
    public boolean isRepeated() {
      return evaluationCount > 1;
    }
  }

  /** The rows of the previous iteration of a {@link RecursiveUnion}. */
  public static final class WorkTableScan extends AbstractRelNode {
    private final WithQuery workTable;

    WorkTableScan(RelOptCluster cluster, WithQuery workTable, RelDataType rowType) {
      super(cluster, cluster.traitSet());
      this.workTable = workTable;
      this.rowType = rowType;
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
      return super.explainTerms(writer).item("workTable", workTable);
    }

    public WithQuery getWorkTable() {
      return workTable;
    }
  }

  /** A recursive WITH query. The left input is the first term and the right the recursive one. */
  public static final class RecursiveUnion extends BiRel {
    private final WithQuery workTable;
    private final boolean isDistinct;

    RecursiveUnion(RelNode first, RelNode next, WithQuery workTable, boolean isDistinct) {
      super(first.getCluster(), first.getTraitSet(), first, next);
      this.workTable = workTable;
      this.isDistinct = isDistinct;
      rowType = first.getRowType();
    }

    public WithQuery getWorkTable() {
      return workTable;
    }

    public boolean isDistinct() {
      return isDistinct;
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
      return super.explainTerms(writer).item("workTable", workTable).item("isDistinct", isDistinct);
    }
  }

  /** Marks the FROM item that an outer column with the same namespace reads. */
  public static final class FromItem extends SingleRel {
    private final SqlValidatorNamespace namespace;
    private final @Nullable WithQuery withQuery;
    private final boolean hasRowMarker;

    FromItem(
        RelNode input,
        SqlValidatorNamespace namespace,
        @Nullable WithQuery withQuery,
        boolean hasRowMarker) {
      super(input.getCluster(), input.getTraitSet(), input);
      this.namespace = namespace;
      this.withQuery = withQuery;
      this.hasRowMarker = hasRowMarker;
    }

    /**
     * Returns true if the item has a hidden last column that is true, and so is NULL only in the
     * rows that an outer join supplies.
     */
    public boolean hasRowMarker() {
      return hasRowMarker;
    }

    /** Returns the WITH query to which the item refers, if any. */
    public @Nullable WithQuery getWithQuery() {
      return withQuery;
    }

    public SqlValidatorNamespace getNamespace() {
      return namespace;
    }

    /** The namespace is compared where it has an effect: in the outer columns that read it. */
    @Override
    public RelWriter explainTerms(RelWriter writer) {
      return super.explainTerms(writer)
          .itemIf("withQuery", withQuery, withQuery != null)
          .item("hasRowMarker", hasRowMarker);
    }
  }

  /**
   * An aggregation. Unlike in Calcite's, grouping sets can repeat. Outputs the keys, then the
   * calls.
   */
  public static final class Grouping extends SingleRel {
    private final ImmutableBitSet keys;
    private final List<ImmutableBitSet> groupingSets;
    private final List<AggregateCall> calls;

    Grouping(
        RelNode input,
        ImmutableBitSet keys,
        List<ImmutableBitSet> groupingSets,
        List<AggregateCall> calls) {
      super(input.getCluster(), input.getTraitSet(), input);
      this.keys = keys;
      this.groupingSets = groupingSets;
      this.calls = calls;
      rowType =
          RowTypes.createRowType(Collections.nCopies(keys.cardinality() + calls.size(), "value"));
    }

    public ImmutableBitSet getKeys() {
      return keys;
    }

    public List<ImmutableBitSet> getGroupingSets() {
      return groupingSets;
    }

    public List<AggregateCall> getCalls() {
      return calls;
    }

    @Override
    public RelWriter explainTerms(RelWriter writer) {
      return super.explainTerms(writer)
          .item("keys", keys)
          .item("groupingSets", groupingSets)
          .item("calls", calls);
    }
  }
}
