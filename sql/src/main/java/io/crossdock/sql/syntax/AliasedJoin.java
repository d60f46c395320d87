package io.crossdock.sql.syntax;

import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * A parenthesized join with an alias, as a query of all its columns. Unlike in a subquery, its
 * lateral items see the FROM items that precede it.
 */
public final class AliasedJoin extends SqlSelect {
  /** The first columns get the names {@code columnNames}. */
  public AliasedJoin(SqlNode join, String alias, List<String> columnNames) {
    super(
        SqlParserPos.ZERO,
        null,
        Queries.createList(
            List.of(
                columnNames.isEmpty()
                    ? SqlIdentifier.star(SqlParserPos.ZERO)
                    : SyntaxNodes.createCall(new Construct.RenamedStar(alias, columnNames)))),
        join,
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
