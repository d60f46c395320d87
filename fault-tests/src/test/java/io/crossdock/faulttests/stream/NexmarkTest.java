package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.bench.nexmark.Nexmark;
import io.crossdock.testing.StreamFixture;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NexmarkTest {
  private static final int PARTITION_COUNT = 3;

  @Test
  void viewsEqualTheirBatchQueriesAfterAWorkerLoss() throws Exception {
    Map<String, String> queries = Nexmark.loadQueries();
    assertThat(queries).hasSize(22);
    Nexmark generator = new Nexmark(1, 20);
    try (StreamFixture fixture = new StreamFixture("stream-nexmark", "--masters=1")) {
      for (String topic : Nexmark.COLUMNS_BY_SOURCE.keySet()) {
        fixture.createTopic(topic, PARTITION_COUNT);
      }
      fixture.executeSql(
          Nexmark.listSetupStatements(fixture.getCluster().getBootstrapServers())
              .toArray(String[]::new));
      for (Map.Entry<String, String> query : queries.entrySet()) {
        fixture.executeSql(
            "CREATE MATERIALIZED VIEW %s AS %s".formatted(query.getKey(), query.getValue()));
      }
      for (int round = 0; round < 2; round++) {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          List<Nexmark.Event> events =
              Stream.generate(generator::generateEvent).limit(1500).toList();
          for (String topic : List.of("bid", "auction", "person")) {
            fixture.sendEvents(
                topic,
                partition,
                events.stream()
                    .filter(event -> event.topic().equals(topic))
                    .map(Nexmark.Event::json)
                    .toArray(String[]::new));
          }
          if (round == 1 && partition == 1) {
            fixture.getCluster().destroyNode("worker-1");
          }
        }
        fixture.waitUntilCommitted(queries.keySet().toArray(String[]::new));
        for (Map.Entry<String, String> query : queries.entrySet()) {
          assertThat(fixture.queryRows("TABLE " + query.getKey()).stream().sorted().toList())
              .as(query.getKey())
              .isNotEmpty()
              .isEqualTo(fixture.queryRows(query.getValue()).stream().sorted().toList());
        }
      }
    }
  }
}
