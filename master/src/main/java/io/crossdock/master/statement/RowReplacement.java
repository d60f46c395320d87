package io.crossdock.master.statement;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.query.JobPlan;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.sql.ParsedExpression;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The copy-on-write part of INSERT ... REPLACE WHERE: the files that can contain matching rows are
 * removed, and their other rows are written again beside the new ones.
 *
 * @param keptRows the table's rows for which the condition is not true
 * @param scanId the scan of {@code keptRows}, which must read only {@code affectedFiles}
 */
record RowReplacement(PlanNode keptRows, int scanId, Set<String> affectedFiles) {
  /** Plans with the column ids of {@code newRows}, so that both can be one plan. */
  static RowReplacement planReplacement(
      Relation table,
      ParsedExpression condition,
      PlannedQuery newRows,
      List<Expression.Literal> parameters,
      StatementScope scope) {
    SqlPlanner planner =
        new SqlPlanner(scope.getRelationResolver(), scope.getEvaluationContext(), newRows.ids());
    String matchingSql =
        "SELECT * FROM %s.%s WHERE (%s\n)"
            .formatted(
                quoteIdentifier(table.schemaName()),
                quoteIdentifier(table.name()),
                condition.sql());
    PlanNode matching = planner.planQuery(SqlParser.parseQuery(matchingSql), parameters).root();
    PlanNode kept =
        planner.planQuery(SqlParser.parseQuery(matchingSql + " IS NOT TRUE"), parameters).root();
    List<PlanNode.TableScan> scans = kept.findNodes(PlanNode.TableScan.class);
    if (scans.size() != 1) {
      throw QueryException.createUnsupported("a subquery on a table in REPLACE WHERE");
    }
    Set<String> affectedFiles = new TreeSet<>();
    scope
        .resolveSplits(newRows.distribute(matching, scope))
        .splitsByScanId()
        .values()
        .forEach(splits -> splits.forEach(split -> affectedFiles.add(getPath(split))));
    return new RowReplacement(kept, scans.getFirst().scanId(), affectedFiles);
  }

  /** Returns the plan of all rows to write. */
  PlanNode addKeptRows(PlannedQuery newRows) {
    List<Column> outputs =
        keptRows.getOutputColumns().stream()
            .map(column -> newRows.ids().createColumn(column.name(), column.type()))
            .toList();
    return new PlanNode.UnionAll(List.of(keptRows, newRows.logical().root()), outputs);
  }

  JobPlan restrictSplits(JobPlan job) {
    Map<Integer, List<Split>> splits = new HashMap<>(job.splitsByScanId());
    splits.computeIfPresent(
        scanId,
        (_, all) -> all.stream().filter(split -> affectedFiles.contains(getPath(split))).toList());
    return new JobPlan(job.plan(), splits, job.sizeFactor());
  }

  private static String getPath(Split split) {
    return ((Split.File) split).file().path();
  }

  private static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
