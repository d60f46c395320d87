package io.crossdock.master.statement;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.job.Cancellation;
import io.crossdock.plan.Column;
import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.Stage;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedExpression;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.Relation.Scan;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.MatchKind;
import io.crossdock.sql.Statement.RowAction;
import io.crossdock.sql.Statement.RowClause;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans UPDATE, DELETE and MERGE as two ordinary queries on one snapshot. The first finds the files
 * that have a changed row, and counts the changes. The second reads only those files, and returns
 * their unchanged rows and the new rows of each clause.
 *
 * <p>Both queries evaluate the conditions, so a condition must give the same result each time.
 */
final class RowChangePlanner {
  private static final String FILE_COLUMN = "crossdock_file_path";
  private static final String POSITION_COLUMN = "crossdock_row_position";

  private final Statement.ChangeRows change;
  private final List<Expression.Literal> parameters;
  private final StatementScope scope;
  private final CatalogResolver resolver;
  private final List<TableColumn> columns;
  private final String alias;
  private final ScanSource affectedSource;

  // FROM items of the target: the affected files with the identity of each row, and all files.
  private final String affectedItem;
  private final String tableItem;

  RowChangePlanner(
      Statement.ChangeRows change, List<Expression.Literal> parameters, StatementScope scope) {
    this.change = change;
    this.parameters = parameters;
    this.scope = scope;
    Relation table = scope.getWritableTable(change.table());
    scope.getAccessControl().checkRelation(table, Statement.Privilege.SELECT);
    resolver = new CatalogResolver(scope);
    columns = scope.loadTable(table).getColumns();
    alias = quoteIdentifier(change.alias());
    // A table's own source is named schema.table, so only these scans have a name without a period.
    affectedSource =
        new ScanSource.IcebergTable("target files", requireNonNull(table.metadataLocation()));
    List<TableColumn> scanColumns = new ArrayList<>(columns);
    scanColumns.add(renameColumn(TableColumn.FILE_PATH, FILE_COLUMN));
    scanColumns.add(renameColumn(TableColumn.ROW_POSITION, POSITION_COLUMN));
    affectedItem =
        resolver.addTableScan(new Scan(affectedSource, scanColumns), table) + " AS " + alias;
    tableItem =
        "%s.%s".formatted(quoteIdentifier(table.schemaName()), quoteIdentifier(table.name()))
            + (change.alias().equals(table.name()) ? "" : " AS " + alias);
  }

  private static TableColumn renameColumn(TableColumn column, String name) {
    return new TableColumn(column.fieldId(), name, column.type(), false, List.of());
  }

