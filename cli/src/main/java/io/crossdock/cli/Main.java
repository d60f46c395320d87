package io.crossdock.cli;

import com.google.common.io.Resources;
import io.crossdock.cli.cluster.ClusterCommand;
import io.crossdock.cli.command.CommandException;
import io.crossdock.cli.node.MasterCommand;
import io.crossdock.cli.node.WorkerCommand;
import io.crossdock.cli.shell.SqlCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/**
 * The entry point of every command but {@code bench} and {@code demo}, which are their own program.
 */
@Command(
    name = "crossdock",
    versionProvider = Main.VersionProvider.class,
    description = "One cluster for interactive SQL, batch jobs and streams.",
    subcommands = {
      ClusterCommand.class,
      SqlCommand.class,
      MasterCommand.class,
      WorkerCommand.class
    },
    footer = {
      "  demo     Run and verify a small mixed workload with a worker kill.",
      "  bench    Run a benchmark: mixed, sql or stream."
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean isVersionRequested;

  /** Reads the version that the build wrote. */
  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
      return Resources.readLines(
              Resources.getResource(Main.class, "version.txt"), StandardCharsets.UTF_8)
          .toArray(String[]::new);
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    if (arguments.length > 0 && arguments[0].equals("cluster")) {
      System.setProperty("crossdock.kafkaNetworkLogLevel", "ERROR");
    } else if (arguments.length > 0 && arguments[0].equals("master")) {
      CarrierThreads.raiseCarrierLimit();
    }
    // Unlike picocli's default writer, this one reports the errors of System.out.
    PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
    int exitCode = createCommandLine().setOut(output).execute(arguments);
    if (output.checkError() && exitCode == 0) {
      System.err.println("crossdock: cannot write to standard output");
      exitCode = 1;
    }
    System.exit(exitCode);
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpAutoWidth(true)
        .setExecutionExceptionHandler((exception, commandLine, _) -> {
          switch (exception) {
            case CommandException _ ->
                commandLine.getErr().println("crossdock: " + exception.getMessage());
            case IOException _ -> commandLine.getErr().println("crossdock: " + exception);
            default -> exception.printStackTrace(commandLine.getErr());
          }
          return 1;
        });
  }
}
