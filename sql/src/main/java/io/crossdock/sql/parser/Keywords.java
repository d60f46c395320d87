package io.crossdock.sql.parser;

import static io.crossdock.sql.parser.QueryGrammarConstants.*;
import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** PostgreSQL's reserved words, and the token kinds of {@link QueryGrammar}. */
final class Keywords {
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast check
          collate collation column concurrently constraint create cross current_catalog current_date
          current_role current_schema current_time current_timestamp current_user default deferrable
          desc distinct do else end except false fetch for foreign freeze from full grant group having
          ilike in initially inner intersect into is isnull join lateral leading left like limit
          localtime localtimestamp natural not notnull null offset on only or order outer overlaps
          placing primary references returning right select session_user similar some symmetric table
          tablesample then to trailing true union unique user using variadic verbose when where window
          with\
          """
              .split("\\s"));

  private static final Map<String, Integer> RESERVED_KINDS =
      Map.ofEntries(
          entry("all", ALL),
          entry("distinct", DISTINCT),
          entry("except", EXCEPT),
          entry("from", FROM),
          entry("group", GROUP),
          entry("having", HAVING),
          entry("intersect", INTERSECT),
          entry("order", ORDER),
          entry("select", SELECT),
          entry("table", TABLE),
          entry("union", UNION),
          entry("where", WHERE),
          entry("window", WINDOW),
          entry("with", WITH),
          entry("(", LPAREN),
          entry(")", RPAREN),
          entry(",", COMMA));

  private static final Set<String> CLAUSE_ENDS =
      Set.of(
          "; ) having window qualify order limit offset fetch union intersect except with asc desc nulls"
              .split(" "));

  private Keywords() {}

  static List<String> listReservedWords() {
    return RESERVED_WORDS.stream().sorted().toList();
  }

  static boolean isReserved(String word) {
    return RESERVED_WORDS.contains(word);
  }

  /**
   * Returns the grammar's kind for a token. An unreserved word is a keyword only in its context.
   */
  static int getKind(SqlToken previous, SqlToken token) {
    return switch (token.category) {
      case END -> EOF;
      case QUOTED_IDENTIFIER -> IDENTIFIER;
      case RESERVED_WORD, PUNCTUATION ->
          isAllOutputs(previous, token) ? OTHER : RESERVED_KINDS.getOrDefault(token.image, OTHER);
      case STRING, NUMBER, PARAMETER, OPERATOR -> OTHER;
      case WORD ->
          switch (token.image) {
            case "by" -> previous.matches("group") || previous.matches("order") ? BY : IDENTIFIER;
            case "recursive" ->
                previous.matches("with") && token.getNext().isIdentifier() ? RECURSIVE : IDENTIFIER;
            case "grouping" -> token.getNext().matches("sets") ? GROUPING : IDENTIFIER;
            case "sets" -> previous.matches("grouping") ? SETS : IDENTIFIER;
            case "rollup" -> token.getNext().matches("(") ? ROLLUP : IDENTIFIER;
            case "cube" -> token.getNext().matches("(") ? CUBE : IDENTIFIER;
            case "values" -> token.getNext().matches("(") ? VALUES : IDENTIFIER;
            default -> IDENTIFIER;
          };
    };
  }

  /** Returns true for the ALL of GROUP BY ALL or ORDER BY ALL that no list of keys follows. */
  static boolean isAllOutputs(SqlToken previous, SqlToken token) {
    return previous.matches("by")
        && token.matches("all")
        && (token.getNext().category == SqlToken.Category.END
            || CLAUSE_ENDS.contains(token.getNext().getKeyword()));
  }
}
