package io.crossdock.sql.parser;

import com.google.common.base.Ascii;
import io.crossdock.sql.ParsedQuery;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.Statement;
import io.crossdock.vector.QueryException;

/**
 * Parses DESCRIBE and SHOW CREATE into queries, which resolve names and check privileges as any
 * other.
 */
final class DescriptionParser {
  private final QueryGrammar cursor;
  private final StatementParser statementParser;

  DescriptionParser(QueryGrammar cursor, StatementParser statementParser) {
    this.cursor = cursor;
    this.statementParser = statementParser;
  }

  Statement parseDescribe() throws ParseException {
    SqlToken first = cursor.peekToken();
    String query;
    if (cursor.isAtForeignName()) {
      cursor.parseForeignName();
      query = "SELECT * FROM " + cursor.getTextFrom(first);
    } else if (first.isIdentifier() && !cursor.isAt("values", "(")) {
      query = selectAll(cursor.parseQualifiedName(), "");
    } else {
      query = statementParser.parseQuery().sql();
    }
    return new Statement.Query(
        new ParsedQuery(
            "SELECT * FROM unnest(crossdock_describe(%s)) AS columns (column_name, column_type)"
                .formatted(query)));
  }

  Statement parseShowCreate() throws ParseException {
    if (cursor.acceptTokens("function")) {
      return new Statement.Query(
          new ParsedQuery(selectAll(cursor.parseQualifiedName(), "$function")));
    } else if (cursor.acceptTokens("table")
        || cursor.acceptTokens("view")
        || cursor.acceptTokens("materialized", "view")) {
      return new Statement.Query(
          new ParsedQuery(selectAll(cursor.parseQualifiedName(), "$definition")));
    }
    throw QueryException.createUnsupported("SHOW CREATE " + Ascii.toUpperCase(cursor.parseLabel()));
  }

  private static String selectAll(QualifiedName name, String suffix) {
    String prefix = name.schema() == null ? "" : QualifiedName.quoteIdentifier(name.schema()) + ".";
    return "TABLE " + prefix + QualifiedName.quoteIdentifier(name.name() + suffix);
  }
}
