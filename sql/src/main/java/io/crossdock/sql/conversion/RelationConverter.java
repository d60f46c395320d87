package io.crossdock.sql.conversion;

import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.Assignment;
import io.crossdock.plan.ScanSource;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.table.TableColumn;
import io.crossdock.sql.Relation;
import io.crossdock.sql.decorrelation.Decorrelator;
import io.crossdock.sql.decorrelation.ElementOrder;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.decorrelation.PartialFunctions;
import io.crossdock.sql.decorrelation.PlanCopier;
import io.crossdock.sql.stream.KeyedSources;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.sql.validation.QueryAnalyzer.ResolvedRelation;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalSort;
import org.apache.calcite.rel.logical.LogicalValues;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/** Converts the relational operators of the algebra. */
final class RelationConverter {
  private final QueryContext context;

  RelationConverter(QueryContext context) {
    this.context = context;
  }

  /** Like {@link #convertNode}, but CHAR fields have their trailing spaces. */
  ConvertedPlan convertClientResult(RelNode node) {
    ConvertedPlan plan = convertOutermostNode(node);
    PlanBuilder builder = new PlanBuilder(context, ElementOrder.orderResult(plan.node()));
    List<Column> fields =
        plan.fields().stream()
            .map(field -> builder.computeColumn(CharPadding.padValue(field)))
            .toList();
    return new ConvertedPlan(builder.getNode(), fields);
  }

  private ConvertedPlan convertOutermostNode(RelNode node) {
    return switch (node) {
      case LogicalProject project when !ValuesConverter.isValues(project) ->
          convertProject(project, convertOutermostNode(project.getInput()));
      case LogicalSort sort ->
          new LimitConverter(context, sort)
              .convertSort(convertOutermostNode(sort.getInput()), true);
      default -> convertNode(node);
    };
  }

  ConvertedPlan convertNode(RelNode node) {
    return switch (node) {
      case AlgebraNodes.RelationScan scan -> convertScan(scan);
      case AlgebraNodes.FromItem item -> {
        AlgebraNodes.WithQuery withQuery = item.getWithQuery();
        ConvertedPlan plan =
            withQuery == null
                ? convertNode(item.getInput())
                : context.withQueries.convertReference(context, withQuery, item.getInput());
        context.coercions.parameterTypes.confirmTypes();
        yield registerFromItem(item, plan);
      }
      case AlgebraNodes.RecursiveUnion union ->
          context.evaluateRecursion(union).createIterationPlan(context);
      case AlgebraNodes.WorkTableScan scan ->
          context.getWorkTableRows(scan.getWorkTable()).createPlan(context);
      case AlgebraNodes.Grouping grouping ->
          new GroupingConverter(context, grouping).convertGrouping();
      case LogicalValues _ -> new ConvertedPlan(LogicalNodes.SINGLE_ROW, List.of());
      case LogicalProject project ->
          ValuesConverter.isValues(project)
              ? new ValuesConverter(context).convertValues(project, null)
              : convertProject(project, convertNode(project.getInput()));
      case LogicalFilter filter -> {
        ConvertedPlan input = convertNode(filter.getInput());
        yield input.withNode(
            context.coercions.parameterTypes.inferProvisionally(() ->
                applyCondition(input.node(), input.fields(), filter.getCondition(), "WHERE")));
      }
      case LogicalJoin join -> convertJoin(join);
      case LogicalSort sort ->
          new LimitConverter(context, sort).convertSort(convertNode(sort.getInput()), false);
      case SetOp operation -> new SetOperationConverter(context).convertOperation(operation);
      default ->
          throw new IllegalStateException(
              "unexpected node in the algebra: " + node.getRelTypeName());
    };
  }

  private ConvertedPlan registerFromItem(AlgebraNodes.FromItem item, ConvertedPlan plan) {
    PlanNode node = plan.node();
    List<Column> columns = new ArrayList<>(plan.fields());
    if (item.hasRowMarker()) {
      columns.add(context.createColumn("row_marker", DataType.BOOLEAN));
      node = LogicalNodes.appendColumn(node, columns.getLast(), Expression.Literal.ofBoolean(true));
    }
    context.registerFromItems(item, columns);
    return new ConvertedPlan(node, plan.fields());
  }

