package io.crossdock.sql.parser;

import static io.crossdock.sql.syntax.SyntaxNodes.createCall;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.Construct.SortOrder;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Expands {@code rank(x) WITHIN GROUP (ORDER BY key)} and its relatives into filtered counts. */
final class HypotheticalAggregates {
  /**
   * {@code $1} is the filter and {@code $2} the row of sort keys. {@code $3} is true if a row sorts
   * before the arguments, and {@code $4} if it does not sort after them.
   */
  private static final Map<String, String> DEFINITIONS =
      Map.of(
          "rank", "count(*) FILTER (WHERE $1 AND $3) + 1",
          "dense_rank", "count(DISTINCT $2) FILTER (WHERE $1 AND $3) + 1",
          "percent_rank",
              "count(*) FILTER (WHERE $1 AND $3)::float8 / greatest(count(*) FILTER (WHERE $1), 1)",
          "cume_dist",
              "(count(*) FILTER (WHERE $1 AND $4) + 1)::float8 / (count(*) FILTER (WHERE $1) + 1)");

  private HypotheticalAggregates() {}

  static boolean hasFunction(String name) {
    return DEFINITIONS.containsKey(name);
  }

  static SqlNode expandCall(
      String name, List<SqlNode> arguments, List<SqlNode> sortItems, @Nullable SqlNode filter) {
    if (arguments.size() != sortItems.size()) {
      throw new QueryException(
          SqlState.UNDEFINED_FUNCTION,
          "hypothetical-set aggregate %s has %d arguments for %d ordering columns"
              .formatted(name, arguments.size(), sortItems.size()));
    }
    List<SqlNode> parameters =
        List.of(
            filter == null ? SyntaxNodes.createConstant(ConstantKind.BOOLEAN, "true") : filter,
            SyntaxNodes.createRow(sortItems.stream().map(SyntaxNodes::getSortKey).toList()),
            createOrderTest(sortItems, arguments, false),
            createOrderTest(sortItems, arguments, true));
    return SyntaxNodes.createCall(
        new Construct.Named(name),
        TextParser.parseMacro(
            Objects.requireNonNull(DEFINITIONS.get(name)), number -> parameters.get(number - 1)));
  }

  /** Returns whether a row sorts before {@code arguments}, or {@code tieResult} if it ties. */
  private static SqlNode createOrderTest(
      List<SqlNode> sortItems, List<SqlNode> arguments, boolean tieResult) {
    List<SqlNode> operands = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      SqlNode key = SyntaxNodes.getSortKey(sortItems.get(i));
      SqlNode argument = arguments.get(i);
      SortOrder order = SyntaxNodes.getSortOrder(sortItems.get(i));
      operands.add(createCall(Form.NOT, createCall(Form.NOT_DISTINCT, key, argument)));
      operands.add(
          createCall(
              Form.COALESCE,
              createCall(new Construct.Operator(order.isAscending() ? "<" : ">"), key, argument),
              createCall(Form.IS_NULL, order.nullsFirst() ? key : argument)));
    }
    operands.add(SyntaxNodes.createConstant(ConstantKind.BOOLEAN, String.valueOf(tieResult)));
    return createCall(Form.CASE, operands);
  }
}
