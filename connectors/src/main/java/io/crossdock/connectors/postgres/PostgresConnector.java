package io.crossdock.connectors.postgres;

import io.crossdock.connectors.Connector;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import io.crossdock.storage.IoScheduler;
import java.util.List;

/** Reads block ranges of a PostgreSQL relation, each through its own connection. */
public record PostgresConnector(SecretCipher cipher, IoScheduler ioScheduler) implements Connector {
  @Override
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    return morsels.scanEach(morsel ->
        new PostgresScanOperator(
            scan,
            new PostgresReader(scan, (Split.Postgres) morsel.split(), runtimeFilters, cipher),
            ioScheduler,
            context));
  }
}
