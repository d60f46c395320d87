package io.crossdock.execution.function;

import static io.crossdock.execution.function.FunctionRegistry.createCall;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.expression.ConstantFolder;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expression.Literal;
import io.crossdock.rpc.RecordCodec;
import io.crossdock.vector.DataType;
import io.crossdock.vector.text.ValueText;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stored view must put a new event into the group that its release has chosen for that value. */
class FunctionVersionTest {
  /** The fields of an {@link EvaluationContext} in 39e6f95. */
  record StoredContext(
      long nowMicros,
      long scheduledTimeMicros,
      String timeZone,
      String userName,
      boolean isProfiled,
      long operatorMemoryBytes) {}

  /** The fields in f0d47fe, which had the new results but no {@code functionVersion}. */
  record UnversionedContext(
      long nowMicros,
      long scheduledTimeMicros,
      String timeZone,
      String userName,
      boolean isProfiled,
      long operatorMemoryBytes,
      boolean isStream) {}

  private static final EvaluationContext UNVERSIONED_CONTEXT =
      decodeContext(new UnversionedContext(0, 0, "UTC", "test", false, 0, false));
  private static final EvaluationContext STORED_CONTEXT =
      decodeContext(new StoredContext(0, 0, "UTC", "test", false, 0));
  private static final EvaluationContext NEW_CONTEXT =
      decodeContext(new EvaluationContext(0, 0, "UTC", "test"));

  @Test
  void keepsTheSpellingOfQuotedBooleans() {
    assertResults("'f'", "'false'", "quote_literal", Literal.ofBoolean(false));
    assertResults("'t'", "'true'", "quote_nullable", Literal.ofBoolean(true));
  }

  @Test
  void keepsTheScaleOfARemainder() {
    assertResults(
        "100.0",
        "100.000000000000",
        "%",
        parseLiteral(DataType.NUMERIC, "100.0"),
        parseLiteral(DataType.NUMERIC, "9977575.330000000000"));
  }

  @Test
  void keepsTheUnsignedFractionOfAnInterval() {
    assertResults(
        "050", "-50", "to_char", parseLiteral(DataType.INTERVAL, "-1.05 s"), Literal.ofText("MS"));
  }

  @Test
  void keepsTheGroupsOfAPatternWithABackReference() {
    assertResults(
        "a",
        "ab",
        "substring",
        Literal.ofText("abcdxx"),
        Literal.ofText("(a|ab)(c|bcd)(d*)(x)\\4"));
  }

  @Test
  void keepsTheLastValueOfARepeatedTemplateField() {
    assertResults(
        "2020-01-01 00:00:02.00123+00",
        "2020-01-01 00:00:02.02123+00",
        "to_timestamp",
        Literal.ofText("2020 02.020.001230"),
        Literal.ofText("YYYY SS.MS.US"));
    Expression conflict =
        createCall("to_date", List.of(Literal.ofText("2020 02 20"), Literal.ofText("YYYY DD DD")));
    assertThat(ConstantFolder.evaluateConstant(conflict, STORED_CONTEXT))
        .isEqualTo(parseLiteral(DataType.DATE, "2020-01-20").value());
  }

  private static void assertResults(
      String expectedStoredResult, String expectedNewResult, String name, Expression... arguments) {
    Expression text = createCall("concat", List.of(createCall(name, List.of(arguments))));
    assertThat(ConstantFolder.evaluateConstant(text, STORED_CONTEXT))
        .hasToString(expectedStoredResult);
    assertThat(ConstantFolder.evaluateConstant(text, NEW_CONTEXT)).hasToString(expectedNewResult);
    assertThat(ConstantFolder.evaluateConstant(text, UNVERSIONED_CONTEXT))
        .hasToString(expectedNewResult);
  }

  /** Decodes {@code context} as a master does from its log, and then as a worker does. */
  private static EvaluationContext decodeContext(Object context) {
    EvaluationContext masterContext =
        RecordCodec.decode(RecordCodec.encode(context), EvaluationContext.class);
    return RecordCodec.decode(RecordCodec.encode(masterContext), EvaluationContext.class)
        .toStreamContext();
  }

  private static Literal parseLiteral(DataType type, String text) {
    return new Literal(type, ValueText.parse(type, text, ZoneOffset.UTC));
  }
}
