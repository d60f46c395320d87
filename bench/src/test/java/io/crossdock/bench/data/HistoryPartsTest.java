package io.crossdock.bench.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.query.Execution;
import io.crossdock.bench.query.Query;
import io.crossdock.bench.query.SqlClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryPartsTest {
  /** More than 10, so that the text order of the suffixes differs from that of the parts. */
  private static final int PART_COUNT = 12;

  @Test
  void derivedResultsEqualThoseOnAllParts(@TempDir Path directory) throws Exception {
    FreightModel model = new FreightModel(0.005, 3);
    Dataset dataset = FreightGenerator.openDataset(directory, model);
    NightlyJob nightlyJob = new NightlyJob(30);
    List<Execution> executions = new ArrayList<>();
    try (DuckDb allParts = new DuckDb(dataset, 2, directory.resolve("spill"));
        SqlClient client = allParts.createClient()) {
      for (String table : List.of("shipment_events", "route_plans")) {
        String scan = Dataset.formatScan(dataset.directory().toString(), table);
        client.executeSql("DROP VIEW " + table);
        client.executeSql(
            "CREATE TABLE %s AS ".formatted(table)
                + IntStream.range(0, PART_COUNT)
                    .mapToObj(index -> HistoryParts.formatPartQuery(table, scan, index))
                    .collect(Collectors.joining(" UNION ALL ")));
      }
      QueryRenderer renderer = new QueryRenderer(model, 1);
      for (int round = 0; round < 3; round++) {
        for (Query query : renderer.renderRound()) {
          executions.add(Execution.runQuery(client, query));
        }
      }
      executions.addAll(NightlyJob.selectChecks(nightlyJob.runOnce(client)));
    }
    assertThat(executions).hasSize(49).allMatch(execution -> execution.result() != null);
    try (DuckDb firstPart = new DuckDb(dataset, 2, directory.resolve("spill"))) {
      assertThat(
              firstPart.findWrongResults(
                  executions,
                  query -> new HistoryParts(PART_COUNT).formatOracleQuery(query, nightlyJob)))
          .isEmpty();
    }
  }
}
