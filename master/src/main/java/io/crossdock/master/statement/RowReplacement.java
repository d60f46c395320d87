package io.crossdock.master.statement;

import static io.crossdock.sql.QualifiedName.quoteIdentifier;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.query.JobPlan;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.Split;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedExpression;
import io.crossdock.sql.SqlParser;
import io.crossdock.sql.SqlPlanner;
import io.crossdock.vector.QueryException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy-on-write change: {@code affectedFiles} are removed, and {@code rows} are written.
 *
 * @param rows the new rows, and the unchanged rows of the affected files
 * @param isRestricted selects the scans of {@code rows} that must read only the affected files
 * @param commandTag null to count the written rows
 */
record RowReplacement(
    PlannedQuery rows,
    Predicate<PlanNode.TableScan> isRestricted,
    Set<String> affectedFiles,
    @Nullable String commandTag) {
  /**
   * Plans INSERT ... REPLACE WHERE, which affects the files whose statistics admit matching rows.
   */
  static RowReplacement planReplaceWhere(
      Relation table,
      ParsedExpression condition,
      PlannedQuery newRows,
      List<Expression.Literal> parameters,
      StatementScope scope) {
    SqlPlanner planner =
        new SqlPlanner(new CatalogResolver(scope), scope.getEvaluationContext(), newRows.ids());
    String matchingSql =
        "SELECT * FROM %s.%s WHERE (%s)"
            .formatted(
                quoteIdentifier(table.schemaName()),
                quoteIdentifier(table.name()),
                condition.sql());
    PlanNode matching = planner.planQuery(SqlParser.parseQuery(matchingSql), parameters).root();
    LogicalPlan kept =
        planner.planQuery(SqlParser.parseQuery(matchingSql + " IS NOT TRUE"), parameters);
    List<PlanNode.TableScan> scans = kept.root().findNodes(PlanNode.TableScan.class);
    if (scans.size() != 1) {
      throw QueryException.createUnsupported("a subquery on a table in REPLACE WHERE");
    }
    Set<String> affectedFiles = new TreeSet<>();
    scope
        .resolveSplits(newRows.distribute(matching, scope))
        .splitsByScanId()
        .values()
        .forEach(splits -> splits.forEach(split -> affectedFiles.add(getPath(split))));
    return new RowReplacement(
        PlannedQuery.combinePlans(List.of(kept, newRows.logical()), newRows.ids()),
        scan -> scan.scanId() == scans.getFirst().scanId(),
        affectedFiles,
        null);
  }

  JobPlan restrictSplits(JobPlan job) {
    Map<Integer, List<Split>> splits = new HashMap<>(job.splitsByScanId());
    job.plan().stages().stream()
        .flatMap(stage -> stage.getScans().stream())
        .filter(isRestricted)
        .forEach(scan ->
            splits.computeIfPresent(
                scan.scanId(),
                (_, all) ->
                    all.stream().filter(split -> affectedFiles.contains(getPath(split))).toList()));
    return new JobPlan(job.plan(), splits, job.keyBoundsByScanId(), job.sizeFactor());
  }

  private static String getPath(Split split) {
    return ((Split.File) split).file().path();
  }
}
