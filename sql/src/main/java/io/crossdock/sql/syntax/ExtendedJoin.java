package io.crossdock.sql.syntax;

import static org.apache.calcite.sql.parser.SqlParserPos.ZERO;

import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlLiteral;

/** A SEMI, ANTI or ASOF join. For Calcite it is an inner or left join. */
public final class ExtendedJoin extends SqlJoin {
  private final Construct.JoinKind joinKind;

  public ExtendedJoin(SqlJoin join, Construct.JoinKind joinKind) {
    super(
        ZERO,
        join.getLeft(),
        SqlLiteral.createBoolean(join.isNatural(), ZERO),
        join.getJoinTypeNode(),
        join.getRight(),
        join.getConditionTypeNode(),
        join.getCondition());
    this.joinKind = joinKind;
  }

  /** Returns false if {@code join} has only the columns of its left input. */
  public static boolean hasRightColumns(SqlJoin join) {
    return !(join instanceof ExtendedJoin) || isAsOf(join);
  }

  public static boolean isAsOf(SqlJoin join) {
    return join instanceof ExtendedJoin extended && extended.joinKind == Construct.JoinKind.ASOF;
  }

  public Construct.JoinKind getJoinKind() {
    return joinKind;
  }
}
