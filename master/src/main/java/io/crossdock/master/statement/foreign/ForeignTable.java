package io.crossdock.master.statement.foreign;

import io.crossdock.metastore.transaction.ForeignCommit;
import io.crossdock.plan.Expression;
import io.crossdock.sql.LogicalPlan;
import io.crossdock.sql.Relation;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlPlanner;
import java.util.List;

/** A table of another system, as one statement sees it. */
public interface ForeignTable {
  /** Returns the scan, or the query of several scans, that has the table's rows. */
  Relation getRelation();

  /** Plans {@code insert}, with one output for each column that {@link #writeRows} writes. */
  LogicalPlan planInsert(
      SqlPlanner planner, Statement.InsertForeign insert, List<Expression.Literal> parameters);

  /** Writes the rows of {@code write}. After a failure, nothing remains to abort. Blocks. */
  ForeignCommit writeRows(ForeignWrite write);
}
