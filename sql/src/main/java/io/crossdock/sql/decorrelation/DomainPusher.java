package io.crossdock.sql.decorrelation;

import static io.crossdock.sql.decorrelation.LogicalNodes.concatenate;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.IdAllocator;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.sql.decorrelation.PredicateLifter.LiftedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decorrelates any subquery, after Neumann and Kemper's "Unnesting Arbitrary Queries". The domain
 * is the set of distinct values of the outer columns. It is joined to the subquery as far down as
 * necessary, and each operator above works per domain row.
 */
final class DomainPusher {
  /** A plan whose rows carry, in {@code domainColumns}, the outer values for which they exist. */
  private record DomainPlan(PlanNode node, List<Column> domainColumns) {}

  private final PlanNode domainSource;
  private final Set<Column> outerColumnSet;
  private final List<Column> outerColumns;
  private final IdAllocator ids;
  private final VolatileCalls volatileCalls;

  DomainPusher(OuterRows outerRows, IdAllocator ids, VolatileCalls volatileCalls) {
    this.volatileCalls = volatileCalls;
    domainSource = outerRows.domainSource();
    outerColumns = outerRows.keys();
    outerColumnSet = Set.copyOf(outerColumns);
    this.ids = ids;
  }

  LiftedPlan joinDomain(PlanNode subquery) {
    DomainPlan plan = pushDomain(subquery);
    return new LiftedPlan(plan.node(), createEqualities(outerColumns, plan.domainColumns()));
  }

  private DomainPlan createDomain() {
    PlanCopier copier = new PlanCopier(ids);
    PlanNode source = copier.copyPlan(domainSource);
    List<Column> columns = outerColumns.stream().map(copier::getCopy).toList();
    return new DomainPlan(LogicalNodes.createAggregate(source, columns, List.of()), columns);
  }

  private boolean needsDomain(PlanNode node) {
    return OuterColumns.readsAny(node, outerColumnSet)
        || volatileCalls.hasUncorrelatedCall(node, outerColumnSet);
  }

  private DomainPlan pushDomain(PlanNode node) {
    if (!needsDomain(node)) {
      DomainPlan domain = createDomain();
      return node.equals(LogicalNodes.SINGLE_ROW)
          ? domain
          : new DomainPlan(
              PlanNode.Join.of(JoinType.INNER, node, domain.node(), null, null),
              domain.domainColumns());
    }
    return switch (node) {
      case PlanNode.Join join -> pushIntoJoin(join);
      case PlanNode.UnionAll union -> pushIntoUnion(union);
      default -> applyPerDomainRow(node, pushDomain(node.getInputs().getFirst()));
    };
  }

  private DomainPlan applyPerDomainRow(PlanNode node, DomainPlan input) {
    List<Column> keys = input.domainColumns();
    if (node instanceof PlanNode.Expand expand) {
      List<Column> outputs = createDomainColumns();
      return new DomainPlan(
          new PlanNode.Expand(
              input.node(),
              concatenate(expand.outputs(), outputs),
              expand.projections().stream()
                  .map(projection -> Stream.concat(projection.stream(), keys.stream()).toList())
                  .toList()),
          outputs);
    } else if (node instanceof PlanNode.Aggregate aggregate && aggregate.groupKeys().isEmpty()) {
      DomainPlan domain = createDomain();
      return new DomainPlan(
          LogicalNodes.joinAggregates(
              domain.node(),
              input.node(),
              keys,
              aggregate.calls(),
              createEqualities(domain.domainColumns(), keys),
              ids),
          domain.domainColumns());
    }
    PlanNode result =
        switch (node) {
          // The subquery contains all references to correlated rows, so all get the domain.
          case PlanNode.Materialize materialize ->
              new PlanNode.Materialize(
                  materialize.id(), input.node(), input.node().getOutputColumns());
          case PlanNode.Barrier _ -> new PlanNode.Barrier(input.node());
          case PlanNode.Filter filter ->
              new PlanNode.Filter(input.node(), bindOuterColumns(filter.predicate(), keys));
          case PlanNode.Project project ->
              new PlanNode.Project(
                  input.node(),
                  concatenate(
                      project.assignments().stream()
                          .map(assignment ->
                              new Assignment(
                                  assignment.column(),
                                  bindOuterColumns(assignment.expression(), keys)))
                          .toList(),
                      PlanNode.Project.ofColumns(input.node(), keys).assignments()));
          case PlanNode.Unnest unnest ->
              new PlanNode.Unnest(
                  input.node(),
                  unnest.arrays().stream().map(array -> bindOuterColumns(array, keys)).toList(),
                  unnest.elementColumns(),
                  unnest.ordinalityColumn(),
                  unnest.isOuter());
          default ->
              Objects.requireNonNull(LogicalNodes.applyPerPartition(node, input.node(), keys, ids));
        };
    return new DomainPlan(result, keys);
  }

