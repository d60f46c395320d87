package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.crossdock.plan.Column;
import io.crossdock.plan.ComparisonOperator;
import io.crossdock.plan.Expression;
import io.crossdock.plan.JoinType;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.KeyedFunction;
import io.crossdock.plan.stream.KeyedInput;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.StreamStage;
import io.crossdock.vector.ScalarValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Derives a condition that every event satisfies which a sink writes, in the form that {@link
 * ValueRanges} solves. Each other expression becomes a column that is named by its digest.
 */
final class SinkConditions {
  private static final Pattern PREFIX_PATTERN = Pattern.compile("([^%_\\\\]+)%");

  /** Each key is the negation of its value. */
  private static final Map<String, String> NEGATED_FUNCTIONS =
      Map.of(
          "!~", "~", "!~*", "~*", "<> all", "= any", "= all", "<> any", "<= all", "> any", "< all",
          ">= any", ">= all", "< any", "> all", "<= any");

  private final StreamPlan plan;
  private final SinkFilters digests;

  private SinkConditions(StreamPlan plan) {
    this.plan = plan;
    digests = SinkFilters.createExactDigests(plan);
  }

  static Expression computeCondition(StreamPlan plan) {
    return new SinkConditions(plan).convertUnion(plan.listFinalStages());
  }

  private Expression convertUnion(List<StreamStage> stages) {
    return new Expression.Or(stages.stream().map(this::convertStage).toList());
  }

  private Expression convertStage(StreamStage stage) {
    List<Expression> terms = new ArrayList<>();
    addFilters(stage.transform(), terms);
    List<KeyedInput> inputs = stage.getInputs();
    if (stage.head() instanceof StageHead.Keyed(_, KeyedFunction.Join(PlanNode.Join join))) {
      inputs = selectRequiredInputs(join.type(), inputs);
    }
    inputs.forEach(
        input -> terms.add(convertUnion(input.stageIds().stream().map(plan::getStage).toList())));
    return new Expression.And(terms);
  }

  private void addFilters(PlanNode node, List<Expression> terms) {
    if (node instanceof PlanNode.Filter filter) {
      terms.add(convertPredicate(filter.predicate()));
    }
    if (node instanceof PlanNode.Join join) {
      selectRequiredInputs(join.type(), join.getInputs())
          .forEach(input -> addFilters(input, terms));
    } else if (node.getInputs().size() == 1) {
      addFilters(node.getInputs().getFirst(), terms);
    }
  }

  /** Returns those of a join's two inputs of which each result row has a row. */
  private static <T> List<T> selectRequiredInputs(JoinType type, List<T> inputs) {
    return switch (type) {
      case INNER, SEMI, RIGHT_SEMI -> inputs;
      case LEFT, ANTI -> inputs.subList(0, 1);
      default -> List.of();
    };
  }

  private Expression convertPredicate(Expression predicate) {
    return switch (predicate) {
      case Expression.And _,
          Expression.Or _,
          Expression.Not _,
          Expression.Coalesce _,
          Expression.Literal _ ->
          predicate.mapChildren(this::convertPredicate);
      case Expression.IsNull _, Expression.InList _ -> predicate.mapChildren(this::createVariable);
      case Expression.Comparison comparison -> convertComparison(comparison);
      case Expression.Call call when call.name().equals("like") -> convertLike(call);
      case Expression.Call call when NEGATED_FUNCTIONS.containsKey(call.name()) ->
          new Expression.Not(
              createVariable(
                  new Expression.Call(
                      requireNonNull(NEGATED_FUNCTIONS.get(call.name())),
                      call.arguments(),
                      call.type())));
      default -> createVariable(predicate);
    };
  }

  private Expression convertComparison(Expression.Comparison comparison) {
    ComparisonOperator operator = comparison.operator();
    if (comparison.right() instanceof Expression.Literal literal) {
      return new Expression.Comparison(operator, createVariable(comparison.left()), literal);
    } else if (comparison.left() instanceof Expression.Literal literal) {
      return new Expression.Comparison(
          operator.swapOperands(), createVariable(comparison.right()), literal);
    } else if (operator == ComparisonOperator.NOT_DISTINCT) {
      return createVariable(comparison);
    }
    return comparison.mapChildren(this::createVariable);
  }

  /** The strings with a prefix are a range, because UTF-8 has no byte 0xFF. */
  private Expression convertLike(Expression.Call like) {
    Expression text = like.arguments().getFirst();
    if (like.arguments().size() == 2
        && text.type().hasByteOrder()
        && like.arguments().getLast()
            instanceof Expression.Literal(_, ScalarValue.BytesValue pattern)
        && PREFIX_PATTERN.matcher(pattern.toString()).matches()) {
      byte[] start = Arrays.copyOf(pattern.value(), pattern.value().length - 1);
      byte[] end = Bytes.concat(start, new byte[] {(byte) 0xFF});
      return new Expression.And(
          List.of(
              compareBytes(ComparisonOperator.GREATER_OR_EQUAL, text, start),
              compareBytes(ComparisonOperator.LESS, text, end)));
    }
    return createVariable(like);
  }

  private Expression compareBytes(ComparisonOperator operator, Expression text, byte[] bytes) {
    return new Expression.Comparison(
        operator,
        createVariable(text),
        new Expression.Literal(text.type(), new ScalarValue.BytesValue(bytes)));
  }

  private Column createVariable(Expression expression) {
    return new Column(0, digests.computeDigest(expression), expression.type());
  }
}
