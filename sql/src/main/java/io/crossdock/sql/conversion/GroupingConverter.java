package io.crossdock.sql.conversion;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.aggregate.AggregateSignature;
import io.crossdock.plan.AggregateCall;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SortKey;
import io.crossdock.sql.decorrelation.LogicalNodes;
import io.crossdock.sql.decorrelation.OuterColumns;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.ConstructOperator;
import io.crossdock.sql.validation.AlgebraNodes;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.util.ImmutableBitSet;

/** Converts one aggregation. Several grouping sets become an Expand below one Aggregate. */
final class GroupingConverter {
  /** The aggregates to which a row of NULL arguments adds nothing. */
  private static final Set<String> NULL_SKIPPING_AGGREGATES =
      Set.of("count", "sum", "avg", "min", "max");

  /** The aggregates for which DISTINCT is dropped, because duplicates do not change the result. */
  private static final Set<String> IDEMPOTENT_AGGREGATES = Set.of("min", "max", "any_value");

  /** PostgreSQL keeps keys apart that differ in these, which can convert to equal expressions. */
  private static final Set<Construct.Form> DISTINCT_FORMS =
      Set.of(
          Construct.Form.CASE,
          Construct.Form.SIMPLE_CASE,
          Construct.Form.NULLIF,
          Construct.Form.COALESCE,
          Construct.Form.IS_NULL,
          Construct.Form.IS_NOT_NULL,
          Construct.Form.IS_TRUE,
          Construct.Form.IS_FALSE,
          Construct.Form.IS_UNKNOWN);

  private final QueryContext context;
  private final AlgebraNodes.Grouping grouping;
  private final List<RexNode> inputValues;
  private final List<Column> inputFields;
  private final PlanBuilder builder;
  private final ExpressionConverter converter;
  private final List<Column> keys = new ArrayList<>();
  private final List<Expression> keyExpressions = new ArrayList<>();

  /**
   * For each of {@code keys}, the indexes of the input values that are that key, as g and g::int
   * are.
   */
  private final List<ImmutableBitSet> keyInputs = new ArrayList<>();

  private final List<AggregateCall> calls = new ArrayList<>();

  /** The result columns of GROUPING(), with the indexes of their arguments. */
  private final Map<Column, List<Integer>> groupingCalls = new LinkedHashMap<>();

  GroupingConverter(QueryContext context, AlgebraNodes.Grouping grouping) {
    this.context = context;
    this.grouping = grouping;
    // The projection is converted here, where the parameter types of arguments are known, and where
    // keys are compared with each other.
    RelNode input = grouping.getInput();
    if (input instanceof LogicalProject project
        && (!grouping.getCalls().isEmpty()
            || grouping.getGroupingSets().size() > 1
            || project.getProjects().stream().anyMatch(GroupingConverter::isMergedColumn))) {
      inputValues = project.getProjects();
      input = project.getInput();
    } else {
      inputValues =
          List.copyOf(input.getCluster().getRexBuilder().identityProjects(input.getRowType()));
    }
    ConvertedPlan plan = new RelationConverter(context).convertNode(input);
    builder = new PlanBuilder(context, plan.node());
    inputFields = plan.fields();
    converter = new ExpressionConverter(context, builder, inputFields, null);
  }

  ConvertedPlan convertGrouping() {
    RowMultiplier multiplier = new RowMultiplier(context, builder);
    List<Expression> keyValues =
        new ExpressionConverter(context, builder, inputFields, multiplier, true)
            .convertExpressions(
                grouping.getKeys().asList().stream().map(inputValues::get).toList());
    multiplier.addUnnest();
    List<Integer> keyIndexes =
        IntStream.range(0, keyValues.size())
            .mapToObj(i -> addKey(grouping.getKeys().nth(i), keyValues.get(i)))
            .toList();
    List<Column> results =
        grouping.getCalls().stream()
            .map(call ->
                convertCall(
                    ((ConstructOperator) call.getAggregation()).getConstruct(), call.getArgList()))
            .toList();
    List<Column> fields = new ArrayList<>(keys);
    PlanNode node;
    if (grouping.getGroupingSets().size() == 1) {
      node =
          LogicalNodes.appendColumns(
              OrderedSetRewriter.createAggregate(context, builder.getNode(), keys, calls),
              groupingCalls.keySet().stream()
                  .map(column ->
                      new PlanNode.Assignment(column, Literal.ofLong(DataType.INTEGER, 0)))
                  .toList());
    } else {
      fields.replaceAll(context::copyColumn);
      node = aggregateGroupingSets(fields);
      // Of equal keys, a subquery reads the first select item, which is registered last.
      IntStream.range(0, keys.size())
          .boxed()
          .sorted(Comparator.comparingInt(this::getSelectOffset).reversed())
          .forEach(i -> context.registerGroupedColumn(keys.get(i), fields.get(i)));
    }
    if (node instanceof PlanNode.Aggregate aggregate
        && aggregate.groupKeys().isEmpty()
        && calls.isEmpty()) {
      node = LogicalNodes.SINGLE_ROW;
    }
    registerMergedKeys(fields);
    return new ConvertedPlan(
        node, Stream.concat(keyIndexes.stream().map(fields::get), results.stream()).toList());
  }

