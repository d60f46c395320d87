package io.crossdock.execution.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.io.Resources;
import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.window.WindowFunctions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the generated part of docs/functions.md. {@code -DupdateDocs=true} rewrites it. */
class FunctionReferenceTest {
  private static final Path PAGE = Path.of("..", "docs", "functions.md");
  private static final String MARKER =
      "<!-- FunctionReferenceTest generates the rest of this page. -->\n";

  @Test
  void listsEveryRegisteredFunction() throws IOException {
    String page = Files.readString(PAGE);
    String expected = page.substring(0, page.indexOf(MARKER)) + MARKER + formatReference();
    if (Boolean.getBoolean("updateDocs")) {
      Files.writeString(PAGE, expected);
    }
    assertThat(Files.readString(PAGE))
        .as("run this test with -DupdateDocs=true")
        .isEqualTo(expected);
  }

  /** The names that PostgreSQL 15 has too are only listed, because its manual describes them. */
  private static String formatReference() throws IOException {
    Set<String> postgresqlNames =
        Set.of(
            Resources.toString(Resources.getResource("postgresql-function-names.txt"), UTF_8)
                .strip()
                .split("\\s+", -1));
    SetMultimap<String, String> namesByCategory = LinkedHashMultimap.create();
    // Definitions with equal names and descriptions share a table row.
    SetMultimap<List<String>, String> extensionSignatures = LinkedHashMultimap.create();
    for (FunctionTable.Definition definition : FunctionRegistry.getDefinitions()) {
      if (postgresqlNames.containsAll(definition.names)) {
        namesByCategory.putAll(definition.category, definition.names);
      } else if (!definition.description.startsWith("Internal")) {
        definition.overloads.forEach(overload ->
            extensionSignatures.put(
                List.of(formatCode(definition.names.stream(), ", "), definition.description),
                overload.signature().toString()));
      }
    }
    namesByCategory.putAll("Windows", WindowFunctions.getDescriptions().keySet());
    namesByCategory.putAll(
        "Aggregates, including [extensions](sql.md#extensions-and-user-functions)",
        new TreeSet<>(AggregateRegistry.getNames()));
    StringBuilder text =
        new StringBuilder("\n## PostgreSQL's functions\n\n| Category | Names |\n| --- | --- |\n");
    namesByCategory
        .asMap()
        .forEach((category, names) ->
            text.append(formatRow(category, formatCode(names.stream(), ", "))));
    text.append(
        "\n## Other functions\n\n| Name | Signatures | Description |\n| --- | --- | --- |\n");
    extensionSignatures
        .asMap()
        .forEach((key, signatures) ->
            text.append(
                formatRow(key.get(0), formatCode(signatures.stream(), "<br>"), key.get(1))));
    return text.toString();
  }

  private static String formatCode(Stream<String> items, String separator) {
    return items.map(item -> "`" + item + "`").collect(Collectors.joining(separator));
  }

  private static String formatRow(String... cells) {
    return Stream.of(cells)
        .map(cell -> cell.replace("|", "\\|"))
        .collect(Collectors.joining(" | ", "| ", " |\n"));
  }
}
