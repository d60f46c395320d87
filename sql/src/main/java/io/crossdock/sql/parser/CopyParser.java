package io.crossdock.sql.parser;

import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses COPY, after its first word. */
final class CopyParser {
  private final QueryGrammar cursor;
  private final StatementParser statementParser;

  CopyParser(QueryGrammar cursor, StatementParser statementParser) {
    this.cursor = cursor;
    this.statementParser = statementParser;
  }

  Statement parseCopy() throws ParseException {
    if (cursor.acceptTokens("(")) {
      ParsedQuery query = statementParser.parseQuery();
      cursor.expectTokens(")", "to");
      return new Statement.CopyTo(query, parsePath("stdout"), parseOptions());
    }
    SqlToken first = cursor.peekToken();
    QualifiedName table = cursor.parseQualifiedName();
    String tableSql = cursor.getTextFrom(first);
    List<String> columnNames = cursor.parseColumnNames();
    if (cursor.acceptTokens("from")) {
      String path = parsePath("stdin");
      return new Statement.CopyFrom(table, columnNames, path == null, path, parseOptions());
    }
    cursor.expectTokens("to");
    ParsedQuery query =
        new ParsedQuery(
            tableSql,
            true,
            columnNames.isEmpty()
                ? List.of()
                : List.of(new ParsedQuery.SelectColumns(columnNames)));
    return new Statement.CopyTo(query, parsePath("stdout"), parseOptions());
  }

  private @Nullable String parsePath(String clientKeyword) throws ParseException {
    cursor.refuseTokens("program");
    return cursor.acceptTokens(clientKeyword) ? null : cursor.parseString();
  }

  /** Accepts a list in parentheses, and the older form without them, such as CSV HEADER. */
  private Map<String, String> parseOptions() throws ParseException {
    cursor.acceptTokens("with");
    List<Map.Entry<String, String>> options = new ArrayList<>();
    if (cursor.isAt("(")) {
      options.addAll(cursor.parseParenthesizedList(this::parseOption));
    } else {
      while (!cursor.isAtEnd() && !cursor.isAt("where")) {
        options.add(parseOlderOption());
      }
    }
    if (cursor.isAt("where")) {
      throw QueryException.createUnsupported("WHERE in COPY");
    }
    return TokenCursor.collectOptions(options);
  }

  private Map.Entry<String, String> parseOption() throws ParseException {
    String name = cursor.parseLabel();
    if (cursor.isAt("(") || cursor.isAt("*")) {
      throw QueryException.createUnsupported("the COPY option " + name);
    }
    return Map.entry(
        name, cursor.isAt(",") || cursor.isAt(")") ? "true" : statementParser.parseValue());
  }

  private Map.Entry<String, String> parseOlderOption() throws ParseException {
    cursor.refuseTokens("force");
    String name = cursor.parseLabel();
    return switch (name) {
      case "csv", "binary" -> Map.entry("format", name);
      case "header" -> Map.entry(name, "true");
      default -> {
        cursor.acceptTokens("as");
        yield Map.entry(name, cursor.parseString());
      }
    };
  }
}
