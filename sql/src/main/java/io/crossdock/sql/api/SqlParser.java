package io.crossdock.sql.api;

import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Redaction;
import io.crossdock.sql.Statement;
import io.crossdock.sql.parser.TextParser;
import java.util.List;
import java.util.Set;

/** Checks the syntax of SQL text. Every method throws {@code QueryException} for invalid text. */
public final class SqlParser {
  private SqlParser() {}

  /** Returns the statements that semicolons separate, without the empty ones. */
  public static List<ParsedStatement> parseStatements(String text) {
    return PlanningGuard.runPhase(text.length(), () -> TextParser.parseStatements(text));
  }

  public static ParsedQuery parseQuery(String text) {
    TextParser.parseQuery(text);
    return new ParsedQuery(text);
  }

  /** Parses a relation's name that a string holds, such as {@code freight.events}. */
  public static QualifiedName parseName(String text) {
    return TextParser.parseName(text);
  }

  /** Returns whether {@code text} calls {@code current_user} or one of its synonyms. */
  public static boolean usesCurrentUser(String text) {
    return TextParser.usesCurrentUser(text);
  }

  /** Returns the names of the functions that the statement {@code text} calls. */
  public static Set<QualifiedName> listCalledNames(String text) {
    return TextParser.listCalledNames(text);
  }

  /** Parses a list of column names and types that a string holds. */
  public static List<Statement.ColumnDefinition> parseColumns(String text) {
    return TextParser.parseColumns(text);
  }

  /**
   * Returns {@code text} without what {@code redaction} omits. With {@code hidesNumbers}, a number
   * is omitted wherever a string is.
   */
  public static String redactLiterals(String text, Redaction redaction, boolean hidesNumbers) {
    return TextParser.redactLiterals(text, redaction, hidesNumbers);
  }
}
