package io.crossdock.sql.validation;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.OuterColumn;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/**
 * Moves an aggregate that reads only columns of enclosing queries to the innermost of those
 * queries.
 */
final class OuterAggregates {
  private final NavigableMap<Integer, ConstructCall> unboundCalls = new TreeMap<>();
  private int nextId;

  int getNextId() {
    return nextId;
  }

  /**
   * Returns a resolved aggregate {@code call} that reads an enclosing query's column, or a
   * reference if it reads no other.
   */
  SqlNode extractIfOuter(ConstructCall call) {
    if (containsLocalColumn(call)) {
      return call;
    } else if (SyntaxNodes.containsConstruct(
        call,
        construct ->
            construct == Construct.Form.QUERY || construct instanceof Construct.OuterAggregate)) {
      throw QueryException.createUnsupported(
          "a subquery or aggregate within an aggregate of an enclosing query");
    }
    unboundCalls.put(nextId, call);
    return SyntaxNodes.createCall(new Construct.OuterAggregate(nextId++));
  }

  /**
   * Returns {@code subquery} within the bindings of its aggregates that read the FROM items of
   * {@code resolver}. Its aggregates have the ids from {@code firstId}.
   */
  SqlNode bindAggregates(SqlNode subquery, int firstId, NameResolver resolver) {
    SqlNode result = subquery;
    for (int id : List.copyOf(unboundCalls.tailMap(firstId).keySet())) {
      ConstructCall call = Objects.requireNonNull(unboundCalls.get(id));
      if (SyntaxNodes.containsConstruct(
          call,
          construct ->
              construct instanceof OuterColumn column && resolver.isLocalItem(column.fromItem()))) {
        unboundCalls.remove(id);
        result =
            SyntaxNodes.createCall(
                new Construct.AggregateBinding(id), restoreLocalColumns(call, resolver), result);
      }
    }
    return result;
  }

  /** A row marker has no name, so it remains an outer column. */
  private static SqlNode restoreLocalColumns(ConstructCall call, NameResolver resolver) {
    if (call.getConstruct() instanceof OuterColumn column
        && column.index() < column.fromItem().getRowType().getFieldCount()) {
      return resolver.createReference(column.fromItem(), column.index());
    }
    return SyntaxNodes.createCall(
        call.getConstruct(),
        call.getOperandList().stream()
            .map(operand -> restoreLocalColumns((ConstructCall) operand, resolver))
            .toList());
  }

  private static boolean containsLocalColumn(SqlNode node) {
    return node instanceof SqlIdentifier
        || (node instanceof ConstructCall call
            && call.getOperandList().stream().anyMatch(OuterAggregates::containsLocalColumn));
  }
}
