package io.crossdock.sqltests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.crossdock.testing.differential.DatabasePair;
import io.crossdock.testing.differential.Outcome;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares the rows or the row count of each statement of seeded scripts with PostgreSQL. Each
 * script has its own schema, so threads can share an instance.
 */
final class ScriptComparison {
  private static final List<ScriptGrammar> GRAMMARS =
      Stream.of(
              "row-changes",
              "ties",
              "aggregate-subqueries",
              "repeated-ctes",
              "jsonb",
              "char",
              "time-zones",
              "ddl",
              "extensions",
              "maintenance")
          .map(ScriptGrammar::new)
          .toList();

  private static final Pattern DIALECT_CHOICE = Pattern.compile("@\\((.*?) @else (.*?)\\)@");

  private enum Result {
    EQUAL,
    WRONG_RESULT,
    CROSSDOCK_ERROR,
    POSTGRES_ERROR
  }

  private final Map<ScriptGrammar, Multiset<Result>> resultsByGrammar =
      Maps.toMap(GRAMMARS, _ -> ConcurrentHashMultiset.create());

  /** Runs the script of {@code seed}, and describes its first difference. */
  Optional<String> compareScript(DatabasePair pair, long seed) throws SQLException {
    pair.executeSql("CREATE SCHEMA script_" + seed);
    pair.executeSql("SET TIME ZONE 'UTC'; SET search_path = script_%d, public".formatted(seed));
    Optional<String> difference =
        compareStatements(pair, GRAMMARS.get(Math.floorMod(seed, GRAMMARS.size())), seed);
    pair.executeSql("DROP SCHEMA script_%d CASCADE".formatted(seed));
    return difference;
  }

  private Optional<String> compareStatements(DatabasePair pair, ScriptGrammar grammar, long seed) {
    Multiset<Result> results = resultsByGrammar.get(grammar);
    List<String> statements = grammar.createScript(seed);
    boolean hasRejectedStatement = false;
    for (int i = 0; i < statements.size(); i++) {
      Matcher choices = DIALECT_CHOICE.matcher(statements.get(i));
      Outcome expected = Outcome.runQuery(pair.postgres(), choices.replaceAll("$2"));
      Outcome actual = Outcome.runQuery(pair.crossdock(), choices.replaceAll("$1"));
      String difference = expected.findDifference(actual, true);
      if (difference != null) {
        results.add(actual.isError() ? Result.CROSSDOCK_ERROR : Result.WRONG_RESULT);
        return Optional.of(
            "%s: %s%n  %s"
                .formatted(
                    grammar.getName(),
                    difference,
                    String.join(";\n  ", statements.subList(0, i + 1))));
      }
      hasRejectedStatement |= expected.isError();
    }
    results.add(hasRejectedStatement ? Result.POSTGRES_ERROR : Result.EQUAL);
    return Optional.empty();
  }

  String formatCounts() {
    return GRAMMARS.stream()
        .map(grammar -> "Scripts of " + grammar.getName() + ": " + resultsByGrammar.get(grammar))
        .collect(Collectors.joining("\n"));
  }

  /** Fails if PostgreSQL's errors leave a grammar with too few complete comparisons. */
  void assertCoverage() {
    resultsByGrammar.forEach((grammar, results) ->
        assertThat(results.count(Result.EQUAL))
            .as("equal scripts of %s", grammar.getName())
            .isGreaterThan(results.size() * 7 / 10));
  }
}
