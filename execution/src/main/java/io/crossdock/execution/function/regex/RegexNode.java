package io.crossdock.execution.function.regex;

import java.util.List;
import java.util.regex.Pattern;

/** The syntax tree of a regular expression, with PostgreSQL's rules for greediness. */
sealed interface RegexNode {
  /** Which of its possible matches a node selects. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /** One character, or a constraint that consumes none. */
  record Atom(Pattern pattern) implements RegexNode {}

  /** The text that the group {@code number} has matched. */
  record BackReference(int number, boolean ignoresCase) implements RegexNode {}

  /** Consecutive items. */
  record Sequence(List<RegexNode> items) implements RegexNode {}

  /** At least two branches. */
  record Alternation(List<RegexNode> branches) implements RegexNode {}

  /** A capturing group. */
  record Group(RegexNode body, int number) implements RegexNode {}

  /** A quantified node. The {@code preference} of an exact count is NONE. */
  record Repetition(RegexNode body, int minCount, int maxCount, Preference preference)
      implements RegexNode {
    static final int UNBOUNDED = Integer.MAX_VALUE;

    /** Returns what remains after one iteration. */
    Repetition removeIteration() {
      return new Repetition(
          body,
          Math.max(0, minCount - 1),
          maxCount == UNBOUNDED ? maxCount : maxCount - 1,
          preference);
    }
  }

  default Preference getPreference() {
    return switch (this) {
      case Atom _, BackReference _ -> Preference.NONE;
      case Alternation _ -> Preference.LONGEST;
      case Group group -> group.body().getPreference();
      case Repetition repetition ->
          repetition.preference() == Preference.NONE
              ? repetition.body().getPreference()
              : repetition.preference();
      case Sequence sequence ->
          sequence.items().stream()
              .map(RegexNode::getPreference)
              .filter(preference -> preference != Preference.NONE)
              .findFirst()
              .orElse(Preference.NONE);
    };
  }
}
