package io.crossdock.sql.validation;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructCall;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.WorkTable;
import io.crossdock.sql.validation.AlgebraNodes.WithQuery;
import io.crossdock.sql.validation.QueryAnalyzer.ResolvedRelation;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.plan.RelOptCluster;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.RelRoot;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSetOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Calcite's converter without its rewrites: subqueries stay in their expressions, and no rule runs.
 */
final class AlgebraConverter extends SqlToRelConverter {
  private static final RexBuilder REX_BUILDER = new RexBuilder(RowTypes.TYPE_FACTORY);
  private static final HepProgram EMPTY_PROGRAM = HepProgram.builder().build();
  private static final Config CONFIG =
      config()
          .withExpand(false)
          .withRemoveSortInSubQuery(false)
          .withRelBuilderConfigTransform(
              builder -> builder.withSimplify(false).withSimplifyValues(false).withBloat(-1));

  /** See {@link WithQuery#multipliesPlan}. */
  private static final int MAX_COPY_COUNT = 3;

  private final QueryValidator queryValidator;
  private final Function<String, ResolvedRelation> relationLoader;
  private final IdentityHashMap<SqlWithItem, WithQuery> withQueries = new IdentityHashMap<>();

  /**
   * The work tables of the recursive terms that are being converted, and their reference counts.
   */
  private final IdentityHashMap<SqlWithItem, Integer> workTableReferenceCounts =
      new IdentityHashMap<>();

  /** The WITH queries that the definition being converted inlines, at any depth. */
  private Multiset<WithQuery> inlinedQueries = HashMultiset.create();

  private int fromItemCount;

  AlgebraConverter(
      QueryValidator validator,
      CatalogReader catalog,
      Function<String, ResolvedRelation> relationLoader) {
    super(
        (_, _, _, _) -> {
          throw new IllegalStateException("QueryAnalyzer expands views");
        },
        validator,
        catalog,
        RelOptCluster.create(new HepPlanner(EMPTY_PROGRAM), REX_BUILDER),
        _ -> null,
        CONFIG);
    this.queryValidator = validator;
    this.relationLoader = relationLoader;
  }

  RelNode convertToAlgebra(SqlNode query) {
    return convertQueryRecursive(query, false, null).rel;
  }

  /** Returns the query of one expression over the FROM clause of {@code select}. */
  RelNode convertValue(SqlSelect select, SqlNode expression) {
    Blackboard blackboard = createBlackboard(queryValidator.getWhereScope(select), null, false);
    convertFrom(blackboard, select.getFrom());
    RexNode value = blackboard.convertExpression(expression);
    return LogicalProject.create(
        Objects.requireNonNull(blackboard.root),
        List.of(),
        List.of(value),
        List.of("value"),
        Set.of());
  }

  @Override
  public RelRoot convertWith(SqlWith with, boolean isTop) {
    if (!(with.withList.getFirst() instanceof WorkTable workTable)) {
      return convertQueryRecursive(with.body, false, null);
    }
    SqlCall union = (SqlCall) with.body;
    RelNode first = convertToAlgebra(workTable.query);
    workTableReferenceCounts.put(workTable, 0);
    RelNode next = convertToAlgebra(union.operand(1));
    if (!Objects.equals(workTableReferenceCounts.remove(workTable), 1)) {
      throw new QueryException(
          SqlState.INVALID_RECURSION,
          "the recursive term of query \"%s\" must refer to that query exactly once"
              .formatted(workTable.name.getSimple()));
    }
    return RelRoot.of(
        new AlgebraNodes.RecursiveUnion(
            first, next, getWithQuery(workTable), !((SqlSetOperator) union.getOperator()).isAll()),
        SqlKind.UNION);
  }

  private RelNode convertDefinition(WithQuery query, SqlWithItem item) {
    Multiset<WithQuery> enclosingQueries = inlinedQueries;
    inlinedQueries = HashMultiset.create();
    RelNode definition = convertToAlgebra(item.query);
    if (inlinedQueries.entrySet().stream().anyMatch(copies -> copies.getCount() > MAX_COPY_COUNT)) {
      query.markAsMultiplying();
    } else {
      enclosingQueries.addAll(inlinedQueries);
    }
    enclosingQueries.add(query);
    inlinedQueries = enclosingQueries;
    return definition;
  }

  private WithQuery getWithQuery(SqlWithItem item) {
    return withQueries.computeIfAbsent(item, WithQuery::new);
  }

  @Override
  protected void convertFrom(
      Blackboard blackboard, @Nullable SqlNode from, @Nullable List<String> fieldNames) {
    PlanningGuard.checkLimits();
    if (from == null || from.getKind() != SqlKind.AS) {
      super.convertFrom(blackboard, from, fieldNames);
      return;
    }
    // Each reference expands a WITH query again, so the count can be exponential in the text.
    Queries.checkFromItemCount(++fromItemCount);
    SqlValidatorNamespace namespace = queryValidator.getItemNamespace(from);
    SqlNode definition = namespace.resolve().getNode();
    WithQuery withQuery = null;
    RelNode input;
    switch (definition) {
      case null ->
          input =
              new AlgebraNodes.RelationScan(
                  cluster,
                  relationLoader.apply(((SqlIdentifier) SqlUtil.stripAs(from)).getSimple()));
      case WorkTable table -> {
        workTableReferenceCounts.merge(table, 1, Integer::sum);
        input =
            new AlgebraNodes.WorkTableScan(cluster, getWithQuery(table), namespace.getRowType());
      }
      case SqlWithItem item -> {
        withQuery = getWithQuery(item);
        // Each iteration evaluates a recursive term again.
        withQuery.addEvaluations(workTableReferenceCounts.isEmpty() ? 1 : 2);
        input = convertDefinition(withQuery, item);
      }
      default -> input = convertToAlgebra(definition);
    }
    blackboard.setRoot(
        new AlgebraNodes.FromItem(
            input, namespace, withQuery, queryValidator.hasRowMarker(namespace)),
        true);
  }

  @Override
  protected RelNode createJoin(
      Blackboard blackboard, RelNode left, RelNode right, RexNode condition, JoinRelType type) {
    return LogicalJoin.create(left, right, List.of(), condition, Set.of(), type);
  }

  @Override
  protected RelNode createAggregate(
      Blackboard blackboard,
      ImmutableBitSet keys,
      ImmutableList<ImmutableBitSet> groupingSets,
      List<AggregateCall> calls) {
    return new AlgebraNodes.Grouping(
        Objects.requireNonNull(blackboard.root), keys, groupingSets, calls);
  }

  @Override
  protected @Nullable RexNode convertExtendedExpression(SqlNode node, Blackboard blackboard) {
    PlanningGuard.countExpression();
    if (node.getKind() == SqlKind.AS) {
      return blackboard.convertExpression(SqlUtil.stripAs(node));
    }
    if (!(node instanceof ConstructCall call)) {
      return null;
    }
    if (call.getConstruct() == Construct.Form.QUERY) {
      return RexSubQuery.exists(convertToAlgebra(call.operand(0)));
    }
    return rexBuilder.makeCall(
        RowTypes.VALUE_TYPE,
        call.getOperator(),
        call.getOperandList().stream().map(blackboard::convertExpression).toList());
  }
}
