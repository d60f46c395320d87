package io.crossdock.bench.data;

import io.crossdock.bench.query.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Expands a workload's {@code probes.txt}, whose first line describes the format, into queries. */
final class ProbeMatrix {
  private static final Pattern ALTERNATIVES = Pattern.compile("\\{([^{}]*)}");

  private ProbeMatrix() {}

  /** Each query is named by the text that replaces the {@code $} of its template. */
  static List<Query> expandProbes(String text, String queryClass) {
    List<Query> queries = new ArrayList<>();
    String template = "$";
    for (String line : text.lines().toList()) {
      if (line.startsWith("SELECT ")) {
        template = line;
      } else if (!line.isBlank() && !line.startsWith("#")) {
        for (String probe : expandAlternatives(line).toList()) {
          queries.add(new Query(probe, queryClass, template.replace("$", probe)));
        }
      }
    }
    return queries;
  }

  private static Stream<String> expandAlternatives(String line) {
    Matcher match = ALTERNATIVES.matcher(line);
    if (!match.find()) {
      return Stream.of(line);
    }
    String prefix = line.substring(0, match.start());
    String suffix = line.substring(match.end());
    return Stream.of(match.group(1).split("\\|"))
        .flatMap(alternative -> expandAlternatives(prefix + alternative + suffix));
  }
}
