package io.crossdock.execution.function.regex;

import static io.crossdock.execution.function.kernel.Kernels.createInvalidArgument;

import io.crossdock.execution.function.definition.FunctionTable;
import io.crossdock.execution.function.kernel.Arguments;
import io.crossdock.execution.function.kernel.KernelFactory;
import io.crossdock.execution.function.kernel.Kernels;
import io.crossdock.execution.function.kernel.LastValueCache;
import io.crossdock.vector.BooleanVector;
import io.crossdock.vector.DataType;
import io.crossdock.vector.FlatVector;
import io.crossdock.vector.ScalarValue;
import io.crossdock.vector.memory.HeapGuard;
import io.crossdock.vector.text.TextBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Regular expression operators and functions. The text is argument 0 and the pattern argument 1.
 */
public final class RegexFunctions {
  private static final int SAMPLE_ROW_COUNT = 32;

  /** A longer text can need a general matcher, which is far slower than the test. */
  private static final int MAX_UNTESTED_BYTES = 1024;

  @FunctionalInterface
  private interface MatchFunction {
    @Nullable Object apply(Arguments row, RegexMatcher matcher, String text);
  }

  @FunctionalInterface
  private interface RegexKernel {
    void appendResult(
        Arguments row, CompiledRegex regex, LazyDfa.Outcome outcome, FlatVector result);
  }

  private RegexFunctions() {}

  public static void defineFunctions(FunctionTable table) {
    String predicate = "text, text -> boolean";
    table
        .define("~", "True if the regular expression matches a part of the string.")
        .add(predicate, testMatches(RegexFunctions::readPattern, _ -> "", true));
    table
        .define("~*", "Like `~`, ignoring case.")
        .add(predicate, testMatches(RegexFunctions::readPattern, _ -> "i", true));
    table
        .define("!~", "The negation of `~`.")
        .add(predicate, testMatches(RegexFunctions::readPattern, _ -> "", false));
    table
        .define("!~*", "The negation of `~*`.")
        .add(predicate, testMatches(RegexFunctions::readPattern, _ -> "i", false));
    Function<Arguments, String> similarPattern =
        row -> RegexTranslator.convertSimilarPattern(row.getString(1), row.getString(2, "\\"));
    table
        .define("similar_to", "`string SIMILAR TO pattern [ESCAPE character]`.")
        .add("text, text, text? -> boolean", testMatches(similarPattern, _ -> "", true));
    MatchFunction firstGroup =
        (_, matcher, text) ->
            matcher.find(0) ? getGroup(matcher, text, Math.min(1, matcher.getGroupCount())) : null;
    table
        .define(
            "substring",
            "The first group, or the whole match, of a regular expression or of a `SIMILAR` pattern with its escape.")
        .add("text, text -> text", mapMatches(_ -> "", firstGroup))
        .add("text, text, text -> text", mapMatches(similarPattern, _ -> "", firstGroup));
    table
        .define(
            "regexp_like",
            "Like `~`, with options: `i` ignores case, and `n` makes `^`, `$` and `.` respect lines.")
        .add(
            "text, text, text? -> boolean",
            testMatches(RegexFunctions::readPattern, readOptions(2), true));
    table
        .define(
            "regexp_match", "The groups of the first match, or the whole match if there are none.")
        .add(
            "text, text, text? -> text[]",
            mapMatches(
                readOptions(2),
                (_, matcher, text) -> matcher.find(0) ? getGroups(matcher, text) : null));
    table
        .define(
            "regexp_matches_array",
            "The rows of `regexp_matches`: the first match, or all with option `g`.")
        .add(
            "text, text, text? -> text[][]",
            (_, _) -> DataType.ofArray(DataType.ofArray(DataType.TEXT)),
            mapMatches(
                row -> row.getString(2, ""),
                (row, matcher, text) -> {
                  List<Object> matches = new ArrayList<>();
                  for (boolean found = matcher.find(0);
                      found;
                      found = row.getString(2, "").contains("g") && findNext(matcher, text)) {
                    HeapGuard.checkCollectionSize(matches.size());
                    matches.add(getGroups(matcher, text));
                  }
                  return matches;
                }));
    table
        .define(
            "regexp_replace",
            "Replaces the first match, all with option `g`, or from a start position the nth (0 for all). `\\1` and `\\&` insert groups.")
        .add(
            "text, text, text, text? -> text",
            mapMatches(
                row -> row.getString(3, ""),
                (row, matcher, text) ->
                    replaceMatches(
                        matcher,
                        text,
                        row.getString(2),
                        1,
                        row.getString(3, "").contains("g") ? 0 : 1)))
        .add(
            "text, text, text, bigint, bigint?, text? -> text",
            mapMatches(
                row -> row.getString(5, ""),
                (row, matcher, text) ->
                    replaceMatches(
                        matcher,
                        text,
                        row.getString(2),
                        row.getLong(3),
                        readAtLeast(row, 4, 0, 1))));
    table
        .define("regexp_count", "Number of matches from a start position.")
        .add(
            "text, text, bigint?, text? -> integer",
            mapMatches(
                readOptions(3),
                (row, matcher, text) -> {
                  int count = 0;
                  for (boolean found = findNth(matcher, text, row.getLong(2, 1), 1);
                      found;
                      found = findNext(matcher, text)) {
                    count++;
                  }
                  return count;
                }));
    table
        .define(
            "regexp_substr",
            "`regexp_substr(string, pattern, start, n, options, group)`: the nth match, or one of its groups.")
        .add(
            "text, text, bigint?, bigint?, text?, bigint? -> text",
            mapMatches(
                readOptions(4),
                (row, matcher, text) -> {
                  int group = findGroup(row, matcher, text, 5);
                  return group < 0 ? null : getGroup(matcher, text, group);
                }));
    table
        .define(
            "regexp_instr",
            "`regexp_instr(string, pattern, start, n, end_option, options, group)`: the position of the nth match, or 0.")
        .add("text, text, bigint?, bigint?, bigint?, text?, bigint? -> integer", mapPositions());
    table
        .define("regexp_split_to_array", "Splits at each match.")
        .add(
            "text, text, text? -> text[]",
            mapMatches(readOptions(2), (_, matcher, text) -> splitText(matcher, text)));
  }

