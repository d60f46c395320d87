package io.crossdock.execution.function.regex;

import com.google.re2j.Matcher;

/** Finds the matches of one regular expression in one text. Group 0 is the whole match. */
public interface RegexMatcher {
  /** Finds the first match that starts at or after {@code startIndex}. */
  boolean find(int startIndex);

  int getGroupCount();

  /** Returns -1 for a group that is not part of the match. */
  int getStart(int group);

  int getEnd(int group);

  /** The matcher of a text that is known to have no match. */
  record WithoutMatch() implements RegexMatcher {
    @Override
    public boolean find(int startIndex) {
      return false;
    }

    @Override
    public int getGroupCount() {
      return 0;
    }

    @Override
    public int getStart(int group) {
      return -1;
    }

    @Override
    public int getEnd(int group) {
      return -1;
    }
  }

  /** A matcher of RE2/J, which takes linear time. */
  record Linear(Matcher matcher) implements RegexMatcher {
    @Override
    public boolean find(int startIndex) {
      return matcher.find(startIndex);
    }

    @Override
    public int getGroupCount() {
      return matcher.groupCount();
    }

    @Override
    public int getStart(int group) {
      return matcher.start(group);
    }

    @Override
    public int getEnd(int group) {
      return matcher.end(group);
    }
  }
}
