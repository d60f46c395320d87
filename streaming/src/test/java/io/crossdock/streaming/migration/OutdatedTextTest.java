package io.crossdock.streaming.migration;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static io.crossdock.plan.Expression.Literal.ofText;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.Column;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.AggregationPlan;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.vector.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OutdatedTextTest {
  private static final Column SPAN = new Column(1, "span", DataType.INTERVAL);
  private static final Column AMOUNT = new Column(2, "amount", DataType.NUMERIC);
  private static final Column FLAG = new Column(3, "flag", DataType.BOOLEAN);
  private static final Column LABEL = new Column(4, "label", DataType.TEXT);
  private static final Column CODE = new Column(5, "code", DataType.CHAR);

  @Test
  void findsCorrectedFunctionsInGroupKeys() {
    assertThat(findFunction("to_char", SPAN, ofText("MS"))).isEqualTo("to_char");
    assertThat(findFunction("to_char", SPAN, LABEL)).isEqualTo("to_char");
    assertThat(findFunction("to_timestamp", LABEL, ofText("MS US"))).isEqualTo("to_timestamp");
    assertThat(findFunction("regexp_match", LABEL, ofText("(a|ab)\\1"))).isEqualTo("regexp_match");
    assertThat(findFunction("concat", createCall("%", List.of(AMOUNT, AMOUNT)))).isEqualTo("%");
    assertThat(findFunction("upper", createCall("quote_literal", List.of(FLAG))))
        .isEqualTo("quote_literal");
  }

  @Test
  void acceptsUnchangedAndConvertedGroupKeys() {
    assertThat(findFunction("to_char", SPAN, ofText("HH24:MI"))).isNull();
    assertThat(findFunction("to_timestamp", LABEL, ofText("SS.MS"))).isNull();
    assertThat(findFunction("regexp_match", LABEL, ofText("(a|ab)"))).isNull();
    assertThat(findFunction("%", AMOUNT, AMOUNT)).isNull();
    assertThat(findFunction("quote_literal", FLAG)).isNull();
  }

  @Test
  void findsPaddingAndScaleOnlyWhereTheyChangeAValue() {
    Expression conditional = new Expression.Coalesce(List.of(AMOUNT, AMOUNT));
    assertThat(
            List.<Expression>of(
                new Expression.Cast(createCall("abs", List.of(conditional)), DataType.TEXT),
                createCall("concat", List.of(CODE)),
                createCall("octet_length", List.of(CODE))))
        .allMatch(key -> analyzeGroupKey(key).dependsOnPaddingOrScale());
    assertThat(
            List.<Expression>of(
                conditional,
                new Expression.Cast(AMOUNT, DataType.TEXT),
                CODE,
                createCall(
                    "concat",
                    List.of(
                        new Expression.Call(
                            "pad_chars",
                            List.of(CODE, Expression.Literal.ofLong(DataType.BIGINT, 4)),
                            DataType.CHAR))),
                createCall("upper", List.of(CODE))))
        .noneMatch(key -> analyzeGroupKey(key).dependsOnPaddingOrScale());
  }

  @Test
  void acceptsFunctionsThatIgnoreTheScale() {
    Expression conditional = new Expression.Coalesce(List.of(AMOUNT, AMOUNT));
    Expression rounded =
        createCall("round", List.of(conditional, Expression.Literal.ofLong(DataType.BIGINT, 1)));
    assertThat(
            List.<Expression>of(
                createCall("to_char", List.of(conditional, ofText("FM990.99"))),
                new Expression.Cast(rounded, DataType.TEXT),
                createCall("concat", List.of(createCall("floor", List.of(conditional))))))
        .noneMatch(key -> analyzeGroupKey(key).dependsOnPaddingOrScale());
    assertThat(
            List.<Expression>of(
                new Expression.Coalesce(List.of(rounded, rounded)),
                createCall("+", List.of(rounded, conditional))))
        .allMatch(value ->
            analyzeGroupKey(new Expression.Cast(value, DataType.TEXT)).dependsOnPaddingOrScale());
  }

  private static @Nullable String findFunction(String name, Expression... arguments) {
    return analyzeGroupKey(createCall(name, List.of(arguments)))
        .findCorrectedFunctionInState()
        .orElse(null);
  }

  private static OutdatedText analyzeGroupKey(Expression definition) {
    Column key = new Column(6, "key", definition.type());
    return new OutdatedText(
        StreamPlan.ofChain(
            new PlanNode.Project(
                new PlanNode.Values(List.of(SPAN, AMOUNT, FLAG, LABEL, CODE), List.of()),
                List.of(new PlanNode.Assignment(key, definition))),
            new AggregationPlan(
                null, List.of(key), List.of(), new PlanNode.Values(List.of(key), List.of())),
            new EvaluationContext(0, 0, "UTC", "test")));
  }
}
