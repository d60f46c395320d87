package io.crossdock.streaming.migration;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static io.crossdock.plan.Expression.Literal.ofText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Arguments that a new query rejects must have their earlier result in an upgraded plan. */
class FunctionCallUpgradeTest {
  @Test
  void ignoresAnInvalidJsonPath() {
    Literal array = parseLiteral(DataType.JSONB, "[1, [2]]");
    Literal scalar = parseLiteral(DataType.JSONB, "7");
    assertAccepted("[1, [2]]", "#-", array, createPath("1,a"));
    assertAccepted("[[2]]", "#-", array, createPath("null,0"));
    assertAccepted("7", "#-", scalar, createPath("a"));
    assertAccepted("7", "jsonb_set", scalar, createPath("a"), array);
    assertAccepted("[1, [2]]", "jsonb_set", array, createPath("a,0"), scalar);
    assertAccepted(
        "[1, [2]]", "jsonb_set", array, createPath("a"), scalar, Literal.ofBoolean(false));
    assertAccepted("[1, [7]]", "jsonb_set", array, createPath("1,null,0"), scalar);
  }

  @Test
  void takesTheLastValueOfARepeatedTemplateField() {
    assertAccepted("2020-01-20", "to_date", ofText("2020 02 20"), ofText("YYYY DD DD"));
    assertAccepted(
        "2020-01-20 00:00:00+00", "to_timestamp", ofText("2020 02 20"), ofText("YYYY DD DD"));
  }

  @Test
  void searchesTheWholeArrayFromANullStartIndex() {
    assertAccepted(
        "2",
        "array_position",
        createPath("a,b"),
        ofText("b"),
        new Literal(DataType.BIGINT, ScalarValue.ofNull()));
  }

  @Test
  void returnsTheEndOfAMatchForAnyPositiveEndOption() {
    Literal one = parseLiteral(DataType.BIGINT, "1");
    assertAccepted(
        "4",
        "regexp_instr",
        ofText("abcd"),
        ofText("bc"),
        one,
        one,
        parseLiteral(DataType.BIGINT, "2"));
  }

  private static void assertAccepted(String expectedResult, String name, Expression... arguments) {
    Expression call = createCall(name, List.of(arguments));
    assertThatThrownBy(() -> evaluateAsText(call)).isInstanceOf(QueryException.class);
    assertThat(evaluateAsText(FunctionCallUpgrade.relaxCalls(call))).isEqualTo(expectedResult);
  }

  private static String evaluateAsText(Expression expression) {
    return String.valueOf(
        ConstantFolder.evaluateConstant(
            createCall("concat", List.of(expression)), new EvaluationContext(0, 0, "UTC", "test")));
  }

  private static Expression createPath(String steps) {
    return createCall("string_to_array", List.of(ofText(steps), ofText(","), ofText("null")));
  }

  private static Literal parseLiteral(DataType type, String text) {
    return new Literal(type, ValueText.parse(type, text, ZoneOffset.UTC));
  }
}
