package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import io.crossdock.sql.ParsedExpression;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.MatchKind;
import io.crossdock.sql.Statement.RowAction;
import io.crossdock.sql.Statement.RowClause;
import io.crossdock.sql.conversion.RowMultiplier;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/** Parses UPDATE, DELETE and MERGE. */
final class RowChangeParser {
  private static final ParsedExpression TRUE = new ParsedExpression("TRUE");

  private final QueryGrammar cursor;
  private final StatementParser statementParser;

  RowChangeParser(QueryGrammar cursor, StatementParser statementParser) {
    this.cursor = cursor;
    this.statementParser = statementParser;
  }

  Statement parseChange(String withClause) throws ParseException {
    String command = Ascii.toUpperCase(cursor.readToken().image);
    if (!command.equals("UPDATE")) {
      cursor.expectTokens(command.equals("MERGE") ? "into" : "from");
    }
    cursor.acceptTokens("only");
    QualifiedName table = cursor.parseQualifiedName();
    String alias =
        cursor.acceptTokens("as") || (cursor.peekToken().isIdentifier() && !cursor.isAt("set"))
            ? cursor.parseIdentifier()
            : table.name();
    if (command.equals("MERGE")) {
      cursor.expectTokens("using");
      String sourceSql = parseSource();
      cursor.expectTokens("on");
      return new Statement.ChangeRows(
          command,
          withClause,
          table,
          alias,
          sourceSql,
          statementParser.parseExpression(),
          parseMergeClauses());
    }
    boolean isUpdate = command.equals("UPDATE");
    RowClause clause =
        isUpdate
            ? parseAssignments(MatchKind.MATCHED, TRUE)
            : new RowClause(MatchKind.MATCHED, TRUE, RowAction.DELETE, List.of(), List.of());
    String sourceSql = cursor.acceptTokens(isUpdate ? "from" : "using") ? parseSource() : null;
    cursor.refuseTokens("where", "current", "of");
    return new Statement.ChangeRows(
        command, withClause, table, alias, sourceSql, parseCondition("where"), List.of(clause));
  }

  private String parseSource() throws ParseException {
    SqlToken first = cursor.peekToken();
    cursor.fromParser.parseFromList();
    return statementParser.getTextFrom(first);
  }

  private ParsedExpression parseCondition(String keyword) throws ParseException {
    return cursor.acceptTokens(keyword) ? statementParser.parseExpression() : TRUE;
  }

  private List<RowClause> parseMergeClauses() throws ParseException {
    List<RowClause> clauses = new ArrayList<>();
    do {
      cursor.expectTokens("when");
      clauses.add(parseMergeClause(parseMatchKind()));
    } while (cursor.isAt("when"));
    return clauses;
  }

  private MatchKind parseMatchKind() throws ParseException {
    if (cursor.acceptTokens("matched")) {
      return MatchKind.MATCHED;
    }
    cursor.expectTokens("not", "matched");
    return !cursor.acceptTokens("by", "target") && cursor.acceptTokens("by", "source")
        ? MatchKind.NOT_MATCHED_BY_SOURCE
        : MatchKind.NOT_MATCHED_BY_TARGET;
  }

  private RowClause parseMergeClause(MatchKind match) throws ParseException {
    ParsedExpression condition = parseCondition("and");
    cursor.expectTokens("then");
    if (cursor.acceptTokens("do", "nothing")) {
      return new RowClause(match, condition, RowAction.NOTHING, List.of(), List.of());
    } else if (match == MatchKind.NOT_MATCHED_BY_TARGET) {
      cursor.expectTokens("insert");
      if (cursor.acceptTokens("default", "values")) {
        return new RowClause(
            match, condition, RowAction.INSERT, List.of(), List.of(new ParsedExpression("NULL")));
      }
      List<String> columnNames = cursor.parseColumnNames();
      cursor.expectTokens("values");
      return new RowClause(
          match,
          condition,
          RowAction.INSERT,
          columnNames,
          cursor.parseParenthesizedList(this::parseValue));
    } else if (cursor.acceptTokens("delete")) {
      return new RowClause(match, condition, RowAction.DELETE, List.of(), List.of());
    }
    cursor.expectTokens("update");
    return parseAssignments(match, condition);
  }

  private RowClause parseAssignments(MatchKind match, ParsedExpression condition)
      throws ParseException {
    cursor.expectTokens("set");
    List<String> columnNames = new ArrayList<>();
    List<ParsedExpression> values = new ArrayList<>();
    do {
      if (cursor.isAt("(")) {
        columnNames.addAll(cursor.parseParenthesizedList(cursor::parseIdentifier));
        cursor.expectTokens("=");
        if (cursor.isAtQuery()) {
          throw QueryException.createUnsupported("a subquery that assigns several columns");
        }
        cursor.acceptTokens("row");
        values.addAll(cursor.parseParenthesizedList(this::parseValue));
      } else {
        columnNames.add(cursor.parseIdentifier());
        if (cursor.isAt(".") || cursor.isAt("[")) {
          throw QueryException.createUnsupported(
              "assignment to a field, an element or a qualified column name");
        }
        cursor.expectTokens("=");
        values.add(parseValue());
      }
      if (columnNames.size() != values.size()) {
        throw TokenCursor.createSyntaxError("number of columns does not match number of values");
      }
    } while (cursor.acceptTokens(","));
    return new RowClause(match, condition, RowAction.UPDATE, columnNames, values);
  }

  /** Every column's default is NULL. */
  private ParsedExpression parseValue() throws ParseException {
    if (cursor.acceptTokens("default")) {
      return new ParsedExpression("NULL");
    }
    SqlToken first = cursor.peekToken();
    SqlNode value = cursor.expressionParser.parseExpression();
    // The value becomes an item of a select list, where these would change the number of rows or
    // depend on other rows.
    if (SyntaxNodes.containsConstruct(value, Construct.WindowFunction.class::isInstance)) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in an assigned value");
    } else if (SyntaxNodes.containsConstruct(value, Construct.Aggregate.class::isInstance)) {
      throw new QueryException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in an assigned value");
    } else if (SyntaxNodes.containsConstruct(
        value,
        construct ->
            construct instanceof Construct.Function(String name)
                && RowMultiplier.isSetReturning(name))) {
      throw QueryException.createUnsupported("set-returning functions in an assigned value");
    }
    return new ParsedExpression(statementParser.getTextFrom(first));
  }
}
