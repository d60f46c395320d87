package io.crossdock.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossdock.cli.cluster.ClusterEnvironment;
import io.crossdock.cli.command.CommandException;
import java.io.Console;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs SQL from an argument, a file, standard input or a terminal. */
@Command(
    name = "sql",
    description = "Run SQL statements, or start a shell. A script stops at its first error.")
public final class SqlCommand implements Callable<Integer> {
  @Spec private CommandSpec commandSpec;

  @Option(
      names = {"-d", "--directory"},
      paramLabel = "DIRECTORY",
      description =
          "Connect to this local cluster (default: the PG* variables, or CROSSDOCK_JDBC_URL).")
  private @Nullable Path clusterDirectory;

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "Run these statements.")
  private @Nullable String commandText;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "Run the statements of this UTF-8 file.")
  private @Nullable Path scriptFile;

  @Option(
      names = "--format",
      paramLabel = "table|csv",
      defaultValue = "table",
      description = "Default: table.")
  private ResultPrinter.Format format;

  @Override
  @SuppressWarnings("SystemConsoleNull") // Since JDK 25, it is null again without a terminal.
  public Integer call() throws IOException {
    CommandLine commandLine = commandSpec.commandLine();
    if (commandText != null && scriptFile != null) {
      throw new ParameterException(commandLine, "--command and --file exclude each other");
    }
    Map<String, String> variables = new HashMap<>(System.getenv());
    if (clusterDirectory != null) {
      variables.putAll(ClusterEnvironment.readVariables(clusterDirectory));
    }
    ConnectionSettings settings = ConnectionSettings.fromVariables(variables);
    Console console = System.console();
    boolean isTerminal = console != null && console.isTerminal();
    try (StatementRunner runner =
        new StatementRunner(
            settings,
            new ResultPrinter(commandLine.getOut(), format),
            commandLine.getErr(),
            isTerminal)) {
      if (isTerminal && commandText == null && scriptFile == null) {
        new InteractiveShell(settings, runner).runShell();
        return 0;
      }
      StatementSplitter.Script script = StatementSplitter.splitScript(readScript());
      List<String> statements = new ArrayList<>(script.statements());
      if (!script.remainder().isEmpty()) {
        statements.add(script.remainder());
      }
      return runner.runStatements(statements) ? 0 : 1;
    } catch (SQLException exception) {
      throw new CommandException("cannot connect: " + exception.getMessage(), exception);
    }
  }

  private String readScript() throws IOException {
    if (commandText != null) {
      checkDecoded(commandText);
      return commandText;
    }
    byte[] bytes = scriptFile == null ? System.in.readAllBytes() : Files.readAllBytes(scriptFile);
    try {
      return UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes))
          .toString()
          .replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException exception) {
      throw new CommandException("the script is not valid UTF-8", exception);
    }
  }

  /** The JVM and the terminal decode a byte that is invalid in the locale as U+FFFD. */
  static void checkDecoded(String sql) {
    if (sql.indexOf('\uFFFD') >= 0) {
      throw new CommandException(
          "the SQL text has bytes that are invalid in the locale; use UTF-8, and write U+FFFD as chr(65533)");
    }
  }
}
