package io.crossdock.sql.parser;

import io.crossdock.sql.syntax.Construct;
import io.crossdock.sql.syntax.Construct.Form;
import io.crossdock.sql.syntax.Queries;
import io.crossdock.sql.syntax.SyntaxNodes;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlSelectKeyword;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Parses the clauses of a query for which PostgreSQL has its own syntax. */
final class SelectParser {
  private final QueryGrammar cursor;

  SelectParser(QueryGrammar cursor) {
    this.cursor = cursor;
  }

  /** Parses the part between SELECT and FROM. The keys of DISTINCT ON become the QUALIFY clause. */
  SqlSelect parseSelectList() throws ParseException {
    SqlSelect select = Queries.createSelect(List.of(), null);
    if (cursor.acceptTokens("distinct", "on")) {
      select.setQualify(
          SyntaxNodes.createRow(cursor.parseParenthesizedList(this::parseExpression)));
    } else if (cursor.acceptTokens("distinct")) {
      select.setOperand(
          0, Queries.createList(List.of(SqlSelectKeyword.DISTINCT.symbol(SqlParserPos.ZERO))));
    } else {
      cursor.acceptTokens("all");
    }
    select
        .getSelectList()
        .addAll(
            cursor.isAt("from") || cursor.isAt("where")
                ? List.of(
                    SyntaxNodes.addAlias(SyntaxNodes.createNull(), Queries.PLACEHOLDER_COLUMN))
                : cursor.parseList(this::parseSelectItem));
    cursor.refuseTokens("into");
    return select;
  }

  private SqlNode parseSelectItem() throws ParseException {
    if (cursor.acceptTokens("*")) {
      return parseStarModifiers(SqlIdentifier.star(SqlParserPos.ZERO));
    }
    SqlNode item = parseExpression();
    if (item instanceof SqlIdentifier star && star.isStar() && !cursor.isAt("as")) {
      item = parseStarModifiers(star);
    }
    if (cursor.acceptTokens("as")) {
      return SyntaxNodes.addAlias(item, cursor.parseLabel());
    }
    return cursor.peekToken().isIdentifier()
        ? SyntaxNodes.addAlias(item, cursor.parseIdentifier())
        : item;
  }

  private SqlNode parseStarModifiers(SqlIdentifier star) throws ParseException {
    List<List<String>> excludedNames =
        acceptModifier("exclude") || acceptModifier("except")
            ? parseModifierItems(this::parseColumnReference)
            : List.of();
    Map<String, SqlNode> replacements =
        acceptModifier("replace")
            ? collectByColumn(
                parseModifierItems(() -> {
                  SqlNode value = parseExpression();
                  cursor.expectTokens("as");
                  return Map.entry(cursor.parseLabel(), value);
                }))
            : Map.of();
    Map<String, String> newNames =
        acceptModifier("rename")
            ? collectByColumn(
                parseModifierItems(() -> {
                  String name = cursor.parseIdentifier();
                  cursor.expectTokens("as");
                  return Map.entry(name, cursor.parseLabel());
                }))
            : Map.of();
    return excludedNames.isEmpty() && replacements.isEmpty() && newNames.isEmpty()
        ? star
        : SyntaxNodes.createCall(
            new Construct.ModifiedStar(
                star.names.subList(0, star.names.size() - 1),
                excludedNames,
                List.copyOf(replacements.keySet()),
                newNames),
            List.copyOf(replacements.values()));
  }

  private boolean acceptModifier(String keyword) {
    SqlToken next = cursor.peekToken().getNext();
    return (next.matches("(") || next.isIdentifier()) && cursor.acceptTokens(keyword);
  }

  private <T> List<T> parseModifierItems(TokenCursor.ElementParser<T> parser)
      throws ParseException {
    return cursor.isAt("(")
        ? cursor.parseParenthesizedList(parser)
        : List.of(parser.parseElement());
  }

  private List<String> parseColumnReference() throws ParseException {
    List<String> names = new ArrayList<>(List.of(cursor.parseIdentifier()));
    while (cursor.acceptTokens(".")) {
      names.add(cursor.parseLabel());
    }
    return names;
  }

