package io.crossdock.execution.function;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No function creates TEXT with NUL, which clients truncate and COPY FROM refuses. */
class NulCharacterTest {
  private static final String OBJECT = "{\"a\": \"x\\u0000y\", \"b\\u0000\": \"\\\\u0000\"}";

  @Test
  void jsonFunctionsRefuseNulInText() {
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      Literal object = parseLiteral(type, OBJECT);
      Literal array = parseLiteral(type, "[\"x\\u0000y\"]");
      assertRefused("->>", object, Literal.ofText("a"));
      assertRefused("->>", array, Literal.ofLong(DataType.BIGINT, 0));
      assertRefused("#>>", object, parseLiteral(DataType.ofArray(DataType.TEXT), "{a}"));
      assertRefused("json_extract_path_text", object, Literal.ofText("a"));
      assertRefused("json_elements_text_array", array);
      assertRefused("json_keys_array", object);
      assertRefused("json_values_text_array", object);
      assertThat(evaluateCall("->", object, Literal.ofText("a"))).isEqualTo("\"x\\u0000y\"");
    }
  }

  @Test
  void jsonbKeepsTheEscape() {
    assertThat(evaluateCall("concat", parseLiteral(DataType.JSONB, OBJECT))).isEqualTo(OBJECT);
  }

  @Test
  void convertFromRefusesNul() {
    assertRefused(
        "convert_from", parseLiteral(DataType.BYTEA, "\\x780079"), Literal.ofText("UTF8"));
  }

  private static void assertRefused(String name, Expression... arguments) {
    assertThatThrownBy(() -> evaluateCall(name, arguments))
        .isInstanceOf(QueryException.class)
        .hasMessageContaining("NUL");
  }

  private static String evaluateCall(String name, Expression... arguments) {
    Expression text = createCall("concat", List.of(createCall(name, List.of(arguments))));
    return ConstantFolder.evaluateConstant(text, new EvaluationContext(0, 0, "UTC", "test"))
        .toString();
  }

  private static Literal parseLiteral(DataType type, String text) {
    return new Literal(type, ValueText.parse(type, text, ZoneOffset.UTC));
  }
}
