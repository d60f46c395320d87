package io.crossdock.master.statement.query;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Relation.View;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.sql.optimizer.Optimizer;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One use of a stored view.
 *
 * @param binding null for a view of the first release that was invalid at every start of a master
 * @param columnNames the columns that the use selects, in its order
 * @param ignoresTimestamps whether FOR TIMESTAMP AS OF reads the current version, as it eventually
 *     does if its expression uses the clock
 */
public record BoundView(
    Relation relation,
    @Nullable ViewBinding binding,
    List<String> columnNames,
    MissingColumnPolicy missingColumnPolicy,
    boolean ignoresTimestamps) {

  /** What to do about a column of the binding that its relation no longer has. */
  public enum MissingColumnPolicy {
    /** Omit it after {@link BoundView#checkColumnsUnused}. */
    CHECK,
    OMIT,
    /** Keep its name and position. Such a plan cannot be executed. */
    PLACEHOLDER
  }

  /** The columns that a view returns, and the table columns on which they depend. */
  public record Columns(List<DataType.Field> outputs, List<TableColumn> inputs) {}

  public record Description(Columns columns, List<ViewBinding.Input> resolvedInputs) {}

  public static BoundView of(Relation view, MetadataView metadata) {
    return of(view, metadata.get(ViewBinding.KEYSPACE, view.id()).orElse(null));
  }

  public static BoundView of(Relation view, @Nullable ViewBinding binding) {
    return new BoundView(
        view, binding, requireNonNull(view.viewColumnNames()), MissingColumnPolicy.CHECK, false);
  }

  BoundView withColumnNames(List<String> names) {
    return new BoundView(relation, binding, names, missingColumnPolicy, ignoresTimestamps);
  }

  BoundView withPolicy(MissingColumnPolicy policy) {
    return new BoundView(relation, binding, columnNames, policy, ignoresTimestamps);
  }

  public BoundView withIgnoredTimestamps() {
    return new BoundView(relation, binding, columnNames, missingColumnPolicy, true);
  }

  View toPlannerView(CatalogResolver resolver) {
    return new View(
        new ParsedQuery(
                requireNonNull(relation.definitionSql()),
                false,
                binding == null ? List.of() : binding.operations())
            .addOperation(new ParsedQuery.SelectColumns(columnNames)),
        resolver,
        binding == null ? null : binding.timeZone());
  }

  /** Plans the view without running a query. Throws if the view is invalid. */
  public Description describePlan(StatementScope scope) {
    List<TableColumn> inputs = new ArrayList<>();
    CatalogResolver resolver =
        new CatalogResolver(
            scope.withPlanEvaluator(
                PlanEvaluator.createDescribing(
                    plan -> inputs.addAll(Optimizer.listReadColumns(plan)))));
    CatalogResolver viewResolver = resolver.createViewResolver(this);
    LogicalPlan plan = planQuery(resolver, viewResolver, scope);
    inputs.addAll(Optimizer.listReadColumns(plan.root()));
    return new Description(new Columns(plan.fields(), inputs), viewResolver.getResolvedInputs());
  }

  /** Returns the plan of the view, preceded by those of the queries that its planning would run. */
  public List<PlanNode> listPlans(StatementScope scope) {
    List<PlanNode> plans = new ArrayList<>();
    CatalogResolver resolver =
        new CatalogResolver(scope.withPlanEvaluator(PlanEvaluator.createDescribing(plans::add)));
    plans.add(planQuery(resolver, resolver.createViewResolver(this), scope).root());
    return plans;
  }

  private LogicalPlan planQuery(
      CatalogResolver resolver, CatalogResolver viewResolver, StatementScope scope) {
    QualifiedName name = resolver.addInternalScan(toPlannerView(viewResolver));
    return new SqlPlanner(resolver, scope.getEvaluationContext(), new IdAllocator())
        .planQuery(new ParsedQuery("SELECT * FROM " + name), List.of());
  }

  /**
   * Throws 42703 unless the view reads the same columns with and without the missing ones. A name
   * could otherwise resolve to a column of an enclosing query, and an alias to the next column.
   */
  void checkColumnsUnused(
      QualifiedName inputName, List<String> missingNames, StatementScope scope) {
    Columns actual = withPolicy(MissingColumnPolicy.OMIT).describePlan(scope).columns();
    try {
      if (actual.equals(
          withPolicy(MissingColumnPolicy.PLACEHOLDER).describePlan(scope).columns())) {
        return;
      }
    } catch (QueryException e) {
      // An error of class 42 means that an expression uses a placeholder, whose type is arbitrary.
      if (!e.getSqlState().getCode().startsWith("42")) {
        throw e;
      }
    }
    throw new QueryException(
        SqlState.UNDEFINED_COLUMN,
        "view \"%s\" depends on a column that no longer exists; relation \"%s\" lacks %s"
            .formatted(relation.name(), inputName, missingNames));
  }
}
