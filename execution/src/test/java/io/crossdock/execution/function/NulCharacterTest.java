package io.crossdock.execution.function;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.vector.DataType;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No function creates TEXT with NUL, which clients truncate and COPY FROM refuses. */
class NulCharacterTest {
  private static final String OBJECT = "{\"a\": \"x\\u0000y\", \"b\\u0000\": \"\\\\u0000\"}";

  @Test
  void jsonFunctionsReplaceNulInText() {
    for (DataType type : List.of(DataType.JSON, DataType.JSONB)) {
      Literal object = parseLiteral(type, OBJECT);
      Literal array = parseLiteral(type, "[\"x\\u0000y\"]");
      assertThat(
              List.of(
                  evaluateCall("->>", object, Literal.ofText("a")),
                  evaluateCall("->>", array, Literal.ofLong(DataType.BIGINT, 0)),
                  evaluateCall("#>>", object, parseLiteral(DataType.ofArray(DataType.TEXT), "{a}")),
                  evaluateCall("json_extract_path_text", object, Literal.ofText("a"))))
          .containsOnly("x\uFFFDy");
      assertThat(evaluateCall("json_elements_text_array", array)).isEqualTo("{x\uFFFDy}");
      assertThat(evaluateCall("json_keys_array", object)).isEqualTo("{a,b\uFFFD}");
      assertThat(evaluateCall("json_values_text_array", object))
          .isEqualTo("{x\uFFFDy,\"\\\\u0000\"}");
    }
  }

  @Test
  void jsonbKeepsTheEscape() {
    assertThat(evaluateCall("concat", parseLiteral(DataType.JSONB, OBJECT))).isEqualTo(OBJECT);
  }

  @Test
  void convertFromReplacesNul() {
    Literal bytes = parseLiteral(DataType.BYTEA, "\\x780079");
    assertThat(evaluateCall("convert_from", bytes, Literal.ofText("UTF8"))).isEqualTo("x\uFFFDy");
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
