package io.crossdock.sql.syntax;

import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlWithItem;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * What the recursive term of a WITH query reads by that query's name. {@code t AS (first UNION
 * next)} is parsed as {@code t AS (WITH t AS (first) SELECT * FROM t UNION next)}, whose inner item
 * is of this class, so Calcite validates it as an ordinary query.
 */
public final class WorkTable extends SqlWithItem {
  public WorkTable(SqlIdentifier name, SqlNode firstTerm) {
    super(
        SqlParserPos.ZERO,
        name,
        null,
        firstTerm,
        SqlLiteral.createBoolean(false, SqlParserPos.ZERO));
  }
}
