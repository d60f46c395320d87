package io.crossdock.execution.function.regex;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LazyDfaTest {
  private static final List<String> ATOMS =
      List.of(
          "a",
          "b",
          "ab",
          "k",
          "ж",
          "[é-я]",
          "😀",
          ".",
          "[^a]",
          "[a-k]",
          "\\w",
          "\\W",
          "\\s",
          "\\d",
          "\\.",
          "[[:upper:]]",
          "[[:punct:]]");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "*", "+", "?", "{2}", "{1,3}", "*?");
  private static final List<String> CHARACTERS =
      List.of(
          "a", "a", "b", "b", "A", "k", "1", ".", " ", "\n", "é", "Ж", "\u212A", "\u2003", "😀");

  private final Random random = new Random(1);

  private String pickText(List<String> texts) {
    return texts.get(random.nextInt(texts.size()));
  }

  private String generatePattern(int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int i = random.nextInt(4); i >= 0; i--) {
      pattern.append(
          switch (random.nextInt(depth == 0 ? 7 : 9)) {
            case 0 -> pickText(List.of("^", "$"));
            case 7 -> "(" + generatePattern(depth - 1) + ")";
            case 8 ->
                "(?:" + generatePattern(0) + "|" + generatePattern(0) + ")" + pickText(QUANTIFIERS);
            default -> pickText(ATOMS) + pickText(QUANTIFIERS);
          });
    }
    return pattern.toString();
  }

  private static LazyDfa.Outcome checkText(CompiledRegex regex, String pattern, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    LazyDfa.Outcome outcome = regex.searchText(bytes, 0, bytes.length);
    assertThat(outcome)
        .as("'%s' ~ '%s'", text, pattern)
        .isNotEqualTo(
            regex.generalMatchers().apply(text).find(0)
                ? LazyDfa.Outcome.NO_MATCH
                : LazyDfa.Outcome.MATCH);
    return outcome;
  }

  private String generateText(List<String> characters, int length) {
    return Stream.generate(() -> pickText(characters)).limit(length).collect(Collectors.joining());
  }

  @Test
  void agreesWithTheMatchers() {
    List<LazyDfa.Outcome> outcomes = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      String pattern = pickText(List.of("", "", "(?i)", "(?p)")) + generatePattern(2);
      CompiledRegex regex = RegexTranslator.compileRegex(pattern, "");
      for (int j = 0; j < 50; j++) {
        outcomes.add(checkText(regex, pattern, generateText(CHARACTERS, random.nextInt(12))));
      }
    }
    assertThat(Collections.frequency(outcomes, LazyDfa.Outcome.UNKNOWN))
        .isLessThan(outcomes.size() / 4);
  }

  @Test
  void declinesTextsBeyondItsStateLimit() {
    String pattern = "a[ab]{16}$";
    assertThat(
            checkText(
                RegexTranslator.compileRegex(pattern, ""),
                pattern,
                generateText(List.of("a", "b"), 5000)))
        .isEqualTo(LazyDfa.Outcome.UNKNOWN);
  }
}
