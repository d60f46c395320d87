package io.crossdock.faulttests.promises;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Checks a running cluster while something else injects faults into it. */
@Command(
    name = "RemoteCheck",
    mixinStandardHelpOptions = true,
    description =
        "Runs a mixed workload and checks its history. Inject faults after the line 'Faults are"
            + " permitted'. The exit code is 0 only if there is no violation.")
public final class RemoteCheck implements Callable<Integer> {
  @Option(
      names = "--jdbc-url",
      required = true,
      defaultValue = "${env:CROSSDOCK_JDBC_URL}",
      description = "A URL with every master. Default: CROSSDOCK_JDBC_URL")
  private String jdbcUrl;

  @Option(
      names = "--bootstrap-servers",
      required = true,
      defaultValue = "${env:KAFKA_BOOTSTRAP_SERVERS}",
      description = "The Kafka brokers. Default: KAFKA_BOOTSTRAP_SERVERS")
  private String bootstrapServers;

  @Option(
      names = "--duration-seconds",
      defaultValue = "60",
      description = "The time under load. The cluster must recover within 3 minutes of its end")
  private long durationSeconds;

  @Option(
      names = "--healthy-seconds",
      defaultValue = "0",
      description =
          "An additional time under load before the first fault, in which no statement may fail. Over 30, it checks the freshness of streams")
  private long healthySeconds;

  @Option(names = "--history-file", defaultValue = "history.jsonl")
  private Path historyFile;

  @Option(
      names = "--shared-directory",
      description =
          "An empty directory that this client and every node see at the same absolute path. Enables add_files")
  private @Nullable Path sharedDirectory;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RemoteCheck()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    boolean isValid =
        CheckRun.runCheck(
            jdbcUrl,
            bootstrapServers,
            new LedgerImports(sharedDirectory),
            historyFile,
            StreamOutput::getCreateSql,
            (workload, history) -> {
              Thread.sleep(Duration.ofSeconds(healthySeconds));
              System.out.println("Faults are permitted");
              history.addFault(
                  new FaultInterval(
                      "external faults", history.readNanos(), Long.MAX_VALUE, Set.of(), true));
              Thread.sleep(Duration.ofSeconds(durationSeconds));
              workload.waitForProgress();
            });
    return isValid ? 0 : 1;
  }
}
