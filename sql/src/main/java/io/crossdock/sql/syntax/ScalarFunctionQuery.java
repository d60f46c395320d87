package io.crossdock.sql.syntax;

import java.util.List;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;

/** A function in FROM that returns one column. Its whole-row value is that column, not a row. */
public final class ScalarFunctionQuery extends SqlSelect {
  public ScalarFunctionQuery(SqlNode call, String columnName) {
    super(
        SqlParserPos.ZERO,
        null,
        Queries.createList(List.of(SyntaxNodes.addAlias(call, columnName))),
        null,
        null,
        null,
        null,
        Queries.createList(List.of()),
        null,
        null,
        null,
        null,
        null);
  }
}
