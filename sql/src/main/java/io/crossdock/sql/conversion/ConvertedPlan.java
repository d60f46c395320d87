package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import java.util.List;
import java.util.Map;

/**
 * The plan of one node of the algebra.
 *
 * @param fields the output column for each of Calcite's field indexes. They can repeat, and the
 *     node can have others
 * @param untypedLiterals the select items that a set operation or INSERT can still give a type
 */
record ConvertedPlan(PlanNode node, List<Column> fields, Map<Column, Expression> untypedLiterals) {
  ConvertedPlan(PlanNode node, List<Column> fields) {
    this(node, fields, Map.of());
  }

  ConvertedPlan withNode(PlanNode replacement) {
    return new ConvertedPlan(replacement, fields, untypedLiterals);
  }

  /** Returns a field, or the untyped literal that is its value. */
  Expression getUntypedField(int index) {
    return untypedLiterals.getOrDefault(fields.get(index), fields.get(index));
  }
}
