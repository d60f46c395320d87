package io.crossdock.execution.function;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.execution.aggregate.AggregateRegistry;
import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.window.WindowFunctions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  private static String formatReference() {
    // Definitions with equal names and descriptions share a table row.
    Map<String, Map<List<String>, List<String>>> categories = new LinkedHashMap<>();
    for (FunctionTable.Definition definition : FunctionRegistry.getDefinitions()) {
      categories
          .computeIfAbsent(definition.category, _ -> new LinkedHashMap<>())
          .computeIfAbsent(
              List.of(formatCode(definition.names.stream(), ", "), definition.description),
              _ -> new ArrayList<>())
          .addAll(
              definition.overloads.stream()
                  .map(overload -> overload.signature().toString())
                  .toList());
    }
    StringBuilder text = new StringBuilder();
    categories.forEach((category, rows) -> {
      text.append("\n## ")
          .append(category)
          .append("\n\n| Name | Signatures | Description |\n| --- | --- | --- |\n");
      rows.forEach((key, signatures) ->
          text.append(formatRow(key.get(0), formatCode(signatures.stream(), "<br>"), key.get(1))));
    });
    text.append("\n## Window functions\n\n| Name | Description |\n| --- | --- |\n");
    WindowFunctions.getDescriptions()
        .forEach((name, description) -> text.append(formatRow("`" + name + "`", description)));
    text.append("\n## Aggregate functions\n\n")
        .append(formatCode(AggregateRegistry.getNames().stream().sorted(), ",\n"))
        .append(".\n");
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
