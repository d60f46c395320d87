package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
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
}
