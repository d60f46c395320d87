package io.crossdock.sql.decorrelation;

import io.crossdock.plan.Column;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;

/** Bounds a plan's size, which nested views and subqueries can make exponential in the text. */
public final class PlanSize {
  private static final int MAX_COLUMN_COUNT = 200_000;

  private PlanSize() {}

  /** Returns a new column of a plan, unless the plan already has too many. */
  public static Column validateColumn(Column column) {
    if (column.id() > MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlState.STATEMENT_TOO_COMPLEX, "plan has more than " + MAX_COLUMN_COUNT + " columns");
    }
    return column;
  }
}
