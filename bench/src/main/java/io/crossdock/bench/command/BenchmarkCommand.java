package io.crossdock.bench.command;

import com.google.common.io.MoreFiles;
import io.crossdock.bench.cluster.ClusterOptions;
import io.crossdock.bench.query.Execution;
import io.crossdock.bench.report.Check;
import io.crossdock.bench.report.Report;
import io.crossdock.bench.report.ReportText;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.runtime.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The options and the output that all benchmarks share. */
public abstract class BenchmarkCommand implements Callable<Integer> {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** Options whose values can contain credentials, and so stay out of the report. */
  private static final Set<String> UNREPORTED_OPTIONS =
      Set.of("--url", "--kill-command", "--replace-command", "--help");

  private record JsonReport(
      int formatVersion,
      String benchmark,
      boolean passed,
      Map<String, String> parameters,
      Report results) {}

  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--preset",
      paramLabel = "NAME",
      description =
          "The values of the options that state no default: reference (default), large, dense or demo; on separate machines trial, cluster, wide, full or thousand.")
  @Nullable Preset preset;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Seed of the queries, arrivals and events (default: 1).")
  protected int seed;

  @Option(names = "--json", description = "Print the report as JSON.")
  private boolean printsJson;

  @Option(
      names = "--output-directory",
      paramLabel = "DIRECTORY",
      description =
          "New or empty directory for the cluster, its logs and the report (default: a temporary one).")
  private @Nullable Path outputDirectoryOption;

  @Mixin protected ClusterOptions clusterOptions;

  protected abstract Report runBenchmark(Path outputDirectory)
      throws IOException, SQLException, InterruptedException;

  /** Returns 0 only if every check holds. */
  @Override
  public final Integer call() throws IOException, SQLException, InterruptedException {
    Path outputDirectory = createOutputDirectory();
    Report report = runBenchmark(outputDirectory);
    boolean hasPassed = report.checks().stream().allMatch(Check::passed);
    ReportText text = new ReportText();
    report.appendText(text);
    text.addChecks(report.checks());
    String json =
        JSON.writeValueAsString(
            new JsonReport(1, commandSpec.name(), hasPassed, collectParameters(), report));
    Files.writeString(outputDirectory.resolve("report.txt"), text.toString());
    Files.writeString(outputDirectory.resolve("report.json"), json);
    commandSpec.commandLine().getOut().println(printsJson ? json : text);
    Progress.printStep(
        "%s The report and the logs are in %s",
        hasPassed ? "Every check holds." : "A check FAILED.", outputDirectory);
    return hasPassed ? 0 : 1;
  }

  private Path createOutputDirectory() throws IOException {
    if (outputDirectoryOption == null) {
      return Files.createTempDirectory("crossdock-" + commandSpec.name() + "-");
    }
    if (!MoreFiles.listFiles(Files.createDirectories(outputDirectoryOption)).isEmpty()) {
      throw new BenchmarkException("--output-directory " + outputDirectoryOption + " is not empty");
    }
    return outputDirectoryOption.toAbsolutePath();
  }

  private Map<String, String> collectParameters() {
    Map<String, String> parameters = new TreeMap<>();
    for (OptionSpec option : commandSpec.options()) {
      Object value = option.getValue();
      if (value != null && !UNREPORTED_OPTIONS.contains(option.longestName())) {
        parameters.put(option.longestName().substring(2), value.toString());
      }
    }
    return parameters;
  }

  /** Writes one line per statement: name, class, start, latency, error and SQL. */
  protected static void writeStatementLog(Path outputDirectory, List<Execution> executions)
      throws IOException {
    Files.write(
        outputDirectory.resolve("statements.tsv"),
        executions.stream()
            .map(execution ->
                "%s\t%s\t%.3f\t%.4f\t%s\t%s"
                    .formatted(
                        execution.query().name(),
                        execution.query().queryClass(),
                        execution.startSeconds(),
                        execution.endSeconds() - execution.startSeconds(),
                        Objects.toString(execution.error(), "").replaceAll("\\s+", " "),
                        execution.query().sql()))
            .toList());
  }
}
