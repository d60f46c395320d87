package io.crossdock.cli.command;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Parses a CPU list in the syntax of taskset, such as {@code 0-7,16}. */
public final class CpuListConverter {
  private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private CpuListConverter() {}

  /** Returns the CPU numbers in the given order; none for the text "none". */
  public static List<Integer> parseCpuList(String text) {
    Set<Integer> cpus = new LinkedHashSet<>();
    if (!text.equals("none")) {
      for (String range : text.split(",", -1)) {
        Matcher matcher = RANGE_PATTERN.matcher(range.strip());
        int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
        int last =
            first < 0 || matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
        if (first < 0 || last < first) {
          throw new CommandException("'" + text + "' is not a CPU list such as 0-7,16");
        }
        IntStream.rangeClosed(first, last).forEach(cpus::add);
      }
    }
    return List.copyOf(cpus);
  }
}
