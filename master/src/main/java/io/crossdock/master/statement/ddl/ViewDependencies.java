package io.crossdock.master.statement.ddl;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.crossdock.master.statement.query.BoundView;
import io.crossdock.master.statement.query.CatalogResolver;
import io.crossdock.master.statement.query.PlanEvaluator;
import io.crossdock.master.statement.query.StatementScope;
import io.crossdock.metadata.ClusterVersion;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.access.DependencyChecks;
import io.crossdock.metastore.access.PlannedViews;
import io.crossdock.metastore.catalog.Grants;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.catalog.StoredFunction;
import io.crossdock.metastore.catalog.ViewBinding;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.PlanNode;
import io.crossdock.rpc.VersionRange;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.ObjectKind;
import io.crossdock.sql.api.SqlPlanner;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Finds the relations that views read, and applies RESTRICT and CASCADE to those views. */
public final class ViewDependencies {
  private static final Set<ObjectKind> RELATION_KINDS =
      Set.of(ObjectKind.TABLE, ObjectKind.VIEW, ObjectKind.MATERIALIZED_VIEW, ObjectKind.SOURCE);

  public record ResolvedView(List<String> columnNames, ViewBinding binding) {}

  private ViewDependencies() {}

  public static ResolvedView resolveView(ParsedQuery query, StatementScope scope) {
    CatalogResolver resolver =
        new CatalogResolver(scope.withPlanEvaluator(PlanEvaluator.DESCRIBING));
    LogicalPlan plan =
        new SqlPlanner(resolver, scope.getEvaluationContext(), new IdAllocator())
            .planQuery(query, List.of());
    resolver.checkNoComputedPath();
    return new ResolvedView(
        plan.fields().stream().map(DataType.Field::name).toList(),
        new ViewBinding(
            scope.getEvaluationContext().timeZone(),
            query.operations(),
            resolver.getResolvedInputs(),
            true,
            resolver.getResolvedInputs().stream()
                .flatMap(input ->
                    Relations.findRelation(
                        scope.transaction(), input.schemaName(), input.writtenName().name())
                        .stream())
                .map(Relation::id)
                .distinct()
                .toList(),
            ClusterVersion.getVersion(scope.transaction()) < VersionRange.VERSION_5
                ? null
                : resolveFunctions(query.sql(), scope)));
  }

  private static List<QualifiedName> resolveFunctions(String sql, StatementScope scope) {
    try {
      return StoredFunction.resolveCalls(scope.transaction(), sql, scope.listUsableSchemas());
    } catch (QueryException _) {
      // The text of an earlier release is invalid now, and each use of its view reports that.
      return List.of();
    }
  }

  /** Binds the views of earlier formats to the functions that they call now. */
  public static void bindFunctions(StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    // Every new view writes a binding, and listing the relations would conflict with checkpoints.
    RelationIndex relations = new RelationIndex(transaction);
    transaction
        .list(ViewBinding.KEYSPACE)
        .forEach((viewId, binding) -> {
          if (binding.functions() == null) {
            Relation view = relations.findById(viewId).orElseThrow();
            List<QualifiedName> functions =
                resolveFunctions(requireNonNull(view.definitionSql()), scope.enterView(view));
            if (!functions.isEmpty()) {
              transaction.put(ViewBinding.KEYSPACE, viewId, binding.withFunctions(functions));
            }
          }
        });
  }

  /**
   * Returns {@code binding} with the time zone in which a stream has planned the same text, if no
   * literal depends on the zone. The stream can then continue with {@code view}.
   */
  static ViewBinding adoptPlannedTimeZone(
      Relation view, ViewBinding binding, StatementScope scope) {
    Function<ViewBinding, List<PlanNode>> planner =
        candidate -> BoundView.of(view, candidate).listPlans(scope);
    return PlannedViews.listTimeZones(scope.transaction(), requireNonNull(view.definitionSql()))
        .stream()
        .map(binding::withTimeZone)
        .filter(candidate -> {
          try {
            return candidate.equals(binding)
                || planner.apply(candidate).equals(planner.apply(binding));
          } catch (QueryException _) {
            // The owner of a replaced view can lack a privilege of the statement's user.
            return false;
          }
        })
        .findFirst()
        .orElse(binding);
  }

  /** Without RESTRICT or CASCADE the views remain, and read the next relation of the same name. */
  public static boolean affectsViews(Statement.Drop drop) {
    return RELATION_KINDS.contains(drop.kind()) && (drop.isRestrict() || drop.isCascade());
  }

