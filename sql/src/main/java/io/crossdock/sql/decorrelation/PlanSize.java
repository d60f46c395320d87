package io.crossdock.sql.decorrelation;

import io.crossdock.plan.Column;
import io.crossdock.sql.PlanningGuard;
import io.crossdock.vector.DataType;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** Bounds a plan's size, which nested views and subqueries can make exponential in the text. */
public final class PlanSize {
  private static final int MAX_COLUMN_COUNT = 200_000;
  private static final int MAX_NESTED_FIELD_COUNT = 100_000;

  private PlanSize() {}

  /** Returns a new column of a plan, unless the plan already has too many. */
  public static Column validateColumn(Column column) {
    PlanningGuard.checkLimits();
    if (column.id() > MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX, "plan has more than " + MAX_COLUMN_COUNT + " columns");
    }
    return column;
  }

  /** Returns a new row type, unless it has too many fields at all depths. */
  public static DataType validateType(DataType type) {
    int[] fieldCount = {0};
    if (type.containsType(_ -> fieldCount[0]++ > MAX_NESTED_FIELD_COUNT)) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "row has more than " + MAX_NESTED_FIELD_COUNT + " nested fields");
    }
    return type;
  }
}
