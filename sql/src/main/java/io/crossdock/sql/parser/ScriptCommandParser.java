package io.crossdock.sql.parser;

import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses PREPARE, EXECUTE, ANALYZE, CREATE INDEX and SELECT INTO. */
final class ScriptCommandParser {
  private final QueryGrammar cursor;
  private final StatementParser statementParser;

  ScriptCommandParser(QueryGrammar cursor, StatementParser statementParser) {
    this.cursor = cursor;
    this.statementParser = statementParser;
  }

  /** Returns null if the next statement is none of these. */
  @Nullable Statement parseCommand() throws ParseException {
    if (cursor.acceptTokens("prepare")) {
      return parsePrepare();
    } else if (cursor.acceptTokens("execute")) {
      return new Statement.Execute(
          cursor.parseIdentifier(),
          cursor.isAt("(") ? cursor.parseParenthesizedList(this::parseExpressionText) : List.of());
    } else if (cursor.acceptTokens("analyze")) {
      return parseAnalyze();
    } else if (cursor.acceptTokens("create", "index")) {
      return parseCreateIndex();
    } else if (cursor.acceptTokens("drop", "index")) {
      return parseDropIndex();
    } else if (cursor.acceptTokens("refresh", "materialized", "view")) {
      cursor.acceptTokens("concurrently");
      Statement refresh = new Statement.RefreshView(cursor.parseQualifiedName());
      cursor.refuseTokens("with", "no", "data");
      cursor.acceptTokens("with", "data");
      return refresh;
    }
    SqlToken into = findIntoKeyword();
    return into == null ? null : parseSelectInto(into);
  }

  private Statement parsePrepare() throws ParseException {
    cursor.refuseTokens("transaction");
    String name = cursor.parseIdentifier();
    List<DataType> types =
        cursor.isAt("(")
            ? cursor.parseParenthesizedList(() -> new TypeParser(cursor).parseType().type())
            : List.of();
    cursor.expectTokens("as");
    ParsedStatement body = statementParser.parseStatementWithText();
    return switch (body.statement()) {
      case Statement.Query _,
          Statement.Insert _,
          Statement.InsertForeign _,
          Statement.ChangeRows _ ->
          new Statement.Prepare(name, types, body);
      default ->
          throw TokenCursor.createSyntaxError(
              "PREPARE requires a query, INSERT, UPDATE, DELETE or MERGE");
    };
  }

  private Statement parseAnalyze() throws ParseException {
    cursor.acceptTokens("verbose");
    List<ParsedQuery> queries =
        cursor.isAtEnd() || cursor.isAt("(")
            ? List.of()
            : cursor.parseList(() -> new ParsedQuery("TABLE " + parseNameText()));
    if (!cursor.isAtEnd()) {
      throw QueryException.createUnsupported("ANALYZE with options or columns");
    }
    return new Statement.SkippedCommand("ANALYZE", "each write records its statistics", queries);
  }

  private Statement parseCreateIndex() throws ParseException {
    cursor.acceptTokens("concurrently");
    cursor.acceptTokens("if", "not", "exists");
    if (!cursor.isAt("on")) {
      cursor.parseIdentifier();
    }
    cursor.expectTokens("on");
    String table = parseNameText();
    if (cursor.acceptTokens("using")) {
      cursor.parseIdentifier();
    }
    List<String> keys =
        cursor.parseParenthesizedList(() -> {
          String key = parseExpressionText();
          if (!cursor.acceptTokens("asc")) {
            cursor.acceptTokens("desc");
          }
          return key;
        });
    if (!cursor.isAtEnd()) {
      throw QueryException.createUnsupported("options of CREATE INDEX");
    }
    return new Statement.SkippedCommand(
        "CREATE INDEX",
        "tables have no indexes",
        List.of(new ParsedQuery("SELECT %s FROM %s".formatted(String.join(", ", keys), table))));
  }

  private Statement parseDropIndex() throws ParseException {
    cursor.acceptTokens("concurrently");
    cursor.acceptTokens("if", "exists");
    cursor.parseList(cursor::parseQualifiedName);
    if (!cursor.acceptTokens("cascade")) {
      cursor.acceptTokens("restrict");
    }
    return new Statement.SkippedCommand("DROP INDEX", "tables have no indexes", List.of());
  }

  private @Nullable SqlToken findIntoKeyword() {
    if (!cursor.isAt("select") && !cursor.isAt("with")) {
      return null;
    }
    SqlToken token = cursor.peekToken();
    while (token.category != SqlToken.Category.END && !token.matches(";")) {
      boolean precedesLabel = token.matches("as") || token.matches(".");
      token = (token.closingToken == null ? token : token.closingToken).getNext();
      if (token.matches("into") && !precedesLabel) {
        return token;
      }
    }
    return null;
  }

  /** The query is the text without the INTO clause. The planner parses it. */
  private Statement parseSelectInto(SqlToken into) throws ParseException {
    SqlToken first = cursor.peekToken();
    while (cursor.peekToken().startOffset < into.startOffset) {
      cursor.readToken();
    }
    String sql = cursor.getTextFrom(first);
    cursor.expectTokens("into");
    DefinitionParser definitionParser = new DefinitionParser(cursor, statementParser);
    boolean isTemporary = definitionParser.acceptTemporary();
    cursor.refuseTokens("unlogged");
    cursor.acceptTokens("table");
    QualifiedName name = cursor.parseQualifiedName();
    if (!cursor.isAtEnd()) {
      SqlToken rest = cursor.peekToken();
      while (!cursor.isAtEnd()) {
        cursor.readToken();
      }
      sql += " " + cursor.getTextFrom(rest);
    }
    return new Statement.CreateTableAs(
        isTemporary ? DefinitionParser.toTemporaryName(name) : name,
        false,
        false,
        Map.of(),
        new ParsedQuery(sql));
  }

  private String parseNameText() throws ParseException {
    SqlToken first = cursor.peekToken();
    cursor.parseQualifiedName();
    return cursor.getTextFrom(first);
  }

  private String parseExpressionText() throws ParseException {
    SqlToken first = cursor.peekToken();
    cursor.expressionParser.parseExpression();
    return cursor.getTextFrom(first);
  }
}