  /** Drops the views that depend on the relations of {@code drop}, or for RESTRICT throws 2BP01. */
  public static void dropDependentViews(Statement.Drop drop, StatementScope scope) {
    ListMultimap<QualifiedName, Relation> viewsByInput = indexViewsByInput(scope);
    ListMultimap<String, Relation> viewsByInputId =
        indexViews(
            scope,
            view ->
                scope
                    .transaction()
                    .get(ViewBinding.KEYSPACE, view.id())
                    .map(ViewBinding::inputIds)
                    .orElse(List.of()));
    Deque<Relation> pendingRelations = new ArrayDeque<>();
    for (QualifiedName name : drop.names()) {
      Relations.findRelation(scope.transaction(), scope.resolveSchema(name), name.name())
          .ifPresent(pendingRelations::add);
    }
    Set<QualifiedName> droppedNames =
        new HashSet<>(pendingRelations.stream().map(ViewDependencies::getName).toList());
    while (!pendingRelations.isEmpty()) {
      Relation relation = pendingRelations.remove();
      List<Relation> views = new ArrayList<>(viewsByInput.get(getName(relation)));
      if (drop.isRestrict()) {
        checkNoDependents(relation, views, droppedNames, scope);
      } else {
        // dbt renames a model, drops it, and assumes that its views are gone, as in PostgreSQL.
        viewsByInputId.get(relation.id()).stream()
            .filter(view -> view.ownerName().equals(relation.ownerName()))
            .filter(view -> !readsSuccessor(view, relation, scope))
            .forEach(views::add);
      }
      for (Relation view : views) {
        if (droppedNames.add(getName(view))) {
          Relations.dropRelation(scope.transaction(), view);
          pendingRelations.add(view);
        }
      }
    }
  }

  /**
   * Returns whether {@code view} has moved from {@code relation} to the source or the swapped view
   * that has taken its name.
   */
  private static boolean readsSuccessor(Relation view, Relation relation, StatementScope scope) {
    MetadataTransaction transaction = scope.transaction();
    return (relation.kind() == Relation.Kind.SOURCE
            || transaction.get(Grants.ORIGINS, relation.id()).isPresent())
        && findInputs(view, scope).stream()
            .allMatch(input ->
                Relations.findRelation(transaction, input.schemaName(), input.writtenName().name())
                    .isPresent());
  }

  /** Returns the views whose text names {@code relation}. */
  static List<Relation> listReadingViews(Relation relation, StatementScope scope) {
    return indexViewsByInput(scope).get(getName(relation));
  }

  private static ListMultimap<QualifiedName, Relation> indexViewsByInput(StatementScope scope) {
    return indexViews(
        scope,
        view -> findInputs(view, scope).stream().map(ViewBinding.Input::qualifyName).toList());
  }

  private static <K> ListMultimap<K, Relation> indexViews(
      StatementScope scope, Function<Relation, List<K>> inputLister) {
    ListMultimap<K, Relation> viewsByInput = ArrayListMultimap.create();
    for (Relation relation : scope.transaction().list(Relations.KEYSPACE).values()) {
      if (relation.kind() == Relation.Kind.VIEW) {
        inputLister.apply(relation).forEach(input -> viewsByInput.put(input, relation));
      }
    }
    return viewsByInput;
  }

  private static void checkNoDependents(
      Relation relation,
      List<Relation> views,
      Set<QualifiedName> droppedNames,
      StatementScope scope) {
    List<QualifiedName> dependents =
        new ArrayList<>(DependencyChecks.listDependentOutputs(scope.transaction(), relation));
    views.forEach(view -> dependents.add(getName(view)));
    dependents.removeAll(droppedNames);
    if (!dependents.isEmpty()) {
      throw new QueryException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop \"%s\" because \"%s\" depends on it"
              .formatted(getName(relation), dependents.getFirst()));
    }
  }

  private static List<ViewBinding.Input> findInputs(Relation view, StatementScope scope) {
    try {
      return scope
          .transaction()
          .get(ViewBinding.KEYSPACE, view.id())
          .orElseGet(() ->
              resolveView(
                      new ParsedQuery(requireNonNull(view.definitionSql())), scope.enterView(view))
                  .binding())
          .inputs();
    } catch (QueryException _) {
      // The view has no binding and is already invalid.
      return List.of();
    }
  }

  private static QualifiedName getName(Relation relation) {
    return new QualifiedName(relation.schemaName(), relation.name());
  }
}
