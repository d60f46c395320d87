package io.crossdock.bench;

import io.crossdock.bench.nexmark.NexmarkCommand;
import io.crossdock.bench.runtime.BenchmarkException;
import io.crossdock.bench.scenario.ScenarioCommand;
import java.sql.SQLException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code crossdock bench} and {@code crossdock demo}. */
@Command(name = "crossdock", subcommands = Main.BenchCommand.class)
public final class Main {
  @Command(
      name = "bench",
      description = "Run a benchmark. The exit code is 0 only if every check holds.",
      subcommands = {
        GenerateCommand.class,
        PrepareCommand.class,
        MixedCommand.class,
        ProduceCommand.class,
        AnalystsCommand.class,
        SqlCommand.class,
        StreamCommand.class,
        NexmarkCommand.class,
        ScenarioCommand.class
      })
  static final class BenchCommand {}

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  private Main() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    CommandLine demo = new CommandLine(new MixedCommand()).setCommandName("demo");
    demo.getCommandSpec().usageMessage().description("Run 'bench mixed --preset demo'.");
    return new CommandLine(new Main())
        .addSubcommand(demo)
        .setDefaultValueProvider(new PresetProvider())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpAutoWidth(true)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          switch (exception) {
            case BenchmarkException _, SQLException _ ->
                commandLine.getErr().println("crossdock: " + exception.getMessage());
            default -> exception.printStackTrace(commandLine.getErr());
          }
          return 1;
        });
  }
}
