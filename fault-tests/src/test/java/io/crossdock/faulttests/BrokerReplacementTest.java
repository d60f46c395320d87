package io.crossdock.faulttests;

import static io.crossdock.testing.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.bench.cluster.ClusterNode;
import io.crossdock.bench.cluster.LocalCluster;
import io.crossdock.testing.TestCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A broker of a local cluster that lost its directory copies the topics from the other brokers. */
@Timeout(900)
final class BrokerReplacementTest {
  @Test
  void emptyBrokerKeepsTheEventsOfTheOthers() throws Exception {
    try (TestCluster cluster =
        TestCluster.start("broker-replacement", "--masters=1", "--workers=1", "--brokers=3")) {
      LocalCluster commands = cluster.getCommands();
      cluster.runClient(
          "{\"id\": 1}\n".repeat(1200),
          LocalCluster.getLauncher(),
          "cluster",
          "send-events",
          "scans",
          "--partitions=6",
          "--directory=" + commands.getDirectory());
      cluster.executeSql(
          "CREATE SOURCE scans (id INTEGER) WITH (connector = 'kafka', bootstrap_servers = '%s', topic = 'scans')"
              .formatted(cluster.getBootstrapServers()));
      assertEventsAreReplicated(cluster);

      // The lost broker was the controller and, as the last to stop, the only in-sync replica.
      String controllerName = getControllerName(cluster);
      for (ClusterNode broker : commands.listNodes("broker")) {
        if (!broker.name().equals(controllerName)) {
          cluster.signalNode(broker.name(), "TERM");
          cluster.waitUntilStopped(broker.name());
        }
      }
      cluster.destroyNode(controllerName);
      assertThatThrownBy(() -> cluster.startNodes(controllerName))
          .hasMessageContaining("start the other brokers");
      cluster.startNodes("broker-1", "broker-2", "broker-3");
      assertEventsAreReplicated(cluster);

      // After a crash of all brokers, Kafka would wait for the lost one, which alone has not
      // reported an unclean shutdown.
      commands.listNodes("broker").forEach(broker -> LocalCluster.signalNode(broker, "STOP"));
      cluster.destroyNode("broker-1");
      cluster.killNode("broker-2");
      cluster.killNode("broker-3");
      cluster.startNodes("broker-1", "broker-2", "broker-3");
      assertEventsAreReplicated(cluster);
    }
  }

  private static Admin createAdmin(TestCluster cluster) {
    return Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()));
  }

  private static String getControllerName(TestCluster cluster) throws Exception {
    try (Admin admin = createAdmin(cluster)) {
      return "broker-" + admin.describeMetadataQuorum().quorumInfo().get().leaderId();
    }
  }

  private static void assertEventsAreReplicated(TestCluster cluster) throws Exception {
    try (Admin admin = createAdmin(cluster)) {
      waitUntil(
          "all replicas are in sync",
          () ->
              admin
                  .describeTopics(List.of("scans"))
                  .allTopicNames()
                  .get()
                  .get("scans")
                  .partitions()
                  .stream()
                  .allMatch(partition -> partition.isr().size() == 3));
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM scans")).containsExactly("1200");
  }
}