  private static String readPattern(Arguments row) {
    return row.getString(1);
  }

  private static Function<Arguments, String> readOptions(int index) {
    return row -> {
      if (row.getString(index, "").contains("g")) {
        throw createInvalidArgument("this function does not support the \"global\" option");
      }
      return row.getString(index, "");
    };
  }

  /** Trino's functions, which return the whole match unless a group is given. */
  public static void defineExtractions(FunctionTable table) {
    table
        .define(
            "regexp_extract",
            "The first match of a regular expression, or its given group; NULL if there is none.")
        .add(
            "text, text, bigint? -> text",
            mapMatches(
                _ -> "",
                (row, matcher, text) ->
                    matcher.find(0) ? getRequestedGroup(row, matcher, text) : null));
    table
        .define("regexp_extract_all", "Like `regexp_extract`, for all matches.")
        .add(
            "text, text, bigint? -> text[]",
            mapMatches(
                _ -> "",
                (row, matcher, text) -> {
                  List<@Nullable String> groups = new ArrayList<>();
                  for (boolean found = matcher.find(0); found; found = findNext(matcher, text)) {
                    HeapGuard.checkCollectionSize(groups.size());
                    groups.add(getRequestedGroup(row, matcher, text));
                  }
                  return groups;
                }));
  }

  private static @Nullable String getRequestedGroup(
      Arguments row, RegexMatcher matcher, String text) {
    long group = row.getLong(2, 0);
    if (group < 0 || group > matcher.getGroupCount()) {
      throw Kernels.createInvalidArgument("the regular expression has no group " + group);
    }
    return getGroup(matcher, text, (int) group);
  }

