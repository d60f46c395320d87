package io.crossdock.execution.function.regex;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A regular expression: its fastest matchers, those for any text, and a faster test for a match if
 * it has one.
 */
record CompiledRegex(
    Function<String, RegexMatcher> matchers,
    Function<String, RegexMatcher> generalMatchers,
    @Nullable LazyDfa dfa) {
  LazyDfa.Outcome searchText(byte[] data, int start, int end) {
    return dfa == null ? LazyDfa.Outcome.UNKNOWN : dfa.searchText(data, start, end);
  }
}
