package io.crossdock.sqltests.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates seeded SQL scripts from a grammar in the resource directory {@code script-grammars}.
 * {@code common.txt} there describes the format and has the rules that all grammars share.
 */
final class ScriptGrammar {
  private static final Pattern INLINE_CHOICE = Pattern.compile("<<(.*?)>>(?!>)");
  private static final Pattern REFERENCE = Pattern.compile("\\{(\\w[\\w ]*)(#\\d)?}");

  private final String name;
  private final Map<String, List<String>> alternativesByRule = new HashMap<>();

  ScriptGrammar(String name) {
    this.name = name;
    loadRules("common");
    loadRules(name);
  }

  String getName() {
    return name;
  }

  /** Returns the statements of one expansion of the rule {@code script}. */
  List<String> createScript(long seed) {
    return Splitter.on(';')
        .trimResults()
        .omitEmptyStrings()
        .splitToList(new Expansion(seed).expandReference("script"));
  }

  private void loadRules(String grammarName) {
    String text;
    try {
      text =
          Resources.toString(
              Resources.getResource("script-grammars/" + grammarName + ".txt"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String rules = text.replaceAll("(?m)^ *#.*\n", "").replaceAll("\n {4,}", " ");
    for (String rule : Splitter.on("\n\n").omitEmptyStrings().split(rules)) {
      List<String> lines = rule.strip().lines().map(String::strip).toList();
      alternativesByRule.put(lines.getFirst().replace(":", ""), lines.subList(1, lines.size()));
    }
  }

  /** The random choices of one script. */
  private final class Expansion {
    private final ExpressionGenerator expressions;
    private final Map<String, String> numberedExpansions = new HashMap<>();

    Expansion(long seed) {
      expressions = new ExpressionGenerator(new Random(new SplittableRandom(seed).nextLong()));
    }

    String expandReference(String reference) {
      List<String> words = Splitter.on(' ').splitToList(reference);
      if (words.size() == 1) {
        return expandTemplate(
            expressions.pickOne(
                requireNonNull(
                    alternativesByRule.get(reference),
                    () -> "grammar %s has no rule %s".formatted(name, reference))));
      }
      ValueType type = ValueType.valueOf(words.get(1));
      List<Term> columns =
          words.stream()
              .skip(2)
              .flatMap(alias -> RandomTables.getColumns(alias + ".").stream())
              .toList();
      return words.getFirst().equals("aggregate")
          ? expressions.createAggregate(type, columns, false)
          : expressions.createScalar(type, columns, 1);
    }

    private String expandTemplate(String template) {
      String chosen =
          INLINE_CHOICE
              .matcher(template)
              .replaceAll(match ->
                  Matcher.quoteReplacement(
                      expressions.pickOne(Splitter.on('|').splitToList(match.group(1)))));
      return REFERENCE
          .matcher(chosen)
          .replaceAll(match -> {
            String expansion = expandReference(match.group(1));
            return Matcher.quoteReplacement(
                match.group(2) == null
                    ? expansion
                    : numberedExpansions.computeIfAbsent(match.group(), _ -> expansion));
          });
    }
  }
}
