package io.crossdock.sql.syntax;

import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.parser.SqlParserPos;

/** A WITH query that is declared {@code AS MATERIALIZED} or {@code AS NOT MATERIALIZED}. */
public final class WithItem extends SqlWithItem {
  private final boolean isMaterialized;

  public WithItem(SqlIdentifier name, SqlNode query, boolean isMaterialized) {
    super(SqlParserPos.ZERO, name, null, query, SqlLiteral.createBoolean(false, SqlParserPos.ZERO));
    this.isMaterialized = isMaterialized;
  }

  public boolean isMaterialized() {
    return isMaterialized;
  }
}