  /** A side needs the domain if it reads outer columns, or if its unmatched rows are returned. */
  private DomainPlan pushIntoJoin(PlanNode.Join join) {
    JoinType type = join.type();
    boolean pushesRight = type.tracksBuildMatches() || needsDomain(join.right());
    boolean pushesLeft =
        !pushesRight
            || (type != JoinType.INNER && type != JoinType.RIGHT)
            || needsDomain(join.left());
    DomainPlan left = pushesLeft ? pushDomain(join.left()) : new DomainPlan(join.left(), List.of());
    DomainPlan right =
        pushesRight ? pushDomain(join.right()) : new DomainPlan(join.right(), List.of());
    List<Column> keys =
        pushesLeft && type != JoinType.RIGHT ? left.domainColumns() : right.domainColumns();
    List<Expression> conjuncts =
        pushesLeft && pushesRight
            ? createEqualities(left.domainColumns(), right.domainColumns())
            : new ArrayList<>();
    Expressions.splitConjuncts(join.filter())
        .forEach(conjunct -> conjuncts.add(bindOuterColumns(conjunct, keys)));
    PlanNode result =
        LogicalNodes.createJoin(type, left.node(), right.node(), conjuncts, join.markColumn());
    if (type != JoinType.FULL) {
      return new DomainPlan(result, keys);
    }
    List<Column> outputs = createDomainColumns();
    return new DomainPlan(
        LogicalNodes.appendColumns(
            result,
            IntStream.range(0, outputs.size())
                .mapToObj(i ->
                    new Assignment(
                        outputs.get(i),
                        new Expression.Coalesce(
                            List.of(keys.get(i), right.domainColumns().get(i)))))
                .toList()),
        outputs);
  }

  private DomainPlan pushIntoUnion(PlanNode.UnionAll union) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      DomainPlan plan = pushDomain(input);
      inputs.add(
          PlanNode.Project.ofColumns(
              plan.node(), concatenate(input.getOutputColumns(), plan.domainColumns())));
    }
    List<Column> outputs = createDomainColumns();
    return new DomainPlan(
        new PlanNode.UnionAll(inputs, concatenate(union.outputs(), outputs)), outputs);
  }

  private List<Column> createDomainColumns() {
    return outerColumns.stream()
        .map(column -> ids.createColumn(column.name(), column.type()))
        .toList();
  }

  private Expression bindOuterColumns(Expression expression, List<Column> domainColumns) {
    Map<Column, Column> replacements = new HashMap<>();
    for (int i = 0; i < outerColumns.size(); i++) {
      replacements.put(outerColumns.get(i), domainColumns.get(i));
    }
    return Expressions.replaceColumns(expression, replacements);
  }

  private static List<Expression> createEqualities(List<Column> left, List<Column> right) {
    List<Expression> equalities = new ArrayList<>();
    for (int i = 0; i < left.size(); i++) {
      equalities.add(
          new Expression.Comparison(ComparisonOperator.NOT_DISTINCT, left.get(i), right.get(i)));
    }
    return equalities;
  }
}
