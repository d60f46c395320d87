package io.crossdock.worker.stream;

import com.google.common.collect.Sets;
import com.google.common.math.LongMath;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.SortKey;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the joins of a stream so that a build side keeps the rows on which an expression fails,
 * with the message in a further column. The join raises it, so only the events that match such a
 * row fail. If the error leaves those events unknown, or affects others too, the other rows are
 * computed without the row, and an <i>omission query</i> returns its message. An error still fails
 * the build in another role's view, and in a single row that every event would need.
 *
 * <p>The <i>exact</i> columns of a node decide which events match, or which rows another role's
 * view shows, and so never get a substitute value.
 */
final class DeferredErrors {
  private static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(
          WindowCall.FrameMode.ROWS,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING, null),
          WindowCall.Exclusion.NO_OTHERS);

  private static final int MAX_MESSAGES_PER_QUERY = 100;

  private static final Set<String> INFALLIBLE_AGGREGATES =
      Set.of("count", "min", "max", "any_value", "min_by", "max_by");

  /**
   * A plan with the output columns of the original.
   *
   * @param omissionQueries by join of {@code plan}, the queries whose only column has the messages
   *     of the omitted rows
   */
  record Result(PlanNode plan, Map<PlanNode.Join, List<PlanNode>> omissionQueries) {}

  private final List<PlanNode> omissionQueries = new ArrayList<>();

  /** The undefined columns whose value is exact unless it is NULL. */
  private final Set<Column> nullOnErrorColumns = new HashSet<>();

  /** Outside every plan's ids. */
  private int nextColumnId = 1 << 30;

  /**
   * A plan that has at least the columns of the original.
   *
   * @param errors a row has failed if any of these columns is not NULL
   * @param undefinedColumns their values are arbitrary in a row that has failed
   */
  private record Rewrite(PlanNode plan, List<Column> errors, Set<Column> undefinedColumns) {
    Rewrite(PlanNode unchangedPlan) {
      this(unchangedPlan, List.of(), Set.of());
    }

    Rewrite withPlan(PlanNode newPlan) {
      return new Rewrite(newPlan, errors, undefinedColumns);
    }
  }

  private DeferredErrors() {}

  static Result rewritePlan(PlanNode root) {
    Map<PlanNode.Join, List<PlanNode>> queriesByJoin = new HashMap<>();
    return new Result(rewriteProbeSide(root, queriesByJoin), queriesByJoin);
  }

  private static PlanNode rewriteProbeSide(
      PlanNode node, Map<PlanNode.Join, List<PlanNode>> queriesByJoin) {
    // Without a condition, every event would match the row.
    if (!(node instanceof PlanNode.Join join) || findConditionColumns(join).isEmpty()) {
      return node.mapInputs(input ->
          input.equals(node.getInputs().getFirst())
              ? rewriteProbeSide(input, queriesByJoin)
              : input);
    }
    DeferredErrors rewriter = new DeferredErrors();
    Rewrite build = rewriter.rewriteNode(join.right(), findMatchingColumns(join));
    // The join's own filter comes first, because it decides which rows an event matches.
    Expression filter =
        rewriter.acceptFailedRows(join.filter(), build.errors(), build.undefinedColumns());
    List<Expression> deferred = selectDeferredConjuncts(filter, Set.of());
    List<Expression> conjuncts = relaxConjuncts(filter, deferred);
    for (Column error : build.errors()) {
      conjuncts.add(new Expression.Call("raise_data_error", List.of(error), DataType.BOOLEAN));
    }
    conjuncts.addAll(deferred);
    PlanNode.Join result =
        rebuildJoin(
            join, rewriteProbeSide(join.left(), queriesByJoin), build.plan(), conjuncts, List.of());
    queriesByJoin.put(result, rewriter.omissionQueries);
    return result;
  }

  private Rewrite rewriteNode(PlanNode node, Set<Column> exactColumns) {
    // If the row has a join key, its failed expressions affect only the events that match it.
    boolean isMatchedByKey =
        (node instanceof PlanNode.Project || node instanceof PlanNode.Filter)
            && !Collections.disjoint(node.getOutputColumns(), exactColumns);
    if (returnsSingleRow(node) && !isMatchedByKey) {
      return new Rewrite(node);
    }
    return switch (node) {
      case PlanNode.TableScan scan -> rewriteScan(scan);
      case PlanNode.Filter filter -> rewriteFilter(filter, exactColumns);
      case PlanNode.Project project -> rewriteProject(project, exactColumns);
      case PlanNode.Aggregate aggregate -> rewriteAggregate(aggregate, exactColumns);
      case PlanNode.Join join -> rewriteJoin(join, exactColumns);
      case PlanNode.Sort sort -> passErrors(sort, List.of(), exactColumns);
      case PlanNode.Unnest unnest -> passErrors(unnest, unnest.arrays(), exactColumns);
      case PlanNode.TimeWindow window ->
          passErrors(window, List.of(window.timeColumn()), exactColumns);
      case PlanNode.TopN topN -> rewriteLimit(topN, topN.keys(), 0, topN.count(), exactColumns);
      case PlanNode.Limit limit ->
          rewriteLimit(
              limit, findSortKeys(limit.input()), limit.offset(), limit.count(), exactColumns);
      case PlanNode.Window window -> rewriteWindow(window, exactColumns);
      case PlanNode.Expand expand -> rewriteExpand(expand, exactColumns);
      case PlanNode.UnionAll union -> rewriteUnion(union, exactColumns);
      default -> new Rewrite(node);
    };
  }

  /** Such a row is a parameter of the query, and any substitute would change every result. */
  private static boolean returnsSingleRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _, PlanNode.Filter _ -> returnsSingleRow(node.getInputs().getFirst());
      case PlanNode.Aggregate aggregate -> aggregate.groupKeys().isEmpty();
      case PlanNode.TopN topN -> topN.count() == 1;
      case PlanNode.Limit limit -> limit.count() == 1;
      default -> false;
    };
  }

  /** Removes the rows that have failed. */
  private Rewrite omitFailedRows(Rewrite input) {
    if (input.errors().isEmpty()) {
      return input;
    }
    Expression message = selectFirstMessage(input.errors());
    addOmissionQuery(input.plan(), message);
    return new Rewrite(new PlanNode.Filter(input.plan(), new Expression.IsNull(message)));
  }

  /** Removes the rows on which one of {@code values} fails. They must read only exact columns. */
  private Rewrite omitFailingRows(Rewrite input, List<Expression> values) {
    List<Expression> messages =
        values.stream()
            .filter(value -> FunctionRegistry.canFail(value) && !isRedacted(value))
            .map(DeferredErrors::catchError)
            .toList();
    if (messages.isEmpty()) {
      return input;
    }
    Expression succeeds = new Expression.IsNull(selectFirstMessage(messages));
    // A row that has failed before may not exist, so its values must not be quoted.
    addOmissionQuery(
        new PlanNode.Filter(input.plan(), new Expression.Not(succeeds)),
        selectFirstMessage(Stream.concat(input.errors().stream(), messages.stream()).toList()));
    return input.withPlan(new PlanNode.Filter(input.plan(), succeeds));
  }

  /** {@code message} is NULL for the {@code rows} that have not failed. */
  private void addOmissionQuery(PlanNode rows, Expression message) {
    Column error = createErrorColumn();
    PlanNode messages =
        new PlanNode.Filter(
            new PlanNode.Project(rows, List.of(new PlanNode.Assignment(error, message))),
            new Expression.Not(new Expression.IsNull(error)));
    omissionQueries.add(
        new PlanNode.TopN(
            new PlanNode.Aggregate(messages, List.of(error), List.of(), AggregateStep.SINGLE),
            List.of(SortKey.ofAscending(error)),
            MAX_MESSAGES_PER_QUERY));
  }

  /** Rewrites a node that outputs its input's columns, and needs the exact {@code values}. */
  private Rewrite passErrors(PlanNode node, List<Expression> values, Set<Column> exactColumns) {
    Set<Column> exactInputs = new HashSet<>(exactColumns);
    values.forEach(value -> Expressions.collectColumns(value, exactInputs));
    Rewrite input = omitFailingRows(rewriteNode(node.getInputs().getFirst(), exactInputs), values);
    return input.withPlan(node.mapInputs(_ -> input.plan()));
  }

  private Rewrite rewriteScan(PlanNode.TableScan scan) {
    List<Expression> deferred = selectDeferredConjuncts(scan.filter(), Set.of());
    PlanNode plan =
        new PlanNode.TableScan(
            scan.scanId(),
            scan.source(),
            scan.columns(),
            Expressions.combineConjuncts(omitConjuncts(scan.filter(), deferred)),
            uniteColumns(
                scan.outputs(), Expressions.findColumns(Expressions.combineConjuncts(deferred))),
            scan.isReplicated());
    return applyConjuncts(new Rewrite(plan), deferred);
  }

  private Rewrite rewriteFilter(PlanNode.Filter filter, Set<Column> exactColumns) {
    Rewrite input =
        rewriteNode(
            filter.input(),
            isRedacted(filter.predicate())
                ? Sets.union(exactColumns, Expressions.findColumns(filter.predicate()))
                : exactColumns);
    List<Expression> deferred =
        selectDeferredConjuncts(filter.predicate(), input.undefinedColumns());
    Expression retained = Expressions.combineConjuncts(omitConjuncts(filter.predicate(), deferred));
    PlanNode plan = retained == null ? input.plan() : new PlanNode.Filter(input.plan(), retained);
    return applyConjuncts(new Rewrite(plan, input.errors(), input.undefinedColumns()), deferred);
  }

  /** Keeps the rows that satisfy {@code conjuncts}, fail in them, or have failed before. */
  private Rewrite applyConjuncts(Rewrite input, List<Expression> conjuncts) {
    Expression predicate = Expressions.combineConjuncts(conjuncts);
    if (predicate == null) {
      return input;
    }
    Column error = createErrorColumn();
    List<Expression> messages = new ArrayList<>(input.errors());
    messages.add(catchError(predicate));
    List<PlanNode.Assignment> assignments = passColumns(input.plan().getOutputColumns());
    assignments.add(new PlanNode.Assignment(error, selectFirstMessage(messages)));
    return new Rewrite(
        new PlanNode.Filter(
            new PlanNode.Project(input.plan(), assignments),
            selectUnlessFailed(error, predicate, Expression.Literal.ofBoolean(true))),
        List.of(error),
        input.undefinedColumns());
  }

  private Rewrite rewriteProject(PlanNode.Project project, Set<Column> exactColumns) {
    Predicate<PlanNode.Assignment> isExact =
        assignment ->
            exactColumns.contains(assignment.column()) || isRedacted(assignment.expression());
    List<Expression> exactValues =
        project.assignments().stream()
            .filter(isExact)
            .map(PlanNode.Assignment::expression)
            .toList();
    Set<Column> exactInputs = new HashSet<>();
    exactValues.forEach(value -> Expressions.collectColumns(value, exactInputs));
    Rewrite input = omitFailingRows(rewriteNode(project.input(), exactInputs), exactValues);

    List<PlanNode.Assignment> assignments = passColumns(input.errors());
    List<Column> errors = new ArrayList<>(input.errors());
    Set<Column> undefinedColumns = new HashSet<>();
    for (PlanNode.Assignment assignment : project.assignments()) {
      Expression value = assignment.expression();
      if (!isExact.test(assignment) && isUncertain(value, input.undefinedColumns())) {
        undefinedColumns.add(assignment.column());
        if ((value instanceof Column column && nullOnErrorColumns.contains(column))
            || !readsAnyColumn(value, input.undefinedColumns())) {
          nullOnErrorColumns.add(assignment.column());
        }
        if (FunctionRegistry.canFail(value)) {
          errors.add(createErrorColumn());
          assignments.add(new PlanNode.Assignment(errors.getLast(), catchError(value)));
          value = Expressions.selectIf(new Expression.IsNull(catchError(value)), value);
        }
      }
      assignments.add(new PlanNode.Assignment(assignment.column(), value));
    }
    return new Rewrite(new PlanNode.Project(input.plan(), assignments), errors, undefinedColumns);
  }

  /** A group has failed if one of its rows or results has. */
  private Rewrite rewriteAggregate(PlanNode.Aggregate aggregate, Set<Column> exactColumns) {
    Set<Column> results =
        aggregate.calls().stream().map(AggregateCall::output).collect(Collectors.toSet());
    Rewrite input = rewriteNode(aggregate.input(), exactColumns);
    if (aggregate.step() != AggregateStep.SINGLE) {
      return new Rewrite(aggregate.mapInputs(_ -> omitFailedRows(input).plan()));
    }
    boolean keepsErrors =
        !Collections.disjoint(aggregate.groupKeys(), exactColumns)
            && Collections.disjoint(results, exactColumns);
    Rewrite rows = keepsErrors ? input : omitFailedRows(input);
    List<AggregateCall> calls = new ArrayList<>();
    List<Column> errors = new ArrayList<>();
    for (Column inputError : rows.errors()) {
      errors.add(createErrorColumn());
      calls.add(AggregateCall.of(errors.getLast(), "min", List.of(inputError)));
    }
    for (AggregateCall call : aggregate.calls()) {
      if (canCatchErrors(call.name(), call.arguments())) {
        errors.add(createErrorColumn());
        calls.add(prefixCall(call, AggregateRegistry.NULL_ON_ERROR_PREFIX, call.output()));
        calls.add(prefixCall(call, AggregateRegistry.ERROR_MESSAGE_PREFIX, errors.getLast()));
      } else {
        calls.add(call);
      }
    }
    Rewrite groups =
        new Rewrite(
            new PlanNode.Aggregate(rows.plan(), aggregate.groupKeys(), calls, aggregate.step()),
            errors,
            errors.isEmpty() ? Set.of() : Sets.union(rows.undefinedColumns(), results));
    return keepsErrors ? groups : omitFailedRows(groups);
  }

  private static boolean canCatchErrors(String name, List<Expression> arguments) {
    return AggregateRegistry.isAggregate(name)
        && !INFALLIBLE_AGGREGATES.contains(name)
        && AggregateRegistry.resolve(name, arguments.stream().map(Expression::type).toList())
            .isMergeable();
  }

  private static AggregateCall prefixCall(AggregateCall call, String prefix, Column output) {
    return new AggregateCall(
        output,
        prefix + call.name(),
        call.arguments(),
        call.isDistinct(),
        call.filter(),
        call.sortKeys(),
        List.of());
  }

  private static WindowCall prefixCall(WindowCall call, String prefix, Column output) {
    return new WindowCall(
        output,
        prefix + call.name(),
        call.arguments(),
        call.filter(),
        call.ignoresNulls(),
        call.frame());
  }

  /**
   * If the partitions separate the events, those that can have a failed row have failed. Otherwise
   * the window is computed without it.
   */
  private Rewrite rewriteWindow(PlanNode.Window window, Set<Column> exactColumns) {
    Set<Column> results =
        window.calls().stream().map(WindowCall::output).collect(Collectors.toSet());
    boolean hasExactResult = !Collections.disjoint(results, exactColumns);
    boolean separatesEvents = !Collections.disjoint(window.partitionKeys(), exactColumns);
    Rewrite input = rewriteNode(window.input(), exactColumns);
    List<Column> partitionKeys = new ArrayList<>(window.partitionKeys());
    if (hasExactResult || Collections.disjoint(window.input().getOutputColumns(), exactColumns)) {
      input = omitFailedRows(input);
    } else if (!input.errors().isEmpty() && separatesEvents) {
      input = failPartitions(input, window.partitionKeys());
    } else if (!input.errors().isEmpty()) {
      partitionKeys.add(createColumn("is_valid", DataType.BOOLEAN));
      input = markValidRows(input, partitionKeys.getLast());
    }
    List<WindowCall> calls = new ArrayList<>();
    List<Column> errors = new ArrayList<>(input.errors());
    for (WindowCall call : window.calls()) {
      if (separatesEvents && canCatchErrors(call.name(), call.arguments())) {
        errors.add(createErrorColumn());
        calls.add(prefixCall(call, AggregateRegistry.NULL_ON_ERROR_PREFIX, call.output()));
        calls.add(prefixCall(call, AggregateRegistry.ERROR_MESSAGE_PREFIX, errors.getLast()));
      } else {
        calls.add(call);
      }
    }
    Rewrite rows =
        new Rewrite(
            new PlanNode.Window(input.plan(), partitionKeys, window.sortKeys(), calls),
            errors,
            errors.isEmpty() ? Set.of() : Sets.union(input.undefinedColumns(), results));
    return hasExactResult ? omitFailedRows(rows) : rows;
  }

  /** Gives the error of a row to all rows that agree with it in its defined {@code keys}. */
  private Rewrite failPartitions(Rewrite input, List<Column> keys) {
    List<WindowCall> calls =
        input.errors().stream()
            .map(error ->
                new WindowCall(
                    createErrorColumn(), "min", List.of(error), null, false, WHOLE_PARTITION))
            .toList();
    List<Column> definedKeys =
        keys.stream().filter(key -> !input.undefinedColumns().contains(key)).toList();
    return new Rewrite(
        new PlanNode.Window(input.plan(), definedKeys, List.of(), calls),
        calls.stream().map(WindowCall::output).toList(),
        input.undefinedColumns());
  }

  /** Adds the column {@code isValid}, by which the caller separates the failed rows. */
  private Rewrite markValidRows(Rewrite input, Column isValid) {
    Expression message = selectFirstMessage(input.errors());
    addOmissionQuery(input.plan(), message);
    List<PlanNode.Assignment> assignments = passColumns(input.plan().getOutputColumns());
    assignments.add(new PlanNode.Assignment(isValid, new Expression.IsNull(message)));
    return input.withPlan(new PlanNode.Project(input.plan(), assignments));
  }

  /** Limits the valid rows. The failed ones remain, for the events that match them. */
  private Rewrite rewriteLimit(
      PlanNode limit, List<SortKey> keys, long offset, long count, Set<Column> exactColumns) {
    Rewrite input = rewriteNode(limit.getInputs().getFirst(), exactColumns);
    if (input.errors().isEmpty()
        || keys.isEmpty()
        || Collections.disjoint(limit.getOutputColumns(), exactColumns)) {
      return new Rewrite(limit.mapInputs(_ -> omitFailedRows(input).plan()));
    }
    Column isValid = createColumn("is_valid", DataType.BOOLEAN);
    Column number = createColumn("row_number", DataType.BIGINT);
    PlanNode numberedRows =
        new PlanNode.Window(
            markValidRows(input, isValid).plan(),
            List.of(isValid),
            keys,
            List.of(new WindowCall(number, "row_number", List.of(), null, false, WHOLE_PARTITION)));
    Expression isWithinLimit =
        new Expression.And(
            List.of(
                isGreater(number, offset),
                new Expression.Not(isGreater(number, LongMath.saturatedAdd(offset, count)))));
    return input.withPlan(
        new PlanNode.Filter(
            numberedRows, new Expression.Or(List.of(new Expression.Not(isValid), isWithinLimit))));
  }

  private static Expression isGreater(Column number, long bound) {
    return new Expression.Comparison(
        ComparisonOperator.GREATER, number, Expression.Literal.ofLong(DataType.BIGINT, bound));
  }

  /** Returns no key if the order is unknown. */
  private static List<SortKey> findSortKeys(PlanNode node) {
    return switch (node) {
      case PlanNode.Sort sort -> sort.keys();
      case PlanNode.TopN topN -> topN.keys();
      default -> List.of();
    };
  }

  private Rewrite rewriteExpand(PlanNode.Expand expand, Set<Column> exactColumns) {
    Set<Column> exactInputs = new HashSet<>();
    for (List<Expression> values : expand.projections()) {
      IntStream.range(0, values.size())
          .filter(index -> exactColumns.contains(expand.outputs().get(index)))
          .forEach(index -> Expressions.collectColumns(values.get(index), exactInputs));
    }
    Rewrite input = rewriteNode(expand.input(), exactInputs);
    List<Column> errors = input.errors().stream().map(_ -> createErrorColumn()).toList();
    return new Rewrite(
        new PlanNode.Expand(
            input.plan(),
            uniteColumns(expand.outputs(), errors),
            expand.projections().stream()
                .map(values -> Stream.concat(values.stream(), input.errors().stream()).toList())
                .toList()),
        errors,
        IntStream.range(0, expand.outputs().size())
            .filter(index ->
                expand.projections().stream()
                    .anyMatch(
                        values -> readsAnyColumn(values.get(index), input.undefinedColumns())))
            .mapToObj(expand.outputs()::get)
            .collect(Collectors.toSet()));
  }

  private Rewrite rewriteUnion(PlanNode.UnionAll union, Set<Column> exactColumns) {
    List<PlanNode> inputs = new ArrayList<>();
    Set<Column> undefinedColumns = new HashSet<>();
    Set<Column> arbitraryColumns = new HashSet<>();
    boolean hasErrors = false;
    for (PlanNode branch : union.inputs()) {
      List<Column> columns = branch.getOutputColumns();
      Rewrite input = rewriteNode(branch, mapColumns(exactColumns, union.outputs(), columns));
      undefinedColumns.addAll(mapColumns(input.undefinedColumns(), columns, union.outputs()));
      arbitraryColumns.addAll(
          mapColumns(
              Sets.difference(input.undefinedColumns(), nullOnErrorColumns),
              columns,
              union.outputs()));
      hasErrors |= !input.errors().isEmpty();
      List<Expression> messages = new ArrayList<>(input.errors());
      messages.add(Expression.Literal.ofNull(DataType.TEXT));
      List<PlanNode.Assignment> assignments = passColumns(columns);
      assignments.add(new PlanNode.Assignment(createErrorColumn(), selectFirstMessage(messages)));
      inputs.add(new PlanNode.Project(input.plan(), assignments));
    }
    if (!hasErrors) {
      return new Rewrite(union);
    }
    nullOnErrorColumns.addAll(Sets.difference(undefinedColumns, arbitraryColumns));
    List<Column> errors = List.of(createErrorColumn());
    return new Rewrite(
        new PlanNode.UnionAll(inputs, uniteColumns(union.outputs(), errors)),
        errors,
        undefinedColumns);
  }

  /** Returns the {@code targets} at the indexes at which {@code origins} has a selected column. */
  private static Set<Column> mapColumns(
      Set<Column> selected, List<Column> origins, List<Column> targets) {
    return IntStream.range(0, origins.size())
        .filter(index -> selected.contains(origins.get(index)))
        .mapToObj(targets::get)
        .collect(Collectors.toSet());
  }

  private static Expression selectFirstMessage(List<? extends Expression> messages) {
    return messages.size() == 1
        ? messages.getFirst()
        : new Expression.Coalesce(List.copyOf(messages));
  }

  private Rewrite rewriteJoin(PlanNode.Join join, Set<Column> exactColumns) {
    JoinType type = join.type();
    Rewrite left =
        rewriteJoinInput(
            join,
            join.left(),
            type.outputsLeftColumns(),
            type == JoinType.RIGHT || type == JoinType.FULL,
            exactColumns);
    Rewrite right =
        rewriteJoinInput(
            join,
            join.right(),
            type.outputsRightColumns(),
            type == JoinType.LEFT || type == JoinType.FULL,
            exactColumns);
    List<Column> errors = uniteColumns(left.errors(), right.errors());
    Set<Column> undefinedColumns = Sets.union(left.undefinedColumns(), right.undefinedColumns());
    if (type != JoinType.INNER) {
      List<Expression> conjuncts = omitFailingPairs(join, left.plan(), right.plan());
      return new Rewrite(
          rebuildJoin(join, left.plan(), right.plan(), conjuncts, errors),
          errors,
          undefinedColumns);
    }
    Expression filter = acceptFailedRows(join.filter(), errors, undefinedColumns);
    List<Expression> deferred = selectDeferredConjuncts(filter, Set.of());
    PlanNode plan =
        rebuildJoin(
            join,
            left.plan(),
            right.plan(),
            relaxConjuncts(filter, deferred),
            uniteColumns(errors, Expressions.findColumns(Expressions.combineConjuncts(deferred))));
    return applyConjuncts(new Rewrite(plan, errors, undefinedColumns), deferred);
  }

  /** A failed row may not exist, in which case an outer join has NULL in all of its columns. */
  private Rewrite rewriteJoinInput(
      PlanNode.Join join,
      PlanNode input,
      boolean isOutput,
      boolean isNullExtended,
      Set<Column> exactColumns) {
    Set<Column> columns = Set.copyOf(input.getOutputColumns());
    Set<Column> joinColumns =
        join.type() == JoinType.INNER ? findMatchingColumns(join) : findConditionColumns(join);
    Rewrite rewrite = rewriteNode(input, Sets.union(exactColumns, joinColumns));
    if (!isOutput || (isNullExtended && !Collections.disjoint(columns, exactColumns))) {
      return omitFailedRows(rewrite);
    }
    if (!isNullExtended || rewrite.errors().isEmpty()) {
      return rewrite;
    }
    nullOnErrorColumns.removeAll(columns);
    return new Rewrite(rewrite.plan(), rewrite.errors(), columns);
  }

  /** Returns the conjuncts of the join's filter, by which two rows that fail in it do not match. */
  private List<Expression> omitFailingPairs(PlanNode.Join join, PlanNode left, PlanNode right) {
    List<Expression> deferred = selectDeferredConjuncts(join.filter(), Set.of());
    List<Expression> conjuncts = omitConjuncts(join.filter(), deferred);
    Expression condition = Expressions.combineConjuncts(deferred);
    if (condition != null) {
      addOmissionQuery(
          new PlanNode.Join(
              JoinType.INNER,
              left,
              right,
              join.keys(),
              Expressions.combineConjuncts(conjuncts),
              null,
              List.copyOf(Expressions.findColumns(condition)),
              join.isBroadcast()),
          catchError(condition));
      conjuncts.add(
          selectUnlessFailed(
              catchError(condition), condition, Expression.Literal.ofBoolean(false)));
    }
    return conjuncts;
  }

  /** Returns {@code filter} with conjuncts that accept a failed row whose values they lack. */
  private @Nullable Expression acceptFailedRows(
      @Nullable Expression filter, List<Column> errors, Set<Column> undefinedColumns) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(filter)) {
      Set<Column> inputs = Sets.intersection(Expressions.findColumns(conjunct), undefinedColumns);
      if (errors.isEmpty() || inputs.isEmpty()) {
        conjuncts.add(conjunct);
        continue;
      }
      Expression message = selectFirstMessage(errors);
      if (nullOnErrorColumns.containsAll(inputs)) {
        // The error can be in a column that the conjunct does not read.
        message =
            new Expression.Case(
                inputs.stream()
                    .map(input ->
                        new Expression.When(
                            new Expression.IsNull(input), selectFirstMessage(errors)))
                    .toList(),
                Expression.Literal.ofNull(DataType.TEXT));
      }
      conjuncts.add(selectUnlessFailed(message, conjunct, Expression.Literal.ofBoolean(true)));
    }
    return Expressions.combineConjuncts(conjuncts);
  }

  private static PlanNode.Join rebuildJoin(
      PlanNode.Join join,
      PlanNode left,
      PlanNode right,
      List<Expression> conjuncts,
      List<Column> addedOutputs) {
    return new PlanNode.Join(
        join.type(),
        left,
        right,
        join.keys(),
        Expressions.combineConjuncts(conjuncts),
        join.markColumn(),
        uniteColumns(join.outputs(), addedOutputs),
        join.isBroadcast());
  }

  private static Set<Column> findConditionColumns(PlanNode.Join join) {
    Set<Column> columns = new HashSet<>(Expressions.findColumns(join.filter()));
    join.keys().forEach(key -> Collections.addAll(columns, key.left(), key.right()));
    return columns;
  }

  /** Returns the columns that must be exact to find the rows that a failed row can match. */
  private static Set<Column> findMatchingColumns(PlanNode.Join join) {
    return join.keys().isEmpty() || (join.filter() != null && isRedacted(join.filter()))
        ? findConditionColumns(join)
        : join.keys().stream()
            .flatMap(key -> Stream.of(key.left(), key.right()))
            .collect(Collectors.toSet());
  }

  /** No row that the condition of another role's view has not accepted may leave the view. */
  private static List<Expression> selectDeferredConjuncts(
      @Nullable Expression predicate, Set<Column> undefinedColumns) {
    return predicate == null || isRedacted(predicate)
        ? List.of()
        : Expressions.splitConjuncts(predicate).stream()
            .filter(conjunct -> isUncertain(conjunct, undefinedColumns))
            .toList();
  }

  private static List<Expression> omitConjuncts(
      @Nullable Expression predicate, List<Expression> omitted) {
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
    conjuncts.removeAll(omitted);
    return conjuncts;
  }

  /** Returns conjuncts that also accept the rows on which {@code deferred} fails. */
  private static List<Expression> relaxConjuncts(
      @Nullable Expression predicate, List<Expression> deferred) {
    List<Expression> conjuncts = omitConjuncts(predicate, deferred);
    Expression condition = Expressions.combineConjuncts(deferred);
    if (condition != null) {
      conjuncts.add(
          selectUnlessFailed(catchError(condition), condition, Expression.Literal.ofBoolean(true)));
    }
    return conjuncts;
  }

  private static boolean isUncertain(Expression expression, Set<Column> undefinedColumns) {
    return FunctionRegistry.canFail(expression) || readsAnyColumn(expression, undefinedColumns);
  }

  private static boolean readsAnyColumn(Expression expression, Set<Column> columns) {
    return !Collections.disjoint(Expressions.findColumns(expression), columns);
  }

  private static boolean isRedacted(Expression expression) {
    return Expressions.containsMatch(
        expression,
        part ->
            part instanceof Expression.Call call
                && call.name().equals(ExpressionCompiler.REDACT_ERRORS));
  }

  private static Expression catchError(Expression value) {
    return new Expression.Call(ExpressionCompiler.CATCH_DATA_ERROR, List.of(value), DataType.TEXT);
  }

  private static Expression selectUnlessFailed(
      Expression message, Expression value, Expression substitute) {
    return new Expression.Case(
        List.of(new Expression.When(new Expression.IsNull(message), value)), substitute);
  }

  private static List<PlanNode.Assignment> passColumns(List<Column> columns) {
    return columns.stream()
        .map(column -> new PlanNode.Assignment(column, column))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static List<Column> uniteColumns(List<Column> first, Collection<Column> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }

  private Column createErrorColumn() {
    return createColumn("error", DataType.TEXT);
  }

  private Column createColumn(String name, DataType type) {
    return new Column(nextColumnId++, name, type);
  }
}
