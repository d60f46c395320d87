package io.crossdock.worker.stream;

import com.google.common.collect.Sets;
import io.crossdock.execution.expression.ExpressionCompiler;
import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.PlanNode.AggregateStep;
import io.crossdock.plan.WindowCall;
import io.crossdock.vector.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the joins of a stream so that a build side keeps the rows on which an expression fails,
 * with the message in a further column. The join raises it, so only the events that match such a
 * row fail. An error still fails the build if it leaves those events unknown.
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
  }

  private DeferredErrors() {}

  /** Returns a plan with the same output columns. */
  static PlanNode rewritePlan(PlanNode node) {
    // Without a condition, every event would match the row.
    if (!(node instanceof PlanNode.Join join) || findConditionColumns(join).isEmpty()) {
      return node.mapInputs(
          input -> input.equals(node.getInputs().getFirst()) ? rewritePlan(input) : input);
    }
    Rewrite build = new DeferredErrors().rewriteNode(join.right(), findConditionColumns(join));
    // The join's own filter comes first, because it decides which rows an event matches.
    List<Expression> deferred = selectDeferredConjuncts(join.filter(), Set.of());
    List<Expression> conjuncts = relaxConjuncts(join.filter(), deferred);
    for (Column error : build.errors()) {
      conjuncts.add(new Expression.Call("raise_data_error", List.of(error), DataType.BOOLEAN));
    }
    conjuncts.addAll(deferred);
    return rebuildJoin(join, rewritePlan(join.left()), build.plan(), conjuncts, List.of());
  }

  private Rewrite rewriteNode(PlanNode node, Set<Column> exactColumns) {
    return switch (node) {
      case PlanNode.TableScan scan -> rewriteScan(scan);
      case PlanNode.Filter filter -> rewriteFilter(filter, exactColumns);
      case PlanNode.Project project -> rewriteProject(project, exactColumns);
      case PlanNode.Aggregate aggregate -> rewriteAggregate(aggregate, exactColumns);
      case PlanNode.Join join -> rewriteJoin(join, exactColumns);
      case PlanNode.Sort sort -> {
        Rewrite input = rewriteNode(sort.input(), exactColumns);
        yield new Rewrite(
            new PlanNode.Sort(input.plan(), sort.keys()), input.errors(), input.undefinedColumns());
      }
      case PlanNode.Window window -> rewriteWindow(window, exactColumns);
      case PlanNode.UnionAll union -> rewriteUnion(union, exactColumns);
      default -> new Rewrite(node);
    };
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
    Set<Column> exactInputs = new HashSet<>();
    project.assignments().stream()
        .filter(isExact)
        .forEach(assignment -> Expressions.collectColumns(assignment.expression(), exactInputs));
    Rewrite input = rewriteNode(project.input(), exactInputs);

    List<PlanNode.Assignment> assignments = passColumns(input.errors());
    List<Column> errors = new ArrayList<>(input.errors());
    Set<Column> undefinedColumns = new HashSet<>();
    for (PlanNode.Assignment assignment : project.assignments()) {
      Expression value = assignment.expression();
      if (!isExact.test(assignment) && isUncertain(value, input.undefinedColumns())) {
        undefinedColumns.add(assignment.column());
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

  /** A group has failed if one of its rows has. */
  private Rewrite rewriteAggregate(PlanNode.Aggregate aggregate, Set<Column> exactColumns) {
    Set<Column> results =
        aggregate.calls().stream().map(AggregateCall::output).collect(Collectors.toSet());
    Rewrite input = rewriteNode(aggregate.input(), exactColumns);
    if (input.errors().isEmpty()
        || aggregate.step() != AggregateStep.SINGLE
        || Collections.disjoint(aggregate.groupKeys(), exactColumns)
        || !Collections.disjoint(results, exactColumns)) {
      return new Rewrite(aggregate);
    }
    List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
    List<Column> errors = new ArrayList<>();
    for (Column inputError : input.errors()) {
      errors.add(createErrorColumn());
      calls.add(AggregateCall.of(errors.getLast(), "min", List.of(inputError)));
    }
    return new Rewrite(
        new PlanNode.Aggregate(input.plan(), aggregate.groupKeys(), calls, aggregate.step()),
        errors,
        Sets.union(input.undefinedColumns(), results));
  }

  /** A partition has failed if one of its rows has. */
  private Rewrite rewriteWindow(PlanNode.Window window, Set<Column> exactColumns) {
    Set<Column> results =
        window.calls().stream().map(WindowCall::output).collect(Collectors.toSet());
    Rewrite input =
        rewriteNode(window.input(), Sets.union(exactColumns, Set.copyOf(window.partitionKeys())));
    if (input.errors().isEmpty()
        || Collections.disjoint(window.partitionKeys(), exactColumns)
        || !Collections.disjoint(results, exactColumns)) {
      return new Rewrite(window);
    }
    List<WindowCall> errorCalls =
        input.errors().stream()
            .map(error ->
                new WindowCall(
                    createErrorColumn(), "min", List.of(error), null, false, WHOLE_PARTITION))
            .toList();
    return new Rewrite(
        new PlanNode.Window(
            input.plan(),
            window.partitionKeys(),
            window.sortKeys(),
            Stream.concat(window.calls().stream(), errorCalls.stream()).toList()),
        errorCalls.stream().map(WindowCall::output).toList(),
        Sets.union(input.undefinedColumns(), results));
  }

  private Rewrite rewriteUnion(PlanNode.UnionAll union, Set<Column> exactColumns) {
    List<PlanNode> inputs = new ArrayList<>();
    Set<Column> undefinedColumns = new HashSet<>();
    boolean hasErrors = false;
    for (PlanNode branch : union.inputs()) {
      List<Column> columns = branch.getOutputColumns();
      Rewrite input = rewriteNode(branch, mapColumns(exactColumns, union.outputs(), columns));
      undefinedColumns.addAll(mapColumns(input.undefinedColumns(), columns, union.outputs()));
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

  private static Expression selectFirstMessage(List<Expression> messages) {
    return messages.size() == 1 ? messages.getFirst() : new Expression.Coalesce(messages);
  }

  private Rewrite rewriteJoin(PlanNode.Join join, Set<Column> exactColumns) {
    JoinType type = join.type();
    Rewrite left =
        type.outputsLeftColumns()
            ? rewriteJoinInput(
                join, join.left(), type == JoinType.RIGHT || type == JoinType.FULL, exactColumns)
            : new Rewrite(join.left());
    Rewrite right =
        type.outputsRightColumns()
            ? rewriteJoinInput(
                join, join.right(), type == JoinType.LEFT || type == JoinType.FULL, exactColumns)
            : new Rewrite(join.right());
    List<Column> errors = uniteColumns(left.errors(), right.errors());
    List<Expression> deferred =
        type == JoinType.INNER ? selectDeferredConjuncts(join.filter(), Set.of()) : List.of();
    PlanNode plan =
        rebuildJoin(
            join,
            left.plan(),
            right.plan(),
            relaxConjuncts(join.filter(), deferred),
            uniteColumns(errors, Expressions.findColumns(Expressions.combineConjuncts(deferred))));
    return applyConjuncts(
        new Rewrite(plan, errors, Sets.union(left.undefinedColumns(), right.undefinedColumns())),
        deferred);
  }

  /** A failed row may not exist, in which case an outer join has NULL in all of its columns. */
  private Rewrite rewriteJoinInput(
      PlanNode.Join join, PlanNode input, boolean isNullExtended, Set<Column> exactColumns) {
    Set<Column> columns = Set.copyOf(input.getOutputColumns());
    Rewrite rewrite = rewriteNode(input, Sets.union(exactColumns, findConditionColumns(join)));
    if (!isNullExtended || rewrite.errors().isEmpty()) {
      return rewrite;
    }
    return Collections.disjoint(columns, exactColumns)
        ? new Rewrite(rewrite.plan(), rewrite.errors(), columns)
        : new Rewrite(input);
  }

  private static PlanNode rebuildJoin(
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
    return FunctionRegistry.canFail(expression)
        || !Collections.disjoint(Expressions.findColumns(expression), undefinedColumns);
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
    return new Column(nextColumnId++, "error", DataType.TEXT);
  }
}
