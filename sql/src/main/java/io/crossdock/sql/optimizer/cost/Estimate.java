package io.crossdock.sql.optimizer.cost;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Call;
import io.crossdock.plan.Expression.Case;
import io.crossdock.plan.Expression.Cast;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.Expression.When;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Estimates for the output of a node. {@code columns} can lack columns and can have extra ones. */
public record Estimate(double rowCount, Map<Column, ColumnEstimate> columns) {
  private static final Set<String> CALENDAR_FUNCTIONS =
      Set.of("extract", "date_part", "date_trunc");

  /** The usual number of years, days or hours by which a query groups. */
  private static final double CALENDAR_DOMAIN_SIZE = 200;

  public Estimate {
    rowCount = Math.clamp(rowCount, 1, 1e30);
  }

  /** Returns the estimate of a column or expression. An unknown column is taken to be unique. */
  public ColumnEstimate getColumn(Expression expression) {
    if (expression instanceof Column column) {
      ColumnEstimate estimate = columns.get(column);
      return estimate != null ? estimate : ColumnEstimate.ofDomain(rowCount, rowCount);
    }
    double domainSize = 1;
    double sourceRowCount = rowCount;
    for (Column column : Expressions.findColumns(expression)) {
      domainSize *= getColumn(column).domainSize();
      sourceRowCount = Math.max(sourceRowCount, getColumn(column).sourceRowCount());
    }
    Set<Expression> results = listResults(expression).collect(Collectors.toSet());
    if (expression instanceof Case && results.stream().allMatch(Literal.class::isInstance)) {
      domainSize = results.size();
    } else if ((expression instanceof Call call && CALENDAR_FUNCTIONS.contains(call.name()))
        || (expression instanceof Cast && expression.type().kind() == TypeKind.DATE)) {
      domainSize = Math.min(domainSize, CALENDAR_DOMAIN_SIZE);
    } else if (expression.type().kind() == TypeKind.BOOLEAN) {
      domainSize = 2;
    } else if (!FunctionRegistry.isDeterministic(expression)) {
      domainSize = rowCount;
    }
    return ColumnEstimate.ofDomain(Math.min(domainSize, sourceRowCount), sourceRowCount);
  }

  /** Returns the results of nested CASE expressions, or any other expression itself. */
  private static Stream<Expression> listResults(Expression expression) {
    return expression instanceof Case(List<When> branches, Expression defaultResult)
        ? Stream.concat(branches.stream().map(When::result), Stream.of(defaultResult))
            .flatMap(Estimate::listResults)
        : Stream.of(expression);
  }

  /** Returns the number of distinct combinations of {@code keys}. */
  public double getGroupCount(List<Column> keys) {
    double combinationCount = 1;
    Map<ColumnEstimate.Origin, Double> countsByOrigin = new HashMap<>();
    for (Column key : keys) {
      ColumnEstimate column = getColumn(key);
      if (column.origin() == null) {
        combinationCount *= column.domainSize();
      } else {
        countsByOrigin.merge(column.origin(), column.domainSize(), (a, b) -> a * b);
      }
    }
    for (Map.Entry<ColumnEstimate.Origin, Double> entry : countsByOrigin.entrySet()) {
      combinationCount *= Math.min(entry.getKey().rowCount(), entry.getValue());
    }
    return Math.min(rowCount, combinationCount);
  }

  public Estimate withRowCount(double newRowCount) {
    return new Estimate(newRowCount, columns);
  }
}
