package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.ConstantKind;
import io.crossdock.sql.syntax.Construct.SortOrder;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Expands {@code rank(x) WITHIN GROUP (ORDER BY key)} and its relatives into filtered counts. */
final class HypotheticalAggregates {
  /** {@code $1} is the filter, and {@code {before}} is true if a row sorts before the arguments. */
  private static final Map<String, String> DEFINITIONS =
      Map.of(
          "rank", "count(*) FILTER (WHERE $1 AND {before}) + 1",
          "dense_rank", "count(DISTINCT ROW({keys})) FILTER (WHERE $1 AND {before}) + 1",
          "percent_rank",
              "count(*) FILTER (WHERE $1 AND {before})::float8 / greatest(count(*) FILTER (WHERE $1), 1)",
          "cume_dist",
              "(count(*) FILTER (WHERE $1 AND {not after}) + 1)::float8 / (count(*) FILTER (WHERE $1) + 1)");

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
    List<SqlNode> parameters = new ArrayList<>();
    parameters.add(
        filter == null ? SyntaxNodes.createConstant(ConstantKind.BOOLEAN, "true") : filter);
    StringJoiner keys = new StringJoiner(", ");
    StringBuilder comparisons = new StringBuilder("CASE");
    for (int i = 0; i < arguments.size(); i++) {
      parameters.add(SyntaxNodes.getSortKey(sortItems.get(i)));
      String key = "$" + parameters.size();
      parameters.add(arguments.get(i));
      String argument = "$" + parameters.size();
      SortOrder order = SyntaxNodes.getSortOrder(sortItems.get(i));
      keys.add(key);
      comparisons.append(
          " WHEN %s IS DISTINCT FROM %s THEN coalesce(%s %s %s, %s IS NULL)"
              .formatted(
                  key,
                  argument,
                  key,
                  order.isAscending() ? "<" : ">",
                  argument,
                  order.nullsFirst() ? key : argument));
    }
    String definition =
        DEFINITIONS
            .getOrDefault(name, "")
            .replace("{keys}", keys.toString())
            .replace("{before}", comparisons + " ELSE false END")
            .replace("{not after}", comparisons + " ELSE true END");
    return SyntaxNodes.createCall(
        new Construct.Named(name),
        TextParser.parseMacro(definition, number -> parameters.get(number - 1)));
  }
}