  private static KernelFactory mapMatches(
      Function<Arguments, String> options, MatchFunction function) {
    return mapMatches(RegexFunctions::readPattern, options, function);
  }

  private static KernelFactory mapMatches(
      Function<Arguments, String> pattern,
      Function<Arguments, String> options,
      MatchFunction function) {
    return mapRegex(
        pattern,
        options,
        true,
        (row, regex, outcome, result) -> {
          String text = row.getString(0);
          RegexMatcher matcher =
              outcome == LazyDfa.Outcome.NO_MATCH
                  ? new RegexMatcher.WithoutMatch()
                  : regex.matchers().apply(text);
          Kernels.appendObject(function.apply(row, matcher, text), result);
        });
  }

  private static KernelFactory testMatches(
      Function<Arguments, String> pattern,
      Function<Arguments, String> options,
      boolean resultOfMatch) {
    return mapRegex(
        pattern,
        options,
        false,
        (row, regex, outcome, result) -> {
          boolean hasMatch =
              outcome == LazyDfa.Outcome.UNKNOWN
                  ? regex.matchers().apply(row.getString(0)).find(0)
                  : outcome == LazyDfa.Outcome.MATCH;
          ((BooleanVector) result).appendBoolean(hasMatch == resultOfMatch);
        });
  }

  /**
   * Returns a kernel that compiles a pattern only when it differs from that of the previous row.
   *
   * @param needsMatcher true if a match is searched again, so that the first test pays only while
   *     it rejects rows
   */
  private static KernelFactory mapRegex(
      Function<Arguments, String> pattern,
      Function<Arguments, String> options,
      boolean needsMatcher,
      RegexKernel kernel) {
    return site -> {
      LastValueCache<List<String>, CompiledRegex> patterns =
          new LastValueCache<>(
              key -> RegexTranslator.compileRegex(Arguments.checkPattern(key.get(0)), key.get(1)));
      boolean isConstant = site.areConstantFrom(1);
      Arguments row = new Arguments(site);
      return (arguments, rowCount, result) -> {
        CompiledRegex regex = null;
        int rejectedCount = 0;
        for (int i = 0; i < rowCount; i++) {
          row.moveTo(arguments, i);
          if (regex == null || !isConstant) {
            regex = patterns.getValue(List.of(pattern.apply(row), options.apply(row)));
          }
          LazyDfa.Outcome outcome =
              needsMatcher
                      && isConstant
                      && i >= SAMPLE_ROW_COUNT
                      && rejectedCount < SAMPLE_ROW_COUNT / 4
                      && row.getLength(0) <= MAX_UNTESTED_BYTES
                  ? LazyDfa.Outcome.UNKNOWN
                  : regex.searchText(row.getData(0), row.getStart(0), row.getEnd(0));
          rejectedCount += outcome == LazyDfa.Outcome.NO_MATCH ? 1 : 0;
          kernel.appendResult(row, regex, outcome, result);
        }
      };
    };
  }

  private static KernelFactory mapPositions() {
    return mapMatches(
        readOptions(5),
        (row, matcher, text) -> {
          if (readAtLeast(row, 4, 0, 0) > 1) {
            throw createInvalidArgument("invalid value for argument 5: " + row.getLong(4));
          }
          int group = findGroup(row, matcher, text, 6);
          return group < 0
              ? 0
              : text.codePointCount(
                      0,
                      readAtLeast(row, 4, 0, 0) == 0
                          ? matcher.getStart(group)
                          : matcher.getEnd(group))
                  + 1;
        });
  }

  private static long readAtLeast(Arguments row, int index, long minimum, long defaultValue) {
    long value = row.getLong(index, defaultValue);
    if (value < minimum) {
      throw createInvalidArgument("invalid value for argument %d: %d".formatted(index + 1, value));
    }
    return value;
  }

