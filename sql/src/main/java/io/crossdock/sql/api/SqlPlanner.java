package io.crossdock.sql.api;

import io.crossdock.plan.DistributedPlan;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.RelationResolver;
import io.crossdock.sql.Statement;
import io.crossdock.sql.conversion.QueryConverter;
import io.crossdock.sql.parser.QueryTemplate;
import io.crossdock.sql.validation.QueryAnalyzer;
import io.crossdock.storage.FeatureFlag;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Turns the query of one statement into a logical plan. Every method throws {@code QueryException}
 * for an invalid query. Not thread-safe.
 *
 * <p>A parameter is a typed literal or comes from {@link #createUntypedParameter}. To describe a
 * statement, plan it with a NULL of the declared type or of type UNKNOWN for each parameter.
 */
public final class SqlPlanner {
  private final RelationResolver resolver;
  private final EvaluationContext context;
  private final IdAllocator ids;

  public SqlPlanner(RelationResolver resolver, EvaluationContext context, IdAllocator ids) {
    this.resolver = resolver;
    this.context = context;
    this.ids = ids;
  }

  /** Returns a parameter that takes its type from its context, as a quoted literal does. */
  public static Literal createUntypedParameter(String text) {
    return new Literal(DataType.UNKNOWN, ScalarValue.ofText(text));
  }

  /**
   * Loads and exercises the planner's classes, which takes about a second. Passes on the sample
   * plans.
   */
  public static void warmUp(Consumer<DistributedPlan> planConsumer) {
    PlannerWarmUp.planSampleQueries(planConsumer);
  }

  public LogicalPlan planQuery(ParsedQuery query, List<Literal> parameters) {
    return createPlan(
        query.sql(),
        parameters,
        (converter, analyzer) -> converter.convertQuery(analyzer.analyzeQuery(query)));
  }

  /** Like {@link #planQuery}, for rows that are returned to a client and not stored. */
  public LogicalPlan planClientQuery(ParsedQuery query, List<Literal> parameters) {
    return createPlan(
        query.sql(),
        parameters,
        (converter, analyzer) -> converter.convertClientQuery(analyzer.analyzeQuery(query)));
  }

  /** Returns the same plan as without {@code cache}. */
  public LogicalPlan planClientQuery(
      ParsedQuery query, List<Literal> parameters, AnalysisCache cache) {
    if (query.sql().length() > AnalysisCache.MAX_SQL_LENGTH
        || !query.equals(new ParsedQuery(query.sql()))
        || !FeatureFlag.ANALYSIS_REUSE.isEnabled()) {
      return planClientQuery(query, parameters);
    }
    QueryTemplate template =
        parameters.isEmpty()
            ? QueryTemplate.extractLiterals(query.sql())
            : new QueryTemplate(query.sql(), parameters);
    LogicalPlan plan =
        createPlan(
            template.sql(),
            template.values(),
            (converter, analyzer) ->
                converter.convertClientQuery(
                    cache.analyzeQuery(template.sql(), analyzer, resolver)));
    return parameters.isEmpty()
        ? new LogicalPlan(plan.root(), plan.fields(), List.of(), plan.modifiers())
        : plan;
  }

  /**
   * Returns a plan that outputs the rows to insert, with one column per table column.
   *
   * @param columnNames the columns that the query supplies; empty for the leading ones
   */
  public LogicalPlan planInsert(
      ParsedQuery query,
      List<TableColumn> tableColumns,
      List<String> columnNames,
      List<Literal> parameters) {
    return createPlan(
        query.sql(),
        parameters,
        (converter, analyzer) ->
            converter.convertInsert(analyzer.analyzeQuery(query), tableColumns, columnNames));
  }

  /**
   * Returns the input of the write that applies {@code change}: one column per table column, then
   * the row lineage, then the {@link io.crossdock.plan.PlanNode.ChangeColumns}.
   *
   * @param target the statement's table, with its schema
   */
  public LogicalPlan planRowChange(
      Statement.ChangeRows change,
      QualifiedName target,
      boolean writesDeletionVectors,
      List<Literal> parameters) {
    return createPlan(
        change.sql(),
        parameters,
        (converter, analyzer) ->
            converter.convertRowChange(
                analyzer.analyzeRowChange(change.sql(), target), writesDeletionVectors));
  }

  private LogicalPlan createPlan(
      String sql,
      List<Literal> parameters,
      BiFunction<QueryConverter, QueryAnalyzer, LogicalPlan> conversion) {
    try {
      return PlanningGuard.runPhase(
          sql.length(),
          () ->
              conversion.apply(
                  new QueryConverter(resolver, context, ids, parameters),
                  new QueryAnalyzer(
                      resolver,
                      node ->
                          new QueryConverter(resolver, context, ids, parameters)
                              .deriveType(node))));
    } catch (StackOverflowError _) {
      // The parser bounds explicit nesting, but not chains of joins, set operations or views.
      throw new QueryException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
    }
  }
}
