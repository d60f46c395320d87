package io.crossdock.cli.shell;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.Widget;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** Reads statements from a terminal, with line editing, history and completion. */
final class InteractiveShell {
  private static final Set<String> EXIT_COMMANDS = Set.of("\\q", "quit", "exit");
  private static final Pattern SECRET_PATTERN = Pattern.compile("(?i)password|secret");
  private static final Pattern STARTED_NAME_PATTERN =
      Pattern.compile("(?U)\\b[\\p{L}_]\\w*+\\.?\\z");
  private static final String NAMES_QUERY =
      "SELECT table_schema, table_name, column_name FROM information_schema.columns";
  private static final List<String> KEYWORDS =
      List.of(
          """
          ALTER ANALYZE AND AS BEGIN BETWEEN BY CANCEL CASE CAST COMMIT CREATE DELETE DESC DESCRIPTOR
          DISTINCT DROP ELSE END EXCEPT EXECUTE EXISTS EXPLAIN FILTER FOR FROM FULL GROUP HAVING HOP IN
          INSERT INTERSECT INTERVAL INTO IS JOB JOIN LEFT LIKE LIMIT MATERIALIZED NOT NULL OFFSET ON OR
          ORDER OVER OVERWRITE PARTITION RIGHT ROLLBACK SCHEDULE SCHEMA SELECT SET SHOW SINK SOURCE TABLE
          THEN TIMESTAMP TUMBLE UNION UPDATE VALUES VIEW WAIT WATERMARK WHEN WHERE WITH\
          """
              .split("\\s+"));

  private final ConnectionSettings settings;
  private final StatementRunner runner;

  /** Table and column names for completion; loaded on demand and discarded after each statement. */
  private @Nullable Set<String> catalogNames;

  InteractiveShell(ConnectionSettings settings, StatementRunner runner) {
    this.settings = settings;
    this.runner = runner;
  }

  void runShell() throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(new SqlLineParser())
              .completer(this::addCandidates)
              // A menu would insert its first candidate for an ambiguous name.
              .option(LineReader.Option.AUTO_MENU, false)
              .option(LineReader.Option.CASE_INSENSITIVE, true)
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .variable(LineReader.HISTORY_FILE, createHistoryFile())
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
              .variable(LineReader.LIST_MAX, 0)
              .variable(LineReader.DISABLE_HISTORY, true)
              .build();
      bindTabKey(reader);
      terminal.handle(Terminal.Signal.INT, _ -> runner.cancelStatement());
      terminal
          .writer()
          .println("End a statement with ';'. Ctrl-C cancels it; \\q or Ctrl-D exits.");
      for (String input = readInput(reader); !isExitCommand(input); input = readInput(reader)) {
        List<String> statements = StatementSplitter.splitScript(input).statements();
        if (!statements.isEmpty()) {
          SqlCommand.checkDecoded(input);
          addToHistory(reader, input);
          long startNanos = System.nanoTime();
          runner.runStatements(statements);
          terminal.writer().printf("Time: %.3f s%n", (System.nanoTime() - startNanos) / 1e9);
          catalogNames = null;
        }
      }
    }
  }

  /** Tab completes a started name. Anywhere else it is white space, as in indented input. */
  private static void bindTabKey(LineReader reader) {
    Widget completeOrIndent =
        () -> {
          if (STARTED_NAME_PATTERN.matcher(reader.getBuffer().upToCursor()).find()) {
            reader.callWidget(LineReader.COMPLETE_WORD);
          } else {
            reader.getBuffer().write('\t');
          }
          return true;
        };
    requireNonNull(reader.getKeyMaps().get(LineReader.MAIN)).bind(completeOrIndent, "\t");
  }

  private static Path createHistoryFile() throws IOException {
    Path path =
        Path.of(
            System.getenv()
                .getOrDefault(
                    "CROSSDOCK_HISTORY_FILE",
                    System.getProperty("user.home") + "/.crossdock_history"));
    if (!Files.exists(path)) {
      Files.createFile(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    return path;
  }

  /** Records {@code input} unless it may contain a password or a secret. */
  private static void addToHistory(LineReader reader, String input) {
    if (!SECRET_PATTERN.matcher(input).find()) {
      reader.setVariable(LineReader.DISABLE_HISTORY, false);
      reader.getHistory().add(input);
      reader.setVariable(LineReader.DISABLE_HISTORY, true);
    }
  }

  private static String readInput(LineReader reader) {
    try {
      return reader.readLine("crossdock> ");
    } catch (UserInterruptException exception) {
      return "";
    } catch (EndOfFileException exception) {
      return "exit";
    }
  }

  private static boolean isExitCommand(String input) {
    return EXIT_COMMANDS.contains(input.strip().replace(";", "").toLowerCase(Locale.ROOT));
  }

  private void addCandidates(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    if (catalogNames == null) {
      catalogNames = loadCatalogNames();
    }
    Stream.concat(KEYWORDS.stream(), catalogNames.stream())
        .filter(name -> name.regionMatches(true, 0, line.word(), 0, line.word().length()))
        .map(Candidate::new)
        .forEach(candidates::add);
    // A list that does not fit asks for confirmation, which consumes the next input character.
    int freeRowCount =
        reader.getTerminal().getHeight()
            - (int) line.line().lines().count()
            - line.line().length() / Math.max(1, reader.getTerminal().getWidth() / 2);
    reader.option(LineReader.Option.AUTO_LIST, candidates.size() < freeRowCount);
  }

  /** Uses its own connection, so that an error cannot fail the user's transaction. */
  private Set<String> loadCatalogNames() {
    Set<String> names = new TreeSet<>();
    try (Connection connection = settings.openConnection();
        Statement statement = connection.createStatement();
        ResultSet columns = statement.executeQuery(NAMES_QUERY)) {
      while (columns.next()) {
        String schema = columns.getString(1);
        names.add(
            schema.equals("public") ? columns.getString(2) : schema + "." + columns.getString(2));
        if (!schema.equals("pg_catalog") && !schema.equals("information_schema")) {
          names.add(columns.getString(3));
        }
      }
      return names;
    } catch (SQLException exception) {
      return Set.of();
    }
  }

  /** Continues the input on the next line until its last statement has a semicolon. */
  private static final class SqlLineParser extends DefaultParser {
    SqlLineParser() {
      setEscapeChars(new char[0]);
    }

    @Override
    public boolean isDelimiterChar(CharSequence buffer, int index) {
      return super.isDelimiterChar(buffer, index) || "(),=".indexOf(buffer.charAt(index)) >= 0;
    }

    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context != ParseContext.COMPLETE
          && !isExitCommand(line)
          && !StatementSplitter.splitScript(line).remainder().isEmpty()) {
        throw new EOFError(-1, -1, "the statement has no semicolon");
      }
      return super.parse(line, cursor, context);
    }
  }
}
