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
