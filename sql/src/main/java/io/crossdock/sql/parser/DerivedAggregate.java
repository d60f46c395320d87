package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** An aggregate that is the aggregate {@code baseName} with other arguments and another result. */
record DerivedAggregate(
    String baseName,
    UnaryOperator<List<SqlNode>> argumentMapper,
    UnaryOperator<SqlNode> resultMapper) {
  static @Nullable DerivedAggregate findByName(String name) {
    UnaryOperator<SqlNode> namer = call -> SyntaxNodes.createCall(new Construct.Named(name), call);
    return switch (name) {
      case "json_agg", "jsonb_agg" ->
          new DerivedAggregate(
              "array_agg", arguments -> arguments, call -> SyntaxNodes.createFunction(name, call));
      case "json_object_agg", "jsonb_object_agg" ->
          new DerivedAggregate(
              "array_agg",
              arguments -> List.of(SyntaxNodes.createRow(arguments)),
              call -> SyntaxNodes.createFunction(name, call));
      case "count_if" ->
          new DerivedAggregate("count", createMapper(name, 1, "CASE WHEN $1 THEN 1 END"), namer);
      case "approx_distinct" ->
          new DerivedAggregate("approx_count_distinct", arguments -> arguments, namer);
      case "arbitrary" -> new DerivedAggregate("any_value", arguments -> arguments, namer);
      case "collect_list" ->
          new DerivedAggregate(
              "array_agg",
              arguments -> arguments,
              call ->
                  namer.apply(
                      TextParser.parseMacro("coalesce(array_remove($1, NULL), '{}')", _ -> call)));
      case "map_agg" ->
          new DerivedAggregate(
              "array_agg",
              createMapper(name, 2, "ROW($1, $2)"),
              call -> namer.apply(SyntaxNodes.createFunction("merge_map_entries", call)));
      case "median" ->
          new DerivedAggregate(
              "min",
              createMapper(name, 1, "$1"),
              call -> namer.apply(convertToMedian((ConstructCall) call)));
      case "approx_percentile" ->
          new DerivedAggregate(
              name, arguments -> arguments, call -> expandFractions((ConstructCall) call));
      default -> null;
    };
  }

  private static UnaryOperator<List<SqlNode>> createMapper(
      String name, int argumentCount, String definition) {
    return arguments -> {
      if (arguments.size() != argumentCount) {
        throw new QueryException(
            SqlState.UNDEFINED_FUNCTION,
            "function %s with %d arguments does not exist".formatted(name, arguments.size()));
      }
      return List.of(CatalogMacros.expandDefinition(name, definition, arguments));
    };
  }

  private static SqlNode convertToMedian(ConstructCall call) {
    if (!(call.getConstruct() instanceof Construct.Aggregate aggregate)
        || aggregate.isDistinct()
        || !aggregate.sortOrders().isEmpty()) {
      throw QueryException.createUnsupported("median with DISTINCT, ORDER BY or OVER");
    }
    List<SqlNode> operands = new ArrayList<>(call.getOperandList());
    operands.addFirst(
        SyntaxNodes.createCall(
            Construct.Form.DIRECT_ARGUMENT,
            SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, "0.5")));
    return SyntaxNodes.createCall(
        new Construct.Aggregate(
            "percentile_cont",
            1,
            false,
            List.of(new Construct.SortOrder(true, false)),
            true,
            aggregate.hasFilter()),
        operands);
  }

  /**
   * Turns a call with an {@code ARRAY} of fractions into an array of calls, or NULL without rows.
   */
  private static SqlNode expandFractions(ConstructCall call) {
    if (call.operandCount() < 2
        || SyntaxNodes.findConstruct(call.operand(1)) != Construct.Form.ARRAY) {
      return call;
    }
    List<SqlNode> percentiles = new ArrayList<>();
    for (SqlNode fraction : call.<ConstructCall>operand(1).getOperandList()) {
      List<SqlNode> operands = new ArrayList<>(call.getOperandList());
      operands.set(1, fraction);
      percentiles.add(SyntaxNodes.createCall(call.getConstruct(), operands));
    }
    if (percentiles.isEmpty() || SyntaxNodes.mayBeVolatile(call)) {
      throw QueryException.createUnsupported(
          "approx_percentile with an empty array, or with an array and a subquery or volatile function,");
    }
    return CatalogMacros.expandDefinition(
        "approx_percentile",
        "CASE WHEN $1 IS NOT NULL THEN $2 END",
        List.of(percentiles.getFirst(), SyntaxNodes.createCall(Construct.Form.ARRAY, percentiles)));
  }
}
