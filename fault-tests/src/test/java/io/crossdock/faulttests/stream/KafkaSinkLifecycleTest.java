package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A Kafka sink publishes each committed message once, from its creation to its drop. */
class KafkaSinkLifecycleTest {
  private static StreamFixture fixture;

  @BeforeAll
  static void startCluster() throws IOException {
    fixture = new StreamFixture("kafka-sink-lifecycle", "--masters=1", "--workers=1");
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void publishesBacklogThatExceedsTheDeliveryTimeoutUnderAQuota() throws Exception {
    ClientQuotaAlteration quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "limited")),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 100_000.0)));
    fixture.getAdmin().alterClientQuotas(List.of(quota)).all().get();
    fixture.createSource("bursts", 1, "v INTEGER");
    fixture.sendValues("bursts", 1);
    SinkTopic topic = new SinkTopic(fixture, "limited", 1);
    fixture.executeSql(
        "CREATE TABLE signatures AS SELECT 1 AS v, i, string_agg(md5(i || '/' || j), '') AS body FROM generate_series(1, 3600) AS i, generate_series(1, 32) AS j GROUP BY i",
        topic.formatCreateSink(
            "SELECT i, body FROM bursts JOIN signatures USING (v)",
            "key = 'i'",
            "\"properties.client.id\" = 'limited'"));
    assertThat(topic.readRecords().stream().map(ConsumerRecord::key))
        .hasSize(3600)
        .doesNotHaveDuplicates();
  }
}
