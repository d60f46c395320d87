package io.crossdock.execution.function.regex;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BitStateMatcherTest {
  private static final List<String> ATOMS =
      List.of("a", "b", "A", ".", "[ab]", "[^a]", "\\w", "\\.", "ж", "[а-я]", "İ");
  private static final List<String> QUANTIFIERS =
      List.of("", "", "", "", "*", "+", "?", "{2}", "{1,2}", "*?", "+?", "??");

  @Test
  void findsTheMatchesAndGroupsOfTheGeneralMatchers() {
    Random random = new Random(1);
    int comparedCount = 0;
    for (int round = 0; round < 10_000; round++) {
      String pattern =
          (random.nextInt(5) == 0 ? "^" : "")
              + generatePattern(random, 2)
              + (random.nextInt(5) == 0 ? "$" : "");
      String options = List.of("", "", "i", "n").get(round % 4);
      Function<String, RegexMatcher> matchers = RegexTranslator.compilePattern(pattern, options);

      Function<String, RegexMatcher> generalMatchers =
          RegexTranslator.compileRegex(pattern, options).generalMatchers();
      for (int i = 0; i < 8 && matchers.apply("") instanceof BitStateMatcher; i++) {
        StringBuilder builder = new StringBuilder();
        random
            .ints(random.nextInt(round % 50 == 0 ? 150 : 8), 0, i % 2 == 0 ? 8 : 12)
            .forEach(index -> builder.append("aaabbA.\nжЖ—i".charAt(index)));
        String text = builder.insert(random.nextInt(builder.length() + 1), 'e').toString();
        assertThat(listBoundaries(matchers.apply(text), text.length()))
            .as("%s with options '%s' on '%s'", pattern, options, text)
            .isEqualTo(listBoundaries(generalMatchers.apply(text), text.length()));
        comparedCount++;
      }
    }
    assertThat(comparedCount).isGreaterThan(30_000);
  }

  @Test
  void nestedQuantifiersDoNotBacktrackExponentially() {
    assertThat(
            RegexTranslator.compilePattern("(?:a*)*(?:a|aa)+b", "")
                .apply("a".repeat(2_000))
                .find(0))
        .isFalse();
  }

  private static List<Integer> listBoundaries(RegexMatcher matcher, int textLength) {
    List<Integer> boundaries = new ArrayList<>();
    for (int start = 0; start <= textLength && matcher.find(start); start += 2) {
      for (int group = 0; group <= matcher.getGroupCount(); group++) {
        boundaries.add(matcher.getStart(group));
        boundaries.add(matcher.getEnd(group));
      }
    }
    return boundaries;
  }

  private static String generatePattern(Random random, int depth) {
    StringBuilder pattern = new StringBuilder();
    for (int i = random.nextInt(1, depth + 3); i > 0; i--) {
      pattern
          .append(
              depth > 0 && random.nextInt(3) == 0
                  ? (random.nextInt(3) == 0 ? "(?:" : "(")
                      + generatePattern(random, depth - 1)
                      + ")"
                  : ATOMS.get(random.nextInt(ATOMS.size())))
          .append(QUANTIFIERS.get(random.nextInt(QUANTIFIERS.size())))
          .append(i > 1 && random.nextInt(8) == 0 ? "|" : "");
    }
    return pattern.toString();
  }
}
