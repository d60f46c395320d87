package io.crossdock.connectors.postgres;

import static java.util.Objects.requireNonNull;

import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Split;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.vector.DataType;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.TypeKind;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The SELECT of one split. Its conditions keep at least the rows that pass the scan's filter, which
 * the worker applies again.
 */
final class ScanQuery {
  /** The query fails with this text if the relation's name now denotes another relation. */
  static final String REPLACEMENT_MARKER = "crossdock_replaced_relation";

  private static final int MAX_PARAMETER_COUNT = 10_000;

  /** Both systems compare and order the values of these types alike. */
  private static final Set<TypeKind> ORDERED_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.UUID);

  private final Map<Column, String> sqlByColumn = new LinkedHashMap<>();
  private final List<String> parameters = new ArrayList<>();
  private final String sql;

  ScanQuery(PlanNode.TableScan scan, Split.Postgres split, List<RuntimeFilter> runtimeFilters) {
    ScanSource.PostgresTable table = (ScanSource.PostgresTable) scan.source();
    scan.columns()
        .forEach(column -> sqlByColumn.put(column.column(), formatColumn(column.source(), table)));
    List<String> conditions = new ArrayList<>();
    // Names and partitions follow the latest catalog, and no lock stops a schema's renaming or
    // ATTACH.
    conditions.add(
        "(CASE WHEN E'%s'::regclass::oid = '%s' THEN 'true' ELSE '%s' END)::boolean"
            .formatted(
                table.relationSql().replace("\\", "\\\\").replace("'", "''"),
                table.relationIds().getFirst(),
                REPLACEMENT_MARKER));
    if (table.hasStoredRows()) {
      conditions.add(
          "tableoid = ANY ('{%s}'::oid[])".formatted(String.join(",", table.relationIds())));
    }
    if (split.startBlock() > 0) {
      conditions.add("ctid >= '(%d,0)'::tid".formatted(split.startBlock()));
    }
    if (split.endBlock() != null) {
      conditions.add("ctid < '(%d,0)'::tid".formatted(split.endBlock()));
    }
    Stream.concat(
            Expressions.splitConjuncts(scan.filter()).stream(),
            runtimeFilters.stream().map(RuntimeFilter::getPruningPredicate))
        .forEachOrdered(condition -> conditions.add(formatCondition(condition)));
    conditions.removeIf("true"::equals);
    sql =
        "SELECT %s FROM %s WHERE %s"
            .formatted(
                String.join(", ", sqlByColumn.values()),
                table.relationSql(),
                String.join(" AND ", conditions));
  }

  String getSql() {
    return sql;
  }

  List<String> getParameters() {
    return parameters;
  }

  /**
   * The cast to text removes the padding of CHAR. That of {@code inet} differs from the type's
   * output.
   */
  private static String formatColumn(TableColumn column, ScanSource.PostgresTable table) {
    String name = '"' + column.name().replace("\"", "\"\"") + '"';
    if (table.formattedColumnNames().contains(column.name())) {
      return "(CASE WHEN pg_catalog.num_nulls(%1$s) = 0 THEN pg_catalog.concat(%1$s) END)"
          .formatted(name);
    }
    return column.type().kind() == TypeKind.TEXT && !column.type().isBpchar()
        ? name + "::text"
        : name;
  }

  /** Returns "true" for a part that PostgreSQL could evaluate differently. */
  private String formatCondition(Expression condition) {
    return switch (condition) {
      case Expression.And(List<Expression> terms) -> formatTerms(terms, " AND ");
      case Expression.Or(List<Expression> terms) -> formatTerms(terms, " OR ");
      case Expression.Literal(_, ScalarValue value)
          when value.equals(Expression.Literal.ofBoolean(false).value()) ->
          "false";
      case Column column when canCompare(column) -> requireNonNull(sqlByColumn.get(column));
      case Expression.IsNull(Column column) when canCompare(column) ->
          sqlByColumn.get(column) + " IS NULL";
      case Expression.Not(Expression.IsNull(Column column)) when canCompare(column) ->
          sqlByColumn.get(column) + " IS NOT NULL";
      case Expression.InList(Column column, List<ScalarValue> values) when !values.isEmpty() ->
          formatComparison(column, "IN", column.type(), values);
      case Expression.Comparison(
              ComparisonOperator operator,
              Expression.Literal literal,
              Column column) ->
          formatCondition(new Expression.Comparison(operator.swapOperands(), column, literal));
      // A collation orders text differently, and can only add to the equal values.
      case Expression.Comparison(
              ComparisonOperator operator,
              Column column,
              Expression.Literal(DataType type, ScalarValue value))
          when operator == ComparisonOperator.EQUAL || ORDERED_KINDS.contains(type.kind()) ->
          formatComparison(column, operator.getSymbol(), type, List.of(value));
      default -> "true";
    };
  }

  private String formatTerms(List<Expression> terms, String separator) {
    return terms.stream()
        .map(this::formatCondition)
        .collect(Collectors.joining(separator, "(", ")"));
  }

  private boolean canCompare(Column column) {
    return sqlByColumn.containsKey(column)
        && !column.type().isBpchar()
        && (ORDERED_KINDS.contains(column.type().kind()) || column.type().kind() == TypeKind.TEXT);
  }

  private String formatComparison(
      Column column, String operator, DataType type, List<ScalarValue> values) {
    if (!canCompare(column)
        || type.kind() != column.type().kind()
        || values.stream().anyMatch(ScalarValue::isNull)
        || parameters.size() + values.size() > MAX_PARAMETER_COUNT) {
      return "true";
    }
    values.forEach(value -> parameters.add(ValueText.format(type, value, ZoneOffset.UTC)));
    return "%s %s (%s)"
        .formatted(
            sqlByColumn.get(column),
            operator,
            String.join(", ", Collections.nCopies(values.size(), "?")));
  }
}
