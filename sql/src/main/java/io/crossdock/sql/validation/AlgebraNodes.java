package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructOperator;
import io.crossdock.sql.validation.QueryAnalyzer.ResolvedRelation;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.rel.AbstractRelNode;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.SingleRel;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/** The nodes that the algebra has in addition to Calcite's, and queries on its nodes. */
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
  }

  /** Marks the FROM item that an outer column with the same namespace reads. */
  public static final class FromItem extends SingleRel {
    private final SqlValidatorNamespace namespace;
    private final boolean isRepeatedWithQuery;

    FromItem(RelNode input, SqlValidatorNamespace namespace, boolean isRepeatedWithQuery) {
      super(input.getCluster(), input.getTraitSet(), input);
      this.namespace = namespace;
      this.isRepeatedWithQuery = isRepeatedWithQuery;
    }

    /** Returns true for a further reference to a WITH query, which must return the same rows. */
    public boolean isRepeatedWithQuery() {
      return isRepeatedWithQuery;
    }

    public SqlValidatorNamespace getNamespace() {
      return namespace;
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
  }
}
