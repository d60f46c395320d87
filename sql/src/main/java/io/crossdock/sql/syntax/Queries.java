package io.crossdock.sql.syntax;

import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Creates the query nodes of a syntax tree. Every FROM item but a join has an alias. */
public final class Queries {
  /** The only column of an empty select list, because Calcite requires one. A star omits it. */
  public static final String PLACEHOLDER_COLUMN = "*NO COLUMNS*";

  private static final int MAX_FROM_ITEM_COUNT = 10_000;

  private Queries() {}

  /** Throws if a query must not have {@code itemCount} FROM items. */
  public static void checkFromItemCount(int itemCount) {
    if (itemCount > MAX_FROM_ITEM_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "query expands to more than " + MAX_FROM_ITEM_COUNT + " FROM items");
    }
  }

  public static SqlNodeList createList(List<? extends SqlNode> nodes) {
    return new SqlNodeList(new ArrayList<>(nodes), SqlParserPos.ZERO);
  }

  public static SqlSelect createSelect(List<SqlNode> items, @Nullable SqlNode from) {
    return new SqlSelect(
        SqlParserPos.ZERO,
        null,
        createList(items),
        from,
        null,
        null,
        null,
        createList(List.of()),
        null,
        null,
        null,
        null,
        null);
  }

  public static SqlSelect selectAll(SqlNode from) {
    return createSelect(List.of(SqlIdentifier.star(SqlParserPos.ZERO)), from);
  }

  /** Returns a query of all columns of {@code from}, of which the first have new names. */
  public static SqlSelect selectRenamed(
      SqlNode from, String relationName, List<String> columnNames) {
    return createSelect(
        List.of(SyntaxNodes.createCall(new Construct.RenamedStar(relationName, columnNames))),
        from);
  }
}
