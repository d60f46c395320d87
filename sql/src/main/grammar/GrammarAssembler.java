import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A build step that completes a JavaCC grammar with each production of Calcite's parser template
 * that it uses and does not define. Arguments: the input file and the output file.
 */
final class GrammarAssembler {
  private static final String TEMPLATE_RESOURCE = "codegen/templates/Parser.jj";

  /** A production starts in the first column, and ends before a blank line or a template directive. */
  private static final Pattern PRODUCTION =
      Pattern.compile(
          "^(?:JAVACODE )?[A-Za-z][\\w<>]* (\\w+)\\(.*?^}\\n(?=\\n|<|\\z)",
          Pattern.MULTILINE | Pattern.DOTALL);

  private static final Pattern CALL = Pattern.compile("(?<![.\\w])(\\w+)\\(");

  public static void main(String[] arguments) throws IOException {
    String ownGrammar = Files.readString(Path.of(arguments[0]));
    Map<String, String> missingProductions = findProductions(readTemplate());
    missingProductions.keySet().removeAll(findProductions(ownGrammar).keySet());

    StringBuilder grammar = new StringBuilder(ownGrammar);
    Deque<String> unscannedTexts = new ArrayDeque<>();
    unscannedTexts.add(ownGrammar);
    while (!unscannedTexts.isEmpty()) {
      Matcher call = CALL.matcher(unscannedTexts.remove());
      while (call.find()) {
        String production = missingProductions.remove(call.group(1));
        if (production != null) {
          unscannedTexts.add(production);
          // The generated parser records no positions, so a span has no end to read from it.
          grammar.append('\n').append(production.replace(".end(this)", ".pos()"));
        }
      }
    }

    // An unchanged file keeps its modification time, so that the module is not recompiled.
    Path outputFile = Path.of(arguments[1]);
    if (!Files.exists(outputFile) || !Files.readString(outputFile).contentEquals(grammar)) {
      Files.createDirectories(outputFile.getParent());
      Files.writeString(outputFile, grammar);
    }
  }

  private static String readTemplate() throws IOException {
    try (InputStream input = ClassLoader.getSystemResourceAsStream(TEMPLATE_RESOURCE)) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static Map<String, String> findProductions(String grammar) {
    Map<String, String> productions = new HashMap<>();
    Matcher production = PRODUCTION.matcher(grammar.substring(grammar.indexOf("PARSER_END")));
    while (production.find()) {
      productions.put(production.group(1), production.group());
    }
    return productions;
  }
}