  /**
   * Returns the index in {@code keys} of the input value {@code inputIndex}, which is {@code
   * value}.
   */
  private int addKey(int inputIndex, Expression value) {
    Column column = builder.computeColumn(value);
    int keyIndex =
        IntStream.range(0, keys.size())
            .filter(i ->
                keys.get(i).equals(column)
                    && !isSeparateKey(inputIndex)
                    && !isSeparateKey(keyInputs.get(i).nth(0))
                    && (grouping.getGroupingSets().size() == 1
                        || listForms(inputValues.get(keyInputs.get(i).nth(0)))
                            .equals(listForms(inputValues.get(inputIndex))))
                    && haveEqualDeclarations(keyExpressions.get(i), value))
            .findFirst()
            .orElse(keys.size());
    if (keyIndex == keys.size()) {
      keys.add(column);
      keyExpressions.add(value);
      keyInputs.add(ImmutableBitSet.of());
    } else if (grouping.getGroupingSets().size() > 1
        && isOidCast(inputIndex) != isOidCast(keyInputs.get(keyIndex).nth(0))) {
      // PostgreSQL has two keys unless the operand is an oid, which a BIGINT does not show.
      throw QueryException.createUnsupported(
          "a value and its cast to oid as keys of grouping sets");
    }
    keyInputs.set(keyIndex, keyInputs.get(keyIndex).set(inputIndex));
    return keyIndex;
  }

  /** Has each function once, because BETWEEN stands for two copies of its operand. */
  private static Multiset<Construct> listForms(RexNode key) {
    Multiset<Construct> forms = HashMultiset.create();
    collectForms(key, forms);
    return forms;
  }

  private static void collectForms(RexNode key, Multiset<Construct> forms) {
    if (key instanceof RexCall call) {
      Construct construct = AlgebraNodes.findConstruct(call);
      if (construct instanceof Construct.Form form && DISTINCT_FORMS.contains(form)) {
        forms.add(form);
      } else if (construct instanceof Construct.Function) {
        forms.setCount(construct, 1);
      }
      call.getOperands().forEach(operand -> collectForms(operand, forms));
    }
  }

  private int getSelectOffset(int keyIndex) {
    RexNode key = inputValues.get(keyInputs.get(keyIndex).nth(0));
    return AlgebraNodes.findConstruct(key) instanceof Construct.SeparateKey(int offset)
        ? offset
        : 0;
  }

  private boolean isOidCast(int inputIndex) {
    return AlgebraNodes.findConstruct(inputValues.get(inputIndex)) instanceof Construct.Cast cast
        && cast.type().name().equals("oid");
  }

  private boolean isSeparateKey(int inputIndex) {
    return AlgebraNodes.findConstruct(inputValues.get(inputIndex)) instanceof Construct.SeparateKey;
  }

  /** A cast that only changes a modifier or a text type can keep its column, but is another key. */
  private boolean haveEqualDeclarations(Expression left, Expression right) {
    DeclaredModifiers modifiers = context.coercions.modifiers;
    return left.type().textVariant() == right.type().textVariant()
        && Objects.equals(modifiers.findModifier(left), modifiers.findModifier(right));
  }

  private static boolean isMergedColumn(RexNode value) {
    return AlgebraNodes.findConstruct(value) instanceof Construct.MergedColumn;
  }

  /** A subquery above the aggregation reads a USING column through its unconverted operand. */
  private void registerMergedKeys(List<Column> outputKeys) {
    for (int i = 0; i < keys.size(); i++) {
      if (inputValues.get(keyInputs.get(i).nth(0)) instanceof RexCall call
          && isMergedColumn(call)
          && converter.convertExpression(call.getOperands().getFirst()) instanceof Column source
          && inputFields.contains(source)
          && !keys.contains(source)) {
        context.registerGroupedColumn(source, outputKeys.get(i));
      }
    }
  }