  private static List<ScalarValue> getGroups(RegexMatcher matcher, String text) {
    return IntStream.rangeClosed(Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
        .mapToObj(group ->
            matcher.getStart(group) < 0
                ? ScalarValue.ofNull()
                : ScalarValue.ofText(
                    text.substring(matcher.getStart(group), matcher.getEnd(group))))
        .toList();
  }

  private static @Nullable String getGroup(RegexMatcher matcher, String text, int group) {
    return matcher.getStart(group) < 0
        ? null
        : text.substring(matcher.getStart(group), matcher.getEnd(group));
  }

  /** Finds the next match. After an empty match it advances by a whole code point. */
  private static boolean findNext(RegexMatcher matcher, String text) {

    int end = matcher.getEnd(0);
    if (end > matcher.getStart(0)) {
      return matcher.find(end);
    }
    return end < text.length() && matcher.find(text.offsetByCodePoints(end, 1));
  }

  private static boolean findNth(
      RegexMatcher matcher, String text, long startPosition, long ordinal) {
    if (startPosition < 1) {
      throw createInvalidArgument("invalid value for parameter \"start\": " + startPosition);
    }
    boolean found =
        (startPosition == 1 || startPosition - 1 <= text.codePointCount(0, text.length()))
            && matcher.find(text.offsetByCodePoints(0, (int) startPosition - 1));
    for (long i = 1; found && i < ordinal; i++) {
      found = findNext(matcher, text);
    }
    return found;
  }

  /** Finds the match that arguments 2 and 3 select, and returns the requested group or -1. */
  private static int findGroup(
      Arguments row, RegexMatcher matcher, String text, int groupArgument) {
    long group = readAtLeast(row, groupArgument, 0, 0);
    group = group == 1 && matcher.getGroupCount() == 0 ? 0 : group;
    return findNth(matcher, text, row.getLong(2, 1), readAtLeast(row, 3, 1, 1))
            && group <= matcher.getGroupCount()
            && matcher.getStart((int) group) >= 0
        ? (int) group
        : -1;
  }

  private static String replaceMatches(
      RegexMatcher matcher, String text, String replacement, long startPosition, long ordinal) {
    StringBuilder output = new StringBuilder();
    int copiedEnd = 0;
    for (boolean found = findNth(matcher, text, startPosition, ordinal);
        found;
        found = ordinal == 0 && findNext(matcher, text)) {
      output.append(text, copiedEnd, matcher.getStart(0));
      copiedEnd = matcher.getEnd(0);
      for (int i = 0; i < replacement.length(); i++) {
        int group =
            replacement.charAt(i) == '\\' && i + 1 < replacement.length()
                ? "&123456789".indexOf(replacement.charAt(i + 1))
                : -1;
        if (group < 0) {
          output.append(replacement.charAt(i));
        } else if (group <= matcher.getGroupCount() && matcher.getStart(group) >= 0) {
          output.append(getGroup(matcher, text, group));
        }
        i += group >= 0 || replacement.startsWith("\\\\", i) ? 1 : 0;
        TextBuffer.checkValueSize(output.length());
      }
    }
    return output.append(text, copiedEnd, text.length()).toString();
  }

  /** An empty match at either end of the text, or right after another match, does not split. */
  private static List<String> splitText(RegexMatcher matcher, String text) {
    List<String> fields = new ArrayList<>();
    int fieldStart = 0;
    for (boolean found = matcher.find(0); found; found = findNext(matcher, text)) {
      if (matcher.getEnd(0) > fieldStart && matcher.getStart(0) < text.length()) {
        HeapGuard.checkCollectionSize(fields.size());
        fields.add(text.substring(fieldStart, matcher.getStart(0)));
        fieldStart = matcher.getEnd(0);
      }
    }
    fields.add(text.substring(fieldStart));
    return fields;
  }
}
