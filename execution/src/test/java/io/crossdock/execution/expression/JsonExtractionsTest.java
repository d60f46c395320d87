package io.crossdock.execution.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.function.FunctionRegistry;
import io.crossdock.execution.testing.TestContext;
import io.crossdock.execution.testing.TestRows;
import io.crossdock.plan.Column;
import io.crossdock.plan.Expression;
import io.crossdock.plan.Expressions;
import io.crossdock.vector.BytesVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the one-pass extraction with the operators, on random valid and damaged documents. */
class JsonExtractionsTest {
  private static final Column DOCUMENT = new Column(0, "document", DataType.TEXT);
  private static final List<String> KEYS =
      List.of("a", "b", "0", "1", "", "größe", "a_long_key_name");
  private static final List<String> SCALARS =
      List.of(
          "null",
          "true",
          "false",
          "0",
          "-0",
          "-0.0",
          "12",
          "-0.50",
          "1.0",
          "1e2",
          "1.5E-7",
          "1e9999",
          "\"\"",
          "\"plain text of several words\"",
          "\"ü€😀\"",
          "\"a\\\"b\\\\\"",
          "\"\\/\\n\"",
          "\"\\u0041\\u0000\"",
          "\"\\ud83d\\ude00\"");

  private final Random random = new Random(1);

  private <T> T pickValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private String generateValue(int depth) {
    String space = pickValue(List.of("", "", " ", "\n\t"));
    int kind = depth == 0 ? 0 : random.nextInt(5);
    if (kind == 0) {
      return space + pickValue(SCALARS) + space;
    }
    StringJoiner members =
        kind == 1
            ? new StringJoiner(",", "[", space + "]")
            : new StringJoiner(",", "{", "}" + space);
    for (int i = random.nextInt(5); i > 0; i--) {
      String key = random.nextInt(30) == 0 ? "\\u0061" : pickValue(KEYS);
      members.add(
          (kind == 1 ? "" : space + '"' + key + '"' + space + ":") + generateValue(depth - 1));
    }
    return members.toString();
  }

  private String generateDocument() {
    StringBuilder document = new StringBuilder(generateValue(3));
    if (random.nextInt(4) == 0) {
      int index = random.nextInt(document.length());
      document.replace(
          index,
          index + pickValue(List.of(0, 1, 1000)),
          pickValue(List.of("", ",", "\"", "\\", "}", "]", "0", "-", ".", "e", "\1", ":")));
    }
    return document.toString();
  }

  private Expression generateChain() {
    Expression chain =
        new Expression.Cast(DOCUMENT, pickValue(List.of(DataType.JSON, DataType.JSONB)));
    for (int i = random.nextInt(2); i >= 0; i--) {
      boolean isText = i == 0 && random.nextBoolean();
      Expression key = Expression.Literal.ofText(pickValue(KEYS));
      Expression index = Expression.Literal.ofLong(DataType.BIGINT, random.nextInt(-1, 3));
      chain =
          random.nextInt(4) == 0
              ? FunctionRegistry.createCall(
                  chain.type() + "_extract_path" + (isText ? "_text" : ""), List.of(chain, key))
              : FunctionRegistry.createCall(
                  isText ? "->>" : "->", List.of(chain, pickValue(List.of(key, key, index))));
    }
    return chain;
  }

  private static Object evaluateRows(Evaluator evaluator, RowBatch batch, int[] rows) {
    try {
      return TestRows.readRows(
          RowBatch.of(rows.length, evaluator.evaluate(batch, rows, rows.length)));
    } catch (QueryException e) {
      return e.getMessage();
    }
  }

  @Test
  void returnsTheValuesAndErrorsOfTheOperators() {
    BytesVector documents = new BytesVector(DataType.TEXT);
    // A chain that does not start at a column is evaluated operator by operator.
    Map<Column, Expression> hiddenColumn =
        Map.of(DOCUMENT, new Expression.Coalesce(List.of(DOCUMENT, DOCUMENT)));
    for (int round = 0; round < 200; round++) {
      ExpressionCompiler compiler =
          new ExpressionCompiler(List.of(DOCUMENT), new TestContext().getEvaluationContext());
      List<Expression> chains = Stream.generate(this::generateChain).limit(6).toList();
      List<Evaluator> actual = chains.stream().map(compiler::compile).toList();
      List<Evaluator> expected =
          chains.stream()
              .map(chain -> compiler.compile(Expressions.replaceColumns(chain, hiddenColumn)))
              .toList();
      for (int i = 0; i < 100; i++) {
        documents.clear();
        documents.appendString(generateDocument());
        documents.appendString(generateDocument());
        documents.appendNull();
        RowBatch batch = RowBatch.of(3, documents);
        for (int chain = 0; chain < chains.size(); chain++) {
          int[] rows = {random.nextInt(2), 2};
          assertThat(evaluateRows(actual.get(chain), batch, rows))
              .as("%s of %s", chains.get(chain), documents.getString(rows[0]))
              .isEqualTo(evaluateRows(expected.get(chain), batch, rows));
        }
      }
    }
  }
}
