package io.crossdock.master.statement.query;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.plan.ScanPlanner;
import io.crossdock.sql.QualifiedName;
import io.crossdock.sql.RelationResolver;

/** The session's view of the cluster while one statement is staged. */
public interface StatementContext {
  MetadataTransaction getTransaction();

  /** Returns the user, time zone and time of the statement. */
  EvaluationContext getEvaluationContext();

  /** Returns the schema in which {@code name} is created or found, by the search path. */
  String resolveSchema(QualifiedName name);

  /** Returns the planner's view of the names in this transaction. */
  RelationResolver createRelationResolver(ReadListener readListener);

  /** Returns the statistics and splits of the sources that the resolver returns. */
  ScanPlanner getScanPlanner();

  /** Sends a notice to the client, as for IF EXISTS. */
  void addNotice(String message);
}
