package io.crossdock.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the SQL files of the workloads. */
public final class SqlResources {
  private static final Pattern PARAMETER_PATTERN = Pattern.compile("\\$\\{(\\w+)}");

  private SqlResources() {}

  public static String readText(String resourceName) {
    try {
      return Resources.toString(Resources.getResource(resourceName), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  public static Map<String, String> readProperties(String resourceName) {
    Properties properties = new Properties();
    try {
      properties.load(new StringReader(readText(resourceName)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return Maps.fromProperties(properties);
  }

  /** Returns the statements of a file in which no literal contains a semicolon or two dashes. */
  public static List<String> readStatements(String resourceName) {
    return Arrays.stream(readText(resourceName).replaceAll("(?m)--.*$", "").split(";"))
        .map(statement -> statement.strip().replaceAll("\\s+", " "))
        .filter(statement -> !statement.isEmpty())
        .toList();
  }

  /** Returns the DuckDB statements that define the macros that all generators share. */
  static String readGeneratorMacros(long seed) {
    return substituteParameters(
        readText("generator-macros.sql"), Map.of("hash_seed", seed % 1_000_000));
  }

  public static String readStatement(String resourceName) {
    return readStatements(resourceName).getFirst();
  }

  /** Replaces each {@code ${name}} in {@code template}. */
  public static String substituteParameters(String template, Map<String, ?> parameters) {
    return PARAMETER_PATTERN
        .matcher(template)
        .replaceAll(match ->
            Matcher.quoteReplacement(
                requireNonNull(parameters.get(match.group(1)), match.group()).toString()));
  }

  public static String quoteLiteral(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
