package io.crossdock.execution.function.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.crossdock.execution.function.json.JsonPathParser.ParsedPath;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.text.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any text as a JSON path gives valid JSON items or a user error. A failure names its seed. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JsonPathFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 30_000);
  private static final String SUCCESS = "00000";
  private static final String TOO_COMPLEX = "54001";
  private static final Splitter TOKEN_SPLITTER = Splitter.onPattern("\\s+").omitEmptyStrings();
  private static final JsonValue VARIABLES = JsonValue.parseText("{\"n\": 2, \"s\": \"a\"}");
  private static final JsonValue DOCUMENT =
      JsonValue.parseText(
          """
          {"a": [1, -2.5, 0, "7", "abc", null, true, [3], {"b": 4}], "b": {"c": "é😀"}, "n": 3}\
          """);
  private static final List<String> VALID_PATHS =
      """
      strict $ . a [ 0 to 2 , last - 1 ]
      lax $ . ** . b ? ( @ >= $n && ! ( @ == null ) || exists ( @ . c ) )
      $ . a [ * ] ? ( @ like_regex "^a.*" flag "i" )
      $ . * ? ( ( @ starts with $s ) is unknown ) . type ( )
      - $ . "n" . abs ( ) * 2 / 3 % 1.5 + $ . a . size ( )
      ( 1e2 - .5 ) . floor ( ) . ceiling ( ) <> "7" . double ( )
      """
          .lines()
          .toList();
  private static final List<String> TOKENS =
      TOKEN_SPLITTER.splitToList(
          """
          " \\ "\\ "" $"" $" "\\u12" "\\u0000" "\\ud800" "\\x41" "\\u{1}" "(" "[" "a{999999}" "\\\\1" "x" { } ٣ é 😀 1a 1_0
          0 2147483647 2147483648 1e1000 1e-1000 1e999999999 1e-999999999 0e999999999 1e99999999999 "1e999" "1e-999" "NaN"
          keyvalue datetime true
          """
              + String.join(" ", VALID_PATHS));

  /** Returns the SQLSTATE of parsing and evaluating {@code text}. */
  private static String evaluatePath(String text) {
    List<JsonValue> items = new ArrayList<>();
    try {
      ParsedPath parsed = JsonPathParser.parsePath(text);
      parsed
          .path()
          .emitItems(
              new JsonPathContext(DOCUMENT, VARIABLES, parsed.isLax()), DOCUMENT, items::add);
    } catch (QueryException e) {
      return e.getSqlState().getCode();
    }
    items.forEach(item -> JsonValue.parseText(item.toString()));
    return SUCCESS;
  }

  private static String createMutatedPath(Random random) {
    List<String> tokens =
        new ArrayList<>(
            TOKEN_SPLITTER.splitToList(VALID_PATHS.get(random.nextInt(VALID_PATHS.size()))));
    for (int i = random.nextInt(3); i >= 0; i--) {
      int index = random.nextInt(tokens.size());
      String token = TOKENS.get(random.nextInt(TOKENS.size()));
      switch (random.nextInt(7)) {
        case 0 -> tokens.add(index, token);
        case 1 -> tokens.set(index, "");
        case 2 -> tokens.subList(index + 1, tokens.size()).clear();
        case 3 -> {
          List<String> span = tokens.subList(index, random.nextInt(index, tokens.size()) + 1);
          tokens.addAll(index, Collections.nCopies(1 << random.nextInt(8), String.join(" ", span)));
        }
        case 4 -> {
          StringBuilder text = new StringBuilder(tokens.get(index));
          text.insert(random.nextInt(text.length() + 1), (char) random.nextInt(1, 256));
          tokens.set(index, text.toString());
        }
        default -> tokens.set(index, token);
      }
    }
    return String.join(random.nextInt(4) == 0 ? "" : " ", tokens);
  }

  @Test
  void mutatedPathsCauseOnlyUserErrors() {
    assertThat(VALID_PATHS).map(JsonPathFuzzTest::evaluatePath).containsOnly(SUCCESS);
    Multiset<String> sqlStates = HashMultiset.create();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      String path = createMutatedPath(new Random(new SplittableRandom(seed).nextLong()));
      try {
        String sqlState = evaluatePath(path);
        assertThat(sqlState).matches("00000|0A000|22...|42601|42704|54...");
        sqlStates.add(sqlState);
      } catch (RuntimeException | StackOverflowError | AssertionError e) {
        throw new AssertionError("seed %d: %s".formatted(seed, path), e);
      }
    }
    assertThat(sqlStates.count(SUCCESS)).isGreaterThan(SEED_COUNT / 50);
    assertThat(sqlStates.elementSet()).contains("42601", "0A000", TOO_COMPLEX);
  }

  @ParameterizedTest
  @CsvSource({"(, )", "-, ''", "$[, ]", "exists(, )", "'', .a", "'', +1"})
  void refusesDeepNesting(String prefix, String suffix) {
    assertThat(evaluatePath(prefix.repeat(100_000) + "$" + suffix.repeat(100_000)))
        .isEqualTo(TOO_COMPLEX);
  }

  @Test
  void refusesExponentialEvaluation() {
    assertThat(evaluatePath("$" + "[0,0]".repeat(60))).isEqualTo(TOO_COMPLEX);
  }

  @Test
  void evaluatesNestedSubscriptsOnce() {
    assertThat(evaluatePath("0[".repeat(60) + "0" + "]".repeat(60))).isEqualTo(SUCCESS);
  }
}
