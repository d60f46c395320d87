package io.crossdock.connectors.kafka;

import io.crossdock.connectors.Connector;
import io.crossdock.execution.join.RuntimeFilter;
import io.crossdock.execution.operator.MorselSource;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.ScanMorsel;
import io.crossdock.execution.operator.SourceOperator;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.Split;
import java.util.ArrayList;
import java.util.List;

/** Reads offset ranges of a topic for a query or a batch job. */
public record KafkaConnector(SecretCipher cipher) implements Connector {
  @Override
  public SourceOperator createScan(
      PlanNode.TableScan scan,
      MorselSource morsels,
      List<RuntimeFilter> runtimeFilters,
      OperatorContext context) {
    return morsels.scanEach(
        morsel -> new KafkaScanOperator(scan, takeSplits(morsel, morsels), cipher, context));
  }

  /**
   * Takes as many splits as {@code morsels} grants, because each operator connects to the brokers.
   */
  private static List<Split> takeSplits(ScanMorsel first, MorselSource morsels) {
    List<Split> splits = new ArrayList<>();
    for (ScanMorsel next = first; next != null; next = morsels.pollMorsel(1, true)) {
      splits.add(next.split());
    }
    return splits;
  }
}