  private static <T> Map<String, T> collectByColumn(List<Map.Entry<String, T>> entries) {
    Map<String, T> values = new LinkedHashMap<>();
    for (Map.Entry<String, T> entry : entries) {
      if (values.put(entry.getKey(), entry.getValue()) != null) {
        throw new QueryException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" specified more than once".formatted(entry.getKey()));
      }
    }
    return values;
  }

  /** Parses the rows of VALUES into a select list of one value list per column. */
  SqlNode parseValues() throws ParseException {
    List<List<SqlNode>> rows =
        cursor.parseList(() -> cursor.parseParenthesizedList(this::parseExpression));
    int columnCount = rows.getFirst().size();
    if (rows.stream().anyMatch(row -> row.size() != columnCount)) {
      throw TokenCursor.createSyntaxError("VALUES lists must all be the same length");
    }
    List<SqlNode> items = new ArrayList<>();
    for (int i = 0; i < columnCount; i++) {
      int index = i;
      items.add(
          SyntaxNodes.addAlias(
              SyntaxNodes.createValueList(rows.stream().map(row -> row.get(index)).toList()),
              "column" + (i + 1)));
    }
    return Queries.createSelect(items, null);
  }

  /** The condition is wrapped in IS TRUE, which distinguishes it from the keys of DISTINCT ON. */
  SqlSelect parseQualify(SqlSelect select) throws ParseException {
    if (cursor.acceptTokens("qualify")) {
      if (select.getQualify() != null) {
        throw QueryException.createUnsupported("QUALIFY with DISTINCT ON");
      }
      select.setQualify(SyntaxNodes.createCall(Form.IS_TRUE, refuseSubqueries(parseExpression())));
    }
    return select;
  }

  void parseWindowDefinitions(SqlSelect select) throws ParseException {
    select
        .getWindowList()
        .addAll(
            cursor.parseList(() -> {
              String name = cursor.parseIdentifier();
              cursor.expectTokens("as");
              return SyntaxNodes.addAlias(
                  refuseSubqueries(cursor.expressionParser.functionParser.parseWindow()), name);
            }));
  }

  SqlNode parseSortOrder(SqlNode key) throws ParseException {
    boolean isAscending =
        cursor.acceptTokens("asc")
            || cursor.acceptTokens("using", "<")
            || !(cursor.acceptTokens("desc") || cursor.acceptTokens("using", ">"));
    boolean nullsFirst =
        cursor.acceptTokens("nulls", "first")
            || (!cursor.acceptTokens("nulls", "last") && !isAscending);
    return SyntaxNodes.createSortItem(key, new Construct.SortOrder(isAscending, nullsFirst));
  }

  /** Parses LIMIT, OFFSET and FETCH, and applies them and {@code orderBy} to {@code query}. */
  SqlNode parseLimit(SqlNode query, @Nullable SqlNodeList orderBy) throws ParseException {
    SqlNode offset = parseOffset();
    SqlNode count = parseCount();
    if (offset == null) {
      offset = parseOffset();
    }
    cursor.refuseTokens("for", "update");
    cursor.refuseTokens("for", "share");
    cursor.refuseTokens("for", "no", "key", "update");
    cursor.refuseTokens("for", "key", "share");
    return orderBy == null && offset == null && count == null
        ? query
        : applyOrder(query, orderBy, offset, count);
  }

  private @Nullable SqlNode parseOffset() throws ParseException {
    if (!cursor.acceptTokens("offset")) {
      return null;
    }
    SqlNode offset = parseExpression();
    acceptRowKeyword();
    return offset;
  }

  private @Nullable SqlNode parseCount() throws ParseException {
    if (cursor.acceptTokens("limit")) {
      return cursor.acceptTokens("all") ? null : parseExpression();
    } else if (!cursor.acceptTokens("fetch", "first") && !cursor.acceptTokens("fetch", "next")) {
      return null;
    }
    SqlNode count = SyntaxNodes.createConstant(Construct.ConstantKind.NUMBER, "1");
    if (!acceptRowKeyword()) {
      count = parseExpression();
      if (!acceptRowKeyword()) {
        throw new ParseException();
      }
    }
    if (cursor.acceptTokens("with", "ties")) {
      return SyntaxNodes.createCall(Form.WITH_TIES, count);
    }
    cursor.expectTokens("only");
    return count;
  }

  private boolean acceptRowKeyword() {
    return cursor.acceptTokens("row") || cursor.acceptTokens("rows");
  }

  private static SqlNode applyOrder(
      SqlNode query,
      @Nullable SqlNodeList orderBy,
      @Nullable SqlNode offset,
      @Nullable SqlNode count) {
    if (query instanceof SqlWith with) {
      with.body = applyOrder(with.body, orderBy, offset, count);
      return with;
    }
    SqlSelect select =
        query instanceof SqlSelect inner && canTakeOrder(inner, orderBy != null)
            ? inner
            : Queries.selectAll(SyntaxNodes.addAlias(query, "*SELECT*"));
    if (orderBy != null) {
      select.setOrderBy(orderBy);
      // Calcite does not look for aggregates in ORDER BY when it decides whether a query is
      // grouped.
      if (select.getGroup() == null
          && orderBy.stream()
              .anyMatch(item ->
                  SyntaxNodes.containsConstruct(
                      SyntaxNodes.getSortKey(item), Construct.Aggregate.class::isInstance))) {
        select.setGroupBy(Queries.createList(List.of(SqlNodeList.EMPTY)));
      }
    }
    select.setOffset(offset);
    select.setFetch(count);
    // Calcite registers no subquery of these clauses, so they are also ORDER BY items until
    // SelectResolver removes them.
    for (SqlNode rowCount : Arrays.asList(offset, count)) {
      if (rowCount != null && containsSubquery(rowCount)) {
        if (select.getOrderList() == null) {
          select.setOrderBy(Queries.createList(List.of()));
        }
        Objects.requireNonNull(select.getOrderList()).add(rowCount);
      }
    }
    return select;
  }

  private static boolean canTakeOrder(SqlSelect select, boolean hasOrderBy) {
    boolean isValues =
        SyntaxNodes.findConstruct(SqlUtil.stripAs(select.getSelectList().getFirst()))
            instanceof Construct.ValueList;
    return !isValues
        && select.getOffset() == null
        && select.getFetch() == null
        && !(hasOrderBy && select.hasOrderBy());
  }

  private static boolean containsSubquery(SqlNode expression) {
    return SyntaxNodes.containsConstruct(expression, construct -> construct == Form.QUERY);
  }

  private static SqlNode refuseSubqueries(SqlNode expression) {
    if (containsSubquery(expression)) {
      throw QueryException.createUnsupported("subqueries in WINDOW or QUALIFY");
    }
    return expression;
  }

  private SqlNode parseExpression() throws ParseException {
    return cursor.expressionParser.parseExpression();
  }
}
