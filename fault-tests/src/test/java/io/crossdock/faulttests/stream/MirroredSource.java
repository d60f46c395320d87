package io.crossdock.faulttests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.testing.StreamFixture;
import io.crossdock.testing.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.jspecify.annotations.Nullable;

/** A topic with two partitions, its source, and a view of all rows of the source. */
final class MirroredSource {
  private final StreamFixture fixture;
  private final String name;

  MirroredSource(StreamFixture fixture, String name, String columns, String... options)
      throws Exception {
    this.fixture = fixture;
    this.name = name;
    fixture.createTopic(name, 2);
    fixture.executeSql(
        fixture.formatCreateSource(name, name, columns, options),
        "CREATE MATERIALIZED VIEW %1$s_view AS TABLE %1$s".formatted(name));
  }

  void sendChange(@Nullable String key, @Nullable String value) throws Exception {
    fixture.sendChange(name, 0, key, value);
  }

  /** {@code key} and {@code value} have single quotes. */
  void sendChange(int partition, long timestampMillis, @Nullable String key, @Nullable String value)
      throws Exception {
    fixture.sendRecord(
        new ProducerRecord<>(
            name,
            partition,
            timestampMillis,
            StreamFixture.encodeJson(key),
            StreamFixture.encodeJson(value)));
  }

  /** Lets the broker set the timestamps of all later records. */
  void enableLogAppendTime() throws Exception {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
    ConfigEntry entry = new ConfigEntry("message.timestamp.type", "LogAppendTime");
    fixture
        .getAdmin()
        .incrementalAlterConfigs(
            Map.of(topic, List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
    // A Debezium source ignores a tombstone without a key.
    ProducerRecord<byte[], byte[]> probe = new ProducerRecord<>(name, 0, 1L, null, (byte[]) null);
    TestCluster.waitUntil(
        "the broker sets the timestamps of " + name,
        () -> fixture.sendRecord(probe).timestamp() > 1);
  }

  void sendBytes(byte @Nullable [] key, byte @Nullable [] value) throws Exception {
    fixture.sendRecord(new ProducerRecord<>(name, 0, key, value));
  }

  /** Checks both the source and the view. */
  void assertRows(String selectList, String... expectedRows) throws Exception {
    fixture.waitUntilCommitted(name + "_view");
    for (String relation : List.of(name, name + "_view")) {
      assertThat(fixture.queryRows("SELECT %s FROM %s".formatted(selectList, relation)))
          .as("%s, with the errors %s", relation, listErrors())
          .containsExactlyInAnyOrder(expectedRows);
    }
  }

  /**
   * Checks that the source and the view fail with {@code expectedPart} in their errors, and
   * continues the view after setting {@code option}.
   */
  void assertFailureAndResume(String expectedPart, String option) throws Exception {
    assertThat(fixture.waitForFailure(name + "_view")).contains(expectedPart);
    fixture.assertRefused("TABLE " + name, "55000");
    fixture.executeSql(
        "ALTER SOURCE %s SET (%s)".formatted(name, option), "RESUME JOB %s_view".formatted(name));
  }

  /** Checks a part of each reason in the error table, in the order of the offsets. */
  void assertErrors(String... expectedParts) throws Exception {
    assertThat(listErrors())
        .zipSatisfy(List.of(expectedParts), (reason, part) -> assertThat(reason).contains(part));
  }

  private List<String> listErrors() throws Exception {
    return fixture.queryRows(
        "SELECT reason FROM %s_view_errors ORDER BY \"offset\"".formatted(name));
  }
}
