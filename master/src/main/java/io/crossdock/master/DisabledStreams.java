package io.crossdock.master;

import io.crossdock.master.catalog.Relation;
import io.crossdock.master.metadata.MetadataView;
import io.crossdock.master.statement.StatementContext;
import io.crossdock.master.statement.StreamService;
import io.crossdock.master.system.SystemTable;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.plan.Split;
import io.crossdock.sql.ParsedStatement;
import io.crossdock.vector.QueryException;
import java.util.List;

/** Refuses every streaming statement. */
final class DisabledStreams implements StreamService {
  @Override
  public String stageStatement(ParsedStatement statement, StatementContext context) {
    throw QueryException.createUnsupported("streams");
  }

  @Override
  public SourceDefinition getSourceDefinition(MetadataView view, Relation source) {
    throw QueryException.createUnsupported("streams");
  }

  @Override
  public List<Split> planSourceSplits(SourceDefinition source) {
    throw QueryException.createUnsupported("streams");
  }

  @Override
  public List<SystemTable<?>> getSystemTables() {
    return List.of();
  }

  @Override
  public void close() {}
}
