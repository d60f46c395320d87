package io.crossdock.execution.function.regex;

import io.crossdock.execution.function.regex.RegexNode.Preference;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Matches lookaround and back references with the JDK's engine. Backtracking can take exponential
 * time, so the steps for one text are limited.
 */
final class BacktrackingMatcher implements RegexMatcher {
  /**
   * Always matches, and asks for the length of the text. Before each group, it makes alternatives
   * that read no character count as steps too.
   */
  static final String STEP_COUNTER = "(?=)";

  private static final long BASE_STEP_LIMIT = 2_000_000;
  private static final long STEP_LIMIT_PER_CHARACTER = 200;
  private static final int STEPS_PER_CANCELLATION_CHECK = 1 << 12;

  /** Counts the engine's accesses, and records the end of those that it has read. */
  static final class MeteredText implements CharSequence {
    final String text;
    long remainingSteps;
    int readEnd;

    MeteredText(String text) {
      this.text = text;
      remainingSteps = BASE_STEP_LIMIT + STEP_LIMIT_PER_CHARACTER * text.length();
    }

    @Override
    public int length() {
      countStep();
      return text.length();
    }

    @Override
    public char charAt(int index) {
      countStep();
      readEnd = Math.max(readEnd, index + 1);
      return text.charAt(index);
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }

    void countStep() {
      if (--remainingSteps < 0) {
        throw createLimitError();
      } else if (remainingSteps % STEPS_PER_CANCELLATION_CHECK == 0) {
        CancellationCheck.throwIfCancelled();
      }
    }
  }

  private final MeteredText input;
  private final Matcher matcher;
  private final @Nullable Pattern exhaustivePattern;
  private final Preference preference;
  private boolean isResolved;

  private BacktrackingMatcher(
      Pattern pattern, @Nullable Pattern exhaustivePattern, Preference preference, String text) {
    this.preference = preference;
    input = new MeteredText(text);
    matcher = createMatcher(pattern);
    this.exhaustivePattern = exhaustivePattern;
  }

  /** A {@code preference} of NONE selects the engine's first match. */
  static Function<String, RegexMatcher> compilePattern(
      String regex, int flags, Preference preference) {
    Pattern pattern = Pattern.compile(regex, flags);
    Pattern exhaustivePattern =
        preference == Preference.LONGEST ? Pattern.compile("(?:" + regex + ")(?!)", flags) : null;
    return text -> new BacktrackingMatcher(pattern, exhaustivePattern, preference, text);
  }

  @Override
  public boolean find(int startIndex) {
    isResolved = false;
    return runEngine(() -> matcher.find(startIndex));
  }

  @Override
  public int getGroupCount() {
    return matcher.groupCount();
  }

  @Override
  public int getStart(int group) {
    resolveMatch();
    return matcher.start(group);
  }

  @Override
  public int getEnd(int group) {
    resolveMatch();
    return matcher.end(group);
  }

  private void resolveMatch() {
    if (isResolved) {
      return;
    }
    isResolved = true;
    if (preference == Preference.SHORTEST) {
      shortenMatch();
    } else if (exhaustivePattern != null) {
      extendMatch(createMatcher(exhaustivePattern));
    }
  }

  /** Searches before the end of the current match until no shorter match has the same start. */
  private void shortenMatch() {
    int start = matcher.start();
    int end = matcher.end();
    while (end > start
        && runEngine(matcher.region(start, input.text.offsetByCodePoints(end, -1))::lookingAt)) {
      end = matcher.end();
    }
    runEngine(matcher.region(start, end)::matches);
  }

  /**
   * The engine returns its first match, and PostgreSQL the longest. No match is longer than what a
   * pattern that fails at its end reads, so the ends are tried downward from there.
   */
  private void extendMatch(Matcher exhaustiveMatcher) {
    int start = matcher.start();
    input.readEnd = matcher.end();
    runEngine(exhaustiveMatcher.region(start, input.length())::lookingAt);
    int end = input.readEnd;
    while (!runEngine(matcher.region(start, end)::matches)) {
      end--;
    }
  }

  private Matcher createMatcher(Pattern pattern) {
    return pattern.matcher(input).useTransparentBounds(true).useAnchoringBounds(false);
  }

  private static boolean runEngine(BooleanSupplier search) {
    try {
      return search.getAsBoolean();
    } catch (StackOverflowError _) {
      // The engine recurses for each repetition of a group.
      throw createLimitError();
    }
  }

  private static QueryException createLimitError() {
    return new QueryException(
        SqlState.STATEMENT_TOO_COMPLEX,
        "a regular expression needs too much backtracking for this text");
  }
}