  private Column convertCall(Construct construct, List<Integer> operandIndexes) {
    Construct.Aggregate aggregate = (Construct.Aggregate) construct;
    if (aggregate.name().equals("grouping")) {
      if (operandIndexes.isEmpty()
          || operandIndexes.size() >= Integer.SIZE
          || !grouping.getKeys().contains(ImmutableBitSet.of(operandIndexes))) {
        throw new QueryException(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be 1 to 31 grouping expressions of the associated query level");
      }
      Column output = context.createColumn("grouping", DataType.INTEGER);
      groupingCalls.put(output, operandIndexes);
      return output;
    }
    // A key that USING merges also groups its source column, which is another input value.
    if (grouping.getGroupingSets().size() > 1
        || inputValues.stream().noneMatch(GroupingConverter::isMergedColumn)) {
      operandIndexes.forEach(index -> validateDirectArguments(inputValues.get(index), false));
    }
    // An argument that is also a sort key has one value, even if it is a subquery.
    Map<Integer, Expression> values = new HashMap<>();
    List<Expression> operands =
        operandIndexes.stream()
            .map(index ->
                values.computeIfAbsent(
                    index,
                    _ -> converter.withPreservedScales().convertExpression(inputValues.get(index))))
            .toList();
    int sortEnd = aggregate.argumentCount() + aggregate.sortOrders().size();
    List<Expression> arguments =
        operands.subList(0, aggregate.isWithinGroup() ? sortEnd : aggregate.argumentCount());
    List<Expression> sortValues = operands.subList(aggregate.argumentCount(), sortEnd);
    if (aggregate.isDistinct() && !arguments.containsAll(sortValues)) {
      throw new QueryException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    Expression filter =
        aggregate.hasFilter()
            ? context.coercions.requireBoolean(operands.getLast(), "FILTER")
            : null;
    AggregateSignature signature =
        AggregateRegistry.resolve(
            aggregate.name(), arguments.stream().map(Expression::type).toList());
    if (CharPadding.hasCharComponent(signature.resultType())) {
      signature =
          AggregateRegistry.resolve(
              aggregate.name(),
              CharPadding.padValues(arguments).stream().map(Expression::type).toList());
    }
    arguments =
        context.coercions.convertTypes(arguments, signature.parameterTypes()).stream()
            .map(argument -> builder.computeArgument(argument, filter))
            .toList();
    sortValues =
        aggregate.isWithinGroup()
            ? arguments.subList(aggregate.argumentCount(), sortEnd)
            : sortValues.stream().map(value -> builder.computeArgument(value, filter)).toList();

    Column output = context.createColumn(aggregate.name(), signature.resultType());
    context.coercions.modifiers.recordCall(aggregate.name(), arguments, output);
    AggregateCall call =
        new AggregateCall(
            output,
            aggregate.name(),
            arguments,
            aggregate.isDistinct() && !IDEMPOTENT_AGGREGATES.contains(aggregate.name()),
            filter == null ? null : builder.computeColumn(filter),
            builder.computeSortKeys(sortValues, aggregate.sortOrders()),
            List.of());
    boolean takesInputOrder =
        !call.isDistinct()
            && call.sortKeys().isEmpty()
            && AggregateAligner.CONCATENATING_AGGREGATES.contains(call.name());
    if (call.name().equals("approx_percentile")) {
      calls.add(convertApproximatePercentile(call));
      return output;
    }
    calls.add(
        takesInputOrder
            ? new AggregateCall(
                output,
                call.name(),
                arguments,
                false,
                call.filter(),
                builder.getInputOrder(),
                List.of())
            : call);
    return output;
  }

  /**
   * No bounded sketch limits the rank's error and also ignores the order of its input, so only a
   * stream uses one. See journal/bugs/approximate-percentile-outside-data.md.
   */
  private AggregateCall convertApproximatePercentile(AggregateCall call) {
    if (context.resolver.isStreaming()
        || call.isDistinct()
        || !(call.arguments().getLast() instanceof Literal fraction)) {
      return call;
    }
    Column value = builder.computeColumn(call.arguments().getFirst());
    return new AggregateCall(
        call.output(),
        "percentile_disc",
        List.of(fraction, value),
        false,
        call.filter(),
        List.of(SortKey.ofAscending(value)),
        List.of());
  }

  /**
   * Direct arguments are evaluated on the input rows, where a key is not yet NULL in the grouping
   * sets that lack it. {@code isDirect} is true within such an argument.
   */
  private void validateDirectArguments(RexNode value, boolean isDirect) {
    if (isDirect) {
      List<Column> variableFields = new ArrayList<>(inputFields);
      for (int i = 0; i < keys.size(); i++) {
        if (grouping.getGroupingSets().stream().allMatch(keyInputs.get(i)::intersects)) {
          if (keyInputs.get(i).asList().stream().map(inputValues::get).anyMatch(value::equals)) {
            return;
          }
          variableFields.remove(keys.get(i));
        }
      }
      if (value instanceof RexInputRef
          || (value instanceof RexSubQuery subquery
              && !Collections.disjoint(
                  variableFields,
                  OuterColumns.findOuterColumns(
                      new RelationConverter(context).convertNode(subquery.rel).node())))) {
        throw grouping.getGroupingSets().size() == 1
            ? new QueryException(
                SqlState.GROUPING_ERROR,
                "a direct argument of an ordered-set aggregate must use only grouped columns")
            : QueryException.createUnsupported(
                "a direct argument of an ordered-set aggregate with a column that is not in every grouping set");
      }
    }
    if (value instanceof RexCall call) {
      boolean areOperandsDirect =
          isDirect || AlgebraNodes.findConstruct(call) == Construct.Form.DIRECT_ARGUMENT;
      call.getOperands().forEach(operand -> validateDirectArguments(operand, areOperandsDirect));
    }
  }

  /**
   * An empty grouping set has a result row even without input. One row of NULLs, which no aggregate
   * takes, creates that group.
   */
  private PlanNode aggregateGroupingSets(List<Column> expandedKeys) {
    boolean hasEmptySet = grouping.getGroupingSets().contains(ImmutableBitSet.of());
    Map<Column, Column> expandedInputs = new LinkedHashMap<>();
    UnaryOperator<Column> expandInput =
        column -> expandedInputs.computeIfAbsent(column, context::copyColumn);
    List<AggregateCall> expandedCalls = new ArrayList<>();
    for (AggregateCall call : calls) {
      Column filter = call.filter();
      if (filter == null
          && hasEmptySet
          && !(NULL_SKIPPING_AGGREGATES.contains(call.name())
              && call.arguments().stream().anyMatch(Column.class::isInstance))) {
        filter = builder.computeColumn(Literal.ofBoolean(true));
      }
      expandedCalls.add(
          new AggregateCall(
              call.output(),
              call.name(),
              call.arguments().stream()
                  .map(argument ->
                      argument instanceof Column column ? expandInput.apply(column) : argument)
                  .toList(),
              call.isDistinct(),
              filter == null ? null : expandInput.apply(filter),
              call.sortKeys().stream()
                  .map(key ->
                      new SortKey(
                          expandInput.apply(key.column()), key.isAscending(), key.nullsFirst()))
                  .toList(),
              List.of()));
    }
    List<Column> groupKeys = new ArrayList<>(expandedKeys);
    groupKeys.add(context.createColumn("grouping_set", DataType.INTEGER));
    groupKeys.addAll(groupingCalls.keySet());
    List<Column> outputs =
        Stream.concat(groupKeys.stream(), expandedInputs.values().stream()).toList();

    List<List<Expression>> projections = new ArrayList<>();
    List<List<ScalarValue>> emptyGroupRows = new ArrayList<>();
    for (ImmutableBitSet set : grouping.getGroupingSets()) {
      List<Expression> projection = createKeyValues(set, projections.size());
      projection.addAll(expandedInputs.keySet());
      projections.add(projection);
      if (set.isEmpty()) {
        emptyGroupRows.add(
            projection.stream()
                .map(value ->
                    value instanceof Literal literal ? literal.value() : ScalarValue.ofNull())
                .toList());
      }
    }
    PlanNode expanded =
        hasEmptySet
            ? new PlanNode.UnionAll(
                List.of(
                    new PlanNode.Expand(
                        builder.getNode(),
                        outputs.stream().map(context::copyColumn).toList(),
                        projections),
                    new PlanNode.Values(
                        outputs.stream().map(context::copyColumn).toList(), emptyGroupRows)),
                outputs)
            : new PlanNode.Expand(builder.getNode(), outputs, projections);
    return OrderedSetRewriter.createAggregate(context, expanded, groupKeys, expandedCalls);
  }

  /** Returns the keys of one grouping set, its number, and the results of GROUPING(). */
  private List<Expression> createKeyValues(ImmutableBitSet writtenSet, int setNumber) {
    List<Expression> values = new ArrayList<>();
    ImmutableBitSet set =
        ImmutableBitSet.union(keyInputs.stream().filter(writtenSet::intersects).toList());
    for (int i = 0; i < keys.size(); i++) {
      Column key = keys.get(i);
      values.add(set.contains(keyInputs.get(i)) ? key : Literal.ofNull(key.type()));
    }
    values.add(Literal.ofLong(DataType.INTEGER, setNumber));
    for (List<Integer> indexes : groupingCalls.values()) {
      values.add(
          Literal.ofLong(
              DataType.INTEGER,
              indexes.stream().reduce(0, (mask, index) -> mask * 2 + (set.get(index) ? 0 : 1))));
    }
    return values;
  }
}