  private ConvertedPlan convertScan(AlgebraNodes.RelationScan relationScan) {
    ResolvedRelation resolved = relationScan.getRelation();
    PlanNode node;
    switch (resolved.relation()) {
      case Relation.View view -> {
        RelNode query = Objects.requireNonNull(resolved.viewQuery()).root();

        ConvertedPlan plan =
            context.withQueries.convertView(
                relationScan,
                view.resolver().hasOtherPrivileges(),
                () -> context.coercions.runInTimeZone(view.timeZone(), () -> convertNode(query)));

        return plan.withNode(new PlanNode.Barrier(plan.node()));
      }
      case Relation.Scan scan -> {
        if (scan.source() instanceof ScanSource.Kafka(SourceDefinition source, _)) {
          return convertSource(scan, source);
        } else if (scan.source() instanceof ScanSource.TextFiles
            || scan.source() instanceof ScanSource.ParquetFiles) {
          return convertFiles(scan);
        }
        node =
            PlanNode.TableScan.of(
                context.ids.createScanId(),
                scan.source(),
                scan.columns().stream().map(this::createScanColumn).toList());
      }
      case Relation.Rows rows ->
          node =
              new PlanNode.Values(
                  rows.fields().stream()
                      .map(field -> context.createColumn(field.name(), field.type()))
                      .toList(),
                  rows.rows());
    }
    return new ConvertedPlan(node, node.getOutputColumns());
  }

  /** The scan has further columns, by which a window can follow the order of the records. */
  private ConvertedPlan convertFiles(Relation.Scan relation) {
    PlanNode scan =
        PlanNode.TableScan.of(
            context.ids.createScanId(),
            relation.source(),
            LogicalNodes.concatenate(relation.columns(), ElementOrder.RECORD_POSITION).stream()
                .map(this::createScanColumn)
                .toList());
    return new ConvertedPlan(scan, scan.getOutputColumns().subList(0, relation.columns().size()));
  }

  private ConvertedPlan convertSource(Relation.Scan relation, SourceDefinition source) {
    PlanNode.TableScan scan =
        PlanNode.TableScan.of(
            context.ids.createScanId(),
            relation.source(),
            source.listScanColumns().stream()
                .map(field -> createScanColumn(TableColumn.of(field.name(), field.type())))
                .toList());
    PlanBuilder builder = new PlanBuilder(context, scan);
    Map<String, Column> columns = new HashMap<>();
    for (PlanNode.ScanColumn scanned : scan.columns()) {
      Column column = scanned.column();
      // A bpchar column of an earlier release's source is a CHAR, but can have trailing spaces.
      columns.put(
          scanned.source().name(),
          column.type().isChar()
              ? builder.computeColumn(new Expression.Call("rtrim", List.of(column), column.type()))
              : column);
    }
    return new ConvertedPlan(
        source.primaryKey().isEmpty()
            ? builder.getNode()
            : KeyedSources.selectCurrentRows(builder.getNode(), columns, source, context.ids),
        relation.columns().stream()
            .map(column -> Objects.requireNonNull(columns.get(column.name())))
            .toList());
  }

  private PlanNode.ScanColumn createScanColumn(TableColumn source) {
    Column column = context.createColumn(source.name(), source.type());
    context.coercions.modifiers.recordScanColumn(column, source);
    return new PlanNode.ScanColumn(column, source);
  }

  private ConvertedPlan convertProject(LogicalProject project, ConvertedPlan input) {
    PlanBuilder builder = new PlanBuilder(context, input.node());
    RowMultiplier multiplier = new RowMultiplier(context, builder);
    ExpressionConverter converter =
        new ExpressionConverter(context, builder, input.fields(), multiplier, true);
    List<Expression> expressions = converter.convertExpressions(project.getProjects());
    multiplier.addUnnest();

    Map<Column, Assignment> assignments = new LinkedHashMap<>();
    Map<Column, Expression> untypedLiterals = new HashMap<>(input.untypedLiterals());
    List<Column> fields = new ArrayList<>();
    for (Expression expression : expressions) {
      Column column;
      // A repeated column gets a copy, because a grouping set can have one of them as its key.
      if (builder.isOutputColumn(expression) && !assignments.containsKey(expression)) {
        column = (Column) expression;
      } else {
        String name = AlgebraNodes.getColumnName(project, fields.size());
        column =
            context.createColumn(
                name, Coercions.isUntyped(expression) ? DataType.TEXT : expression.type());
      }
      if (expression instanceof Expression.Literal literal && Coercions.isUntyped(literal)) {
        untypedLiterals.put(column, literal);
        assignments.put(
            column, new Assignment(column, new Expression.Literal(DataType.TEXT, literal.value())));
      } else {
        assignments.put(column, new Assignment(column, expression));
      }
      context.coercions.modifiers.copyModifier(expression, column);
      fields.add(column);
    }
    // Sort keys that are not select items stay available to an enclosing query.
    Stream.concat(
            builder.getInputOrder().stream(),
            ElementOrder.findWindowOrder(builder.getNode()).stream())
        .forEach(key ->
            assignments.putIfAbsent(key.column(), new Assignment(key.column(), key.column())));
    return new ConvertedPlan(
        new PlanNode.Project(builder.getNode(), List.copyOf(assignments.values())),
        fields,
        untypedLiterals);
  }