  /** Runs the first query as a job whose text is {@code sql}, and plans the second. */
  RowReplacement planReplacement(String sql, Cancellation cancellation) {
    PlannedQuery writtenRows = planWrittenRows();
    IdAllocator ids = new IdAllocator();
    PlannedQuery search =
        new PlannedQuery(
            createPlanner(ids).planQuery(createQuery(buildSearchSql()), parameters), ids, false);
    DistributedPlan plan = search.distribute(search.logical().root(), scope);
    checkRepeatable(plan);
    Set<String> affectedFiles = new TreeSet<>();
    long changedRowCount = 0;
    try (QueryResult result =
        QueryResult.startQuery(
            sql, search.getColumns(), plan, WorkloadClass.BATCH, scope, cancellation)) {
      for (RowBatch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          if (!batch.getColumn(0).isNull(row)) {
            affectedFiles.add(batch.getColumn(0).getString(row));
          }
          changedRowCount += batch.getColumn(1).getLong(row);
          if (isMerge() && batch.getColumn(2).getLong(row) > 1) {
            throw new QueryException(
                SqlState.CARDINALITY_VIOLATION,
                "MERGE command cannot affect row a second time: several source rows match one target row");
          }
        }
      }
    }
    return new RowReplacement(
        writtenRows,
        scan -> scan.source().equals(affectedSource),
        affectedFiles,
        change.command() + " " + changedRowCount);
  }

  private void checkRepeatable(DistributedPlan plan) {
    for (Stage stage : plan.stages()) {
      if (stage.isIndeterminate()
          || stage.getScans().stream()
              .anyMatch(scan -> scan.source() instanceof ScanSource.Kafka)) {
        throw QueryException.createUnsupported(
            change.command()
                + " whose choice of rows depends on a volatile function, on LIMIT without ORDER BY or on a Kafka source");
      }
    }
  }

  /** Plans the second query, whose scans of the target are not yet restricted. */
  PlannedQuery planWrittenRows() {
    IdAllocator ids = new IdAllocator();
    SqlPlanner planner = createPlanner(ids);
    List<LogicalPlan> plans = new ArrayList<>();
    plans.add(
        planner.planInsert(createQuery(buildUnchangedRowsSql()), columns, List.of(), parameters));
    for (int index = 0; index < change.clauses().size(); index++) {
      RowClause clause = change.clauses().get(index);
      if (clause.action() != RowAction.UPDATE && clause.action() != RowAction.INSERT) {
        continue;
      }
      List<String> names = new ArrayList<>(clause.columnNames());
      List<String> values =
          new ArrayList<>(clause.values().stream().map(ParsedExpression::sql).toList());
      if (clause.action() == RowAction.UPDATE) {
        for (TableColumn column : columns) {
          if (!clause.columnNames().contains(column.name())) {
            names.add(column.name());
            values.add(qualifyColumn(column.name()));
          }
        }
      }
      // UPDATE ... FROM changes a row once, however many source rows match it.
      String distinct =
          isMerge() || change.sourceSql() == null
              ? ""
              : "DISTINCT ON (%s) ".formatted(buildRowIdentity());
      String sql =
          "SELECT %s%s %s AND %s"
              .formatted(
                  distinct,
                  String.join(", ", values),
                  buildFromAndWhere(clause.match()),
                  buildClauseCondition(index));
      plans.add(planner.planInsert(createQuery(sql), columns, names, parameters));
    }
    plans.forEach(plan -> checkNoWholeRow(plan.root()));
    return PlannedQuery.combinePlans(plans, ids);
  }

  /** A whole-row value of the target would include the two columns of the row's identity. */
  private void checkNoWholeRow(PlanNode root) {
    boolean hasWholeRow =
        root.findNodes(PlanNode.class).stream()
            .<Expression>flatMap(node ->
                switch (node) {
                  case PlanNode.Project project ->
                      project.assignments().stream().map(PlanNode.Assignment::expression);
                  case PlanNode.Filter filter -> Stream.of(filter.predicate());
                  case PlanNode.Join join -> Expressions.splitConjuncts(join.filter()).stream();
                  default -> Stream.empty();
                })
            .anyMatch(expression ->
                !(expression instanceof Column)
                    && Expressions.findColumns(expression).stream()
                        .anyMatch(column -> column.name().equals(POSITION_COLUMN)));
    if (hasWholeRow) {
      throw QueryException.createUnsupported(
          "a whole-row reference to the target of " + change.command());
    }
  }

  /** Returns a query of (file or NULL for inserts, changed row count, most matches of one row). */
  private String buildSearchSql() {
    List<String> branches = new ArrayList<>();
    for (MatchKind match : MatchKind.values()) {
      if (change.clauses().stream().noneMatch(clause -> clause.match() == match)) {
        continue;
      }
      String rows = buildFromAndWhere(match) + " AND " + buildChangeCondition(match);
      String file =
          match == MatchKind.NOT_MATCHED_BY_TARGET ? "NULL::text" : qualifyColumn(FILE_COLUMN);
      branches.add(
          match == MatchKind.MATCHED && change.sourceSql() != null
              ? "SELECT %s, count(*) %s GROUP BY %s".formatted(file, rows, buildRowIdentity())
              : "SELECT %s, 1::bigint %s".formatted(file, rows));
    }
    return "SELECT file_path, count(*), max(match_count) FROM (%s) AS changes (file_path, match_count) GROUP BY 1"
        .formatted(String.join(" UNION ALL ", branches));
  }

  private String buildUnchangedRowsSql() {
    String sql =
        "SELECT %s FROM %s WHERE "
            .formatted(
                columns.stream()
                    .map(column -> qualifyColumn(column.name()))
                    .collect(Collectors.joining(", ")),
                affectedItem);
    if (change.sourceSql() == null) {
      return sql + "(%s) IS NOT TRUE".formatted(change.condition().sql());
    }
    sql += buildNoMatch(change.sourceSql(), buildChangeCondition(MatchKind.MATCHED));
    if (change.clauses().stream()
        .anyMatch(clause -> clause.match() == MatchKind.NOT_MATCHED_BY_SOURCE)) {
      sql +=
          " AND NOT (%s AND %s)"
              .formatted(
                  buildNoMatch(change.sourceSql(), "TRUE"),
                  buildChangeCondition(MatchKind.NOT_MATCHED_BY_SOURCE));
    }
    return sql;
  }

  /** Returns the FROM and WHERE clauses of the rows that the clauses of {@code match} examine. */
  private String buildFromAndWhere(MatchKind match) {
    String source = change.sourceSql();
    return switch (match) {
      case MATCHED ->
          "FROM %s WHERE (%s)"
              .formatted(
                  source == null ? affectedItem : affectedItem + ", " + source,
                  change.condition().sql());
      case NOT_MATCHED_BY_TARGET ->
          "FROM %s WHERE %s".formatted(source, buildNoMatch(tableItem, "TRUE"));
      case NOT_MATCHED_BY_SOURCE ->
          "FROM %s WHERE %s".formatted(affectedItem, buildNoMatch(requireNonNull(source), "TRUE"));
    };
  }

  private String buildNoMatch(String fromList, String extraCondition) {
    return "NOT EXISTS (SELECT 1 FROM %s WHERE (%s) AND %s)"
        .formatted(fromList, change.condition().sql(), extraCondition);
  }

  /** Returns whether the first applicable clause of {@code match} changes a row; never NULL. */
  private String buildChangeCondition(MatchKind match) {
    return buildFirstApplicable(
        match, index -> change.clauses().get(index).action() != RowAction.NOTHING);
  }

  private String buildClauseCondition(int clauseIndex) {
    return buildFirstApplicable(
        change.clauses().get(clauseIndex).match(), index -> index == clauseIndex);
  }

  private String buildFirstApplicable(MatchKind match, IntPredicate isSelected) {
    StringBuilder cases = new StringBuilder();
    for (int index = 0; index < change.clauses().size(); index++) {
      RowClause clause = change.clauses().get(index);
      if (clause.match() == match) {
        cases.append(
            " WHEN %s THEN %s".formatted(clause.condition().sql(), isSelected.test(index)));
      }
    }
    return cases.isEmpty() ? "FALSE" : "CASE" + cases + " ELSE FALSE END";
  }

  private String buildRowIdentity() {
    return qualifyColumn(FILE_COLUMN) + ", " + qualifyColumn(POSITION_COLUMN);
  }

  private String qualifyColumn(String name) {
    return alias + "." + quoteIdentifier(name);
  }

  private boolean isMerge() {
    return change.command().equals("MERGE");
  }

  private ParsedQuery createQuery(String sql) {
    return new ParsedQuery(change.withClause() + " " + sql);
  }

  private SqlPlanner createPlanner(IdAllocator ids) {
    return new SqlPlanner(resolver, scope.getEvaluationContext(), ids);
  }
}
