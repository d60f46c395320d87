package io.crossdock.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ClusterOptionsTest {
  private static ClusterOptions parseOptions(String arguments) {
    return CommandLine.populateCommand(new ClusterOptions(), arguments.split(" "));
  }

  @Test
  void givesEachWorkerItsOwnCpusAndEachNodeItsOwnPorts() {
    ClusterSpec spec =
        parseOptions(
                "--base-port=5000 --workers=2 --cpus=0-1,4,6 --worker-memory=1.5g --masters=10 --brokers=10 --blob-store=GARAGE")
            .createSpec();
    assertThat(spec.getCpus(spec.getNode("worker-2"))).containsExactly(4, 6);
    assertThat(spec.getCpus(spec.getNode("master-1"))).containsExactly(0, 1, 4, 6);
    assertThat(spec.workerMemoryBytes()).isEqualTo(1536L << 20);
    assertThat(spec.listNodes().stream().flatMap(node -> spec.listPorts(node).stream()))
        .doesNotHaveDuplicates();
  }

  @Test
  void givesJvmOptionsToTheirRoles() {
    ClusterSpec spec =
        parseOptions(
                "--base-port=5000 --jvm-option=-Da=b:c --jvm-option=broker:-XX:+UseZGC --jvm-option=worker:-Xss2m")
            .createSpec();
    assertThat(spec.listJvmOptions(NodeRole.MASTER)).containsExactly("-Da=b:c");
    assertThat(spec.listJvmOptions(NodeRole.WORKER)).containsExactly("-Da=b:c", "-Xss2m");
    assertThat(spec.listJvmOptions(NodeRole.BROKER)).containsExactly("-XX:+UseZGC");
    assertThatThrownBy(() ->
            parseOptions("--base-port=5000 --jvm-option=node:-Xss2m")
                .createSpec()
                .listJvmOptions(NodeRole.MASTER))
        .hasMessageContaining("unknown role 'node'");
  }

  @Test
  void pinsMastersToTheirOwnCpus() {
    ClusterSpec spec =
        parseOptions("--base-port=5000 --workers=1 --cpus=0-1 --master-cpus=2-3").createSpec();
    assertThat(spec.getCpus(spec.getNode("master-1"))).containsExactly(2, 3);
    assertThat(spec.getCpus(spec.getNode("worker-1"))).containsExactly(0, 1);
  }

  @Test
  void keepsStoredValuesAndRefusesChangesThatWouldLoseData() {
    ClusterSpec spec = parseOptions("--base-port=5000 --workers=4 --brokers=0").createSpec();
    ClusterSpec updatedSpec = parseOptions("--worker-cores=8").updateSpec(spec);
    assertThat(
            List.of(
                updatedSpec.workerCount(), updatedSpec.workerCores(), updatedSpec.brokerCount()))
        .containsExactly(4, 8, 0);
    assertThatThrownBy(() -> parseOptions("--workers=3").updateSpec(spec))
        .hasMessageContaining("cannot decrease");
    assertThatThrownBy(() -> parseOptions("--blob-store=GARAGE").updateSpec(spec))
        .hasMessageContaining("--blob-store is fixed");
  }

  @Test
  void storesTheHostsOfADistributedCluster() {
    ClusterSpec spec =
        parseOptions("--base-port=5000")
            .createDistributedSpec(
                Map.of(
                    NodeRole.MASTER,
                    List.of("m1"),
                    NodeRole.WORKER,
                    List.of("w1", "w2"),
                    NodeRole.BLOB_STORE,
                    List.of("g1", "g2", "g3", "g4")));
    ClusterSpec storedSpec =
        ClusterDirectory.JSON.readValue(
            ClusterDirectory.JSON.writeValueAsString(spec), ClusterSpec.class);

    assertThat(storedSpec.joinAddresses(Endpoint.WORKER_RPC)).isEqualTo("w1:5070,w2:5070");
    assertThat(storedSpec.joinAddresses(Endpoint.S3)).isEqualTo("g1:5060,g2:5060,g3:5060,g4:5060");
    assertThat(storedSpec.listNodes(NodeRole.BROKER)).isEmpty();
  }

  @Test
  void namesTheInvalidOption() {
    Map.of(
            "--workers=0",
            "--workers",
            "--worker-memory=512",
            "256MB",
            "--worker-memory=much",
            "not a size",
            "--cpus=0-2",
            "need 6",
            "--cpus=3-1",
            "not a CPU list")
        .forEach((option, message) ->
            assertThatThrownBy(() -> parseOptions(option).createSpec())
                .hasMessageContaining(message));
  }

  @Test
  void quotesShellWords() {
    assertThat(ClusterCommand.quoteShellWord("127.0.0.1,127.0.0.1"))
        .isEqualTo("127.0.0.1,127.0.0.1");
    assertThat(ClusterCommand.quoteShellWord("a&b 'c'")).isEqualTo("'a&b '\\''c'\\'''");
    assertThat(ClusterCommand.quoteShellWord("")).isEqualTo("''");
  }
}