  /**
   * Applies the conjuncts without subqueries first, so that subqueries see the fewest rows. In a
   * view, a partial function that is written after all subqueries sees only the rows that they
   * keep.
   */
  PlanNode applyCondition(
      PlanNode input, List<Column> fields, RexNode condition, String clauseName) {
    PlanBuilder builder = new PlanBuilder(context, input);
    ExpressionConverter converter = new ExpressionConverter(context, builder, fields, null);
    List<Expression> predicates = new ArrayList<>();
    List<RexNode> subqueryConjuncts = new ArrayList<>();
    int leadingCount = 0;
    for (RexNode conjunct : splitConjuncts(condition).toList()) {
      if (AlgebraNodes.containsSubquery(conjunct)) {
        subqueryConjuncts.add(conjunct);
        leadingCount = predicates.size();
      } else {
        predicates.add(converter.convertCondition(conjunct, clauseName));
      }
    }
    List<Expression> deferred =
        !subqueryConjuncts.isEmpty()
                && context.withQueries.isInView()
                && !context.resolver.isStreaming()
            ? PartialFunctions.removeDeferrable(predicates.subList(leadingCount, predicates.size()))
            : List.of();
    builder.setNode(LogicalNodes.addFilter(builder.getNode(), predicates));
    for (RexNode conjunct : subqueryConjuncts) {
      if (!new SubqueryConverter(context, builder, converter).tryFilteringJoin(conjunct)) {
        Expression predicate = converter.convertCondition(conjunct, clauseName);
        builder.setNode(new PlanNode.Filter(builder.getNode(), predicate));
      }
    }
    return PartialFunctions.addDeferredFilter(builder.getNode(), deferred);
  }

  private static Stream<RexNode> splitConjuncts(RexNode condition) {
    if (AlgebraNodes.findConstruct(condition) == Construct.Form.AND) {
      return ((RexCall) condition)
          .getOperands().stream().flatMap(RelationConverter::splitConjuncts);
    }
    return condition.isAlwaysTrue() ? Stream.of() : Stream.of(condition);
  }

  private ConvertedPlan convertJoin(LogicalJoin join) {
    ConvertedPlan left = convertNode(join.getLeft());
    ConvertedPlan right = convertNode(join.getRight());
    List<Column> fields = Stream.concat(left.fields().stream(), right.fields().stream()).toList();
    JoinType type = JoinType.valueOf(join.getJoinType().name());
    RexNode condition = join.getCondition();
    ConvertedPlan plan =
        AlgebraNodes.findConstruct(condition) instanceof Construct.JoinKind kind
            ? convertExtendedJoin(
                kind, type, left, right, ((RexCall) condition).getOperands().getFirst())
            : joinInputs(type, left.node(), right.node(), fields, condition);
    if (!plan.fields().equals(fields)) {
      context.registerFromItems(join, plan.fields());
    }
    return plan;
  }

  private ConvertedPlan convertExtendedJoin(
      Construct.JoinKind kind,
      JoinType type,
      ConvertedPlan left,
      ConvertedPlan right,
      RexNode condition) {
    List<Column> fields = LogicalNodes.concatenate(left.fields(), right.fields());
    if (kind == Construct.JoinKind.ASOF) {
      List<Expression> conjuncts = tryConvertConjuncts(fields, condition);
      if (conjuncts == null) {
        throw AsOfJoin.createUnsupportedCondition();
      }
      return new ConvertedPlan(
          new AsOfJoin(context, left.node(), right.node()).createJoin(type, conjuncts), fields);
    }
    PlanNode join =
        joinInputs(JoinType.valueOf(kind.name()), left.node(), right.node(), fields, condition)
            .node();
    // No name reaches these columns, but the algebra's row has their positions.
    List<Assignment> placeholders =
        right.fields().stream()
            .map(field ->
                new Assignment(context.copyColumn(field), Expression.Literal.ofNull(field.type())))
            .toList();
    return new ConvertedPlan(
        LogicalNodes.appendColumns(join, placeholders),
        LogicalNodes.concatenate(
            left.fields(), placeholders.stream().map(Assignment::column).toList()));
  }

