package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement.RowAction;
import io.crossdock.sql.Statement.RowCommand;
import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.RowChange;
import io.crossdock.sql.syntax.RowChange.Clause;
import io.crossdock.sql.syntax.RowChange.MatchKind;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Parses UPDATE, DELETE, MERGE and INSERT ... REPLACE WHERE. */
final class RowChangeParser {
  private final QueryGrammar cursor;

  RowChangeParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  RowChange parseChange() throws ParseException {
    SqlNodeList withItems = cursor.isAt("with") ? cursor.WithList() : null;
    RowCommand command =
        Enums.getIfPresent(RowCommand.class, Ascii.toUpperCase(cursor.readToken().getKeyword()))
            .toJavaUtil()
            .orElseThrow(ParseException::new);
    if (command != RowCommand.UPDATE) {
      cursor.expectTokens(command == RowCommand.DELETE ? "from" : "into");
    }
    cursor.acceptTokens("only");
    QualifiedName table = cursor.parseQualifiedName();
    if (command == RowCommand.INSERT) {
      return parseReplacement(withItems, table);
    }
    String alias =
        cursor.acceptTokens("as") || (cursor.peekToken().isIdentifier() && !cursor.isAt("set"))
            ? cursor.parseIdentifier()
            : table.name();
    if (command == RowCommand.MERGE) {
      cursor.expectTokens("using");
      RowChange.Source source = parseSource();
      cursor.expectTokens("on");
      return new RowChange(
          command,
          withItems,
          table,
          alias,
          source,
          parseRowExpression("JOIN conditions"),
          parseMergeClauses(),
          null);
    }
    boolean isUpdate = command == RowCommand.UPDATE;
    Clause clause =
        isUpdate ? parseAssignments(MatchKind.MATCHED, createTrue()) : createDeleteClause();
    RowChange.Source source =
        cursor.acceptTokens(isUpdate ? "from" : "using") ? parseSource() : null;
    cursor.refuseTokens("where", "current", "of");
    return new RowChange(
        command,
        withItems,
        table,
        alias,
        source,
        cursor.acceptTokens("where") ? parseRowExpression("WHERE") : createTrue(),
        List.of(clause),
        null);
  }

  private RowChange parseReplacement(@Nullable SqlNodeList withItems, QualifiedName table)
      throws ParseException {
    List<String> columnNames = cursor.parseColumnNames();
    cursor.expectTokens("replace", "where");
    List<SqlNode> conditions = parseTwice(() -> parseRowExpression("REPLACE WHERE"));
    SqlNode query =
        cursor.acceptTokens("default", "values")
            ? TextParser.parseQuery("VALUES (DEFAULT)")
            : cursor.FullQuery();
    cursor.refuseTokens("on", "conflict");
    return new RowChange(
        RowCommand.INSERT,
        withItems,
        table,
        table.name(),
        null,
        conditions.getFirst(),
        List.of(createDeleteClause()),
        new RowChange.NewRows(columnNames, query, conditions.getLast()));
  }

  private RowChange.Source parseSource() throws ParseException {
    List<SqlNode> trees = parseTwice(cursor.fromParser::parseFromList);
    return new RowChange.Source(trees.getFirst(), trees.getLast());
  }

  /** Returns two trees of the same tokens. */
  private List<SqlNode> parseTwice(TokenCursor.ElementParser<SqlNode> parser)
      throws ParseException {
    SqlToken previous = cursor.getPreviousToken();
    SqlNode firstTree = parser.parseElement();
    cursor.token = previous;
    return List.of(firstTree, parser.parseElement());
  }

  private static Clause createDeleteClause() {
    return new Clause(MatchKind.MATCHED, createTrue(), RowAction.DELETE, List.of(), List.of());
  }

  private static SqlNode createTrue() {
    return SyntaxNodes.createConstant(Construct.ConstantKind.BOOLEAN, "true");
  }

  private List<Clause> parseMergeClauses() throws ParseException {
    List<Clause> clauses = new ArrayList<>();
    Set<MatchKind> unconditionalKinds = EnumSet.noneOf(MatchKind.class);
    do {
      cursor.expectTokens("when");
      MatchKind match = parseMatchKind();
      if (unconditionalKinds.contains(match)) {
        throw TokenCursor.createSyntaxError(
            "unreachable WHEN clause specified after unconditional WHEN clause");
      } else if (!cursor.isAt("and")) {
        unconditionalKinds.add(match);
      }
      clauses.add(parseMergeClause(match));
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

  private Clause parseMergeClause(MatchKind match) throws ParseException {
    SqlNode condition =
        cursor.acceptTokens("and") ? parseRowExpression("WHEN conditions") : createTrue();
    cursor.expectTokens("then");
    if (cursor.acceptTokens("do", "nothing")) {
      return new Clause(match, condition, RowAction.NOTHING, List.of(), List.of());
    } else if (match == MatchKind.NOT_MATCHED_BY_TARGET) {
      cursor.expectTokens("insert");
      if (cursor.acceptTokens("default", "values")) {
        return new Clause(
            match, condition, RowAction.INSERT, List.of(), List.of(SyntaxNodes.createNull()));
      }
      List<String> columnNames = cursor.parseColumnNames();
      cursor.expectTokens("values");
      return new Clause(
          match,
          condition,
          RowAction.INSERT,
          columnNames,
          cursor.parseParenthesizedList(this::parseValue));
    } else if (cursor.acceptTokens("delete")) {
      return new Clause(match, condition, RowAction.DELETE, List.of(), List.of());
    }
    cursor.expectTokens("update");
    return parseAssignments(match, condition);
  }

  private Clause parseAssignments(MatchKind match, SqlNode condition) throws ParseException {
    cursor.expectTokens("set");
    List<String> columnNames = new ArrayList<>();
    List<SqlNode> values = new ArrayList<>();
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
    return new Clause(match, condition, RowAction.UPDATE, columnNames, values);
  }

  /** Every column's default is NULL. */
  private SqlNode parseValue() throws ParseException {
    return cursor.acceptTokens("default")
        ? SyntaxNodes.createNull()
        : parseRowExpression("an assigned value");
  }

  /** Parses an expression that depends on one row only. */
  private SqlNode parseRowExpression(String clauseName) throws ParseException {
    SqlNode value = cursor.expressionParser.parseExpression();
    if (SyntaxNodes.containsConstruct(value, Construct.WindowFunction.class::isInstance)) {
      throw new QueryException(
          SqlState.WINDOWING_ERROR, "window functions are not allowed in " + clauseName);
    } else if (SyntaxNodes.containsConstruct(value, Construct.Aggregate.class::isInstance)) {
      throw new QueryException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in " + clauseName);
    }
    return value;
  }
}
