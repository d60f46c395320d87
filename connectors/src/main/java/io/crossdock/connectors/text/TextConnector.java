package io.crossdock.connectors.text;

import io.crossdock.connectors.Connector;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.storage.BlobStore;
import io.crossdock.storage.IoScheduler;
import java.util.List;

/** Reads CSV, text and JSON files. */
public record TextConnector(BlobStore blobStore, IoScheduler ioScheduler) implements Connector {
  @Override
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    return morsels.scanEach(morsel ->
        new TextScanOperator(scan, List.of(morsel.split()), blobStore, ioScheduler, context));
  }
}