  /**
   * Returns null if {@code condition} needs a column for each pair of rows, as a subquery or a
   * repeated volatile operand does.
   */
  private @Nullable List<Expression> tryConvertConjuncts(List<Column> fields, RexNode condition) {
    if (AlgebraNodes.containsSubquery(condition)) {
      return null;
    }
    PlanBuilder builder = new PlanBuilder(context, LogicalNodes.SINGLE_ROW);
    ExpressionConverter converter = new ExpressionConverter(context, builder, fields, null);
    List<Expression> conjuncts =
        Expressions.splitConjuncts(
            Expressions.combineConjuncts(
                splitConjuncts(condition)
                    .map(conjunct -> converter.convertCondition(conjunct, "JOIN/ON"))
                    .toList()));
    return builder.getNode().equals(LogicalNodes.SINGLE_ROW) ? conjuncts : null;
  }

  /** Joins on a condition over {@code fields}. The result can have other columns for them. */
  ConvertedPlan joinInputs(
      JoinType type, PlanNode left, PlanNode right, List<Column> fields, RexNode condition) {
    Decorrelator decorrelator = context.decorrelator;
    List<Expression> conjuncts = tryConvertConjuncts(fields, condition);
    if (conjuncts != null) {
      return new ConvertedPlan(decorrelator.createJoin(type, left, right, conjuncts, null), fields);
    }
    // An outer join's condition becomes a correlated filter on the side that can be unmatched.
    return switch (type) {
      case INNER ->
          new ConvertedPlan(
              applyCondition(
                  decorrelator.createJoin(type, left, right, List.of(), null),
                  fields,
                  condition,
                  "JOIN/ON"),
              fields);
      case LEFT, SEMI, ANTI -> joinMatches(type, left, right, fields, condition);
      case RIGHT -> joinMatches(JoinType.LEFT, right, left, fields, condition);
      default -> joinFully(left, right, fields, condition);
    };
  }

  private ConvertedPlan joinMatches(
      JoinType type, PlanNode outer, PlanNode inner, List<Column> fields, RexNode condition) {
    if (Collections.disjoint(OuterColumns.findOuterColumns(inner), outer.getOutputColumns())) {
      context.volatileCalls.markSingleEvaluation(inner);
    }
    return new ConvertedPlan(
        context.decorrelator.createJoin(
            type, outer, applyCondition(inner, fields, condition, "JOIN/ON"), List.of(), null),
        fields);
  }

  /** Plans a FULL JOIN as a left join, and the right rows that are not in its result. */
  private ConvertedPlan joinFully(
      PlanNode left, PlanNode right, List<Column> fields, RexNode condition) {
    Column rowId = context.createColumn("row_id", DataType.UUID);
    PlanNode rightRows =
        context.materializer.prepareForCopies(LogicalNodes.appendRowId(right, rowId));
    PlanNode leftJoin =
        context.materializer.prepareForCopies(
            joinMatches(JoinType.LEFT, left, rightRows, fields, condition).node());
    PlanCopier rightCopier = new PlanCopier(context.ids);
    PlanCopier joinCopier = new PlanCopier(context.ids);
    PlanNode unmatchedRows =
        PlanNode.Join.of(
            JoinType.ANTI,
            rightCopier.copyPlan(rightRows),
            joinCopier.copyPlan(leftJoin),
            new Expression.Comparison(
                ComparisonOperator.EQUAL, rightCopier.getCopy(rowId), joinCopier.getCopy(rowId)),
            null);
    List<Column> rightColumns = right.getOutputColumns();
    List<Expression> unmatchedValues =
        fields.stream()
            .<Expression>map(field ->
                rightColumns.contains(field)
                    ? rightCopier.getCopy(field)
                    : Expression.Literal.ofNull(field.type()))
            .toList();
    PlanNode union =
        context.concatenateRows(
            List.of(
                context.projectValues(leftJoin, fields),
                context.projectValues(unmatchedRows, unmatchedValues)));
    return new ConvertedPlan(union, union.getOutputColumns());
  }
}
