package io.crossdock.execution.function.regex;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import io.crossdock.execution.function.regex.RegexNode.Preference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The automaton that {@link BitStateMatcher} and {@link LazyDfa} run. Not thread-safe. */
final class RegexProgram {
  static final int MATCH_STATE = 0;
  private static final int MAX_LITERAL_COUNT = 3;
  private static final int MAX_STATE_COUNT = 1_000;

  /** The first page of characters is ASCII. */
  private static final int PAGE_SIZE = 128;

  enum Kind {
    CHARACTER,
    SPLIT,
    SAVE,
    TEXT_START,
    TEXT_END,
    MATCH
  }

  /** One state and its transitions. */
  static final class State {
    final Kind kind;
    int next;

    /** The less preferred successor of a SPLIT, or the index of the group boundary of a SAVE. */
    int operand;

    private final @Nullable Pattern characterClass;

    /** By character: 1 if the class contains it, -1 if not, and 0 before its first test. */
    private final byte[] membership;

    /** Like {@link #membership} for all other characters, in pages that are allocated on use. */
    private byte @Nullable [][] membershipPages;

    /** True if the class contains every character. */
    final boolean acceptsAll;

    /** The JDK and RE2/J fold the case of a few characters beyond ASCII differently. */
    private final boolean isAsciiClass;

    /** The class for RE2/J, whose Unicode tables decide for other texts too; empty if invalid. */
    private final Supplier<Optional<com.google.re2j.Pattern>> unicodeClass =
        Suppliers.memoize(this::compileUnicodeClass);

    State(Kind kind, int next, int operand, @Nullable Pattern characterClass) {
      this.kind = kind;
      this.next = next;
      this.operand = operand;
      this.characterClass = characterClass;
      membership = new byte[characterClass == null ? 0 : PAGE_SIZE];
      acceptsAll =
          characterClass != null
              && characterClass.pattern().equals(".")
              && (characterClass.flags() & Pattern.DOTALL) != 0;
      isAsciiClass =
          characterClass == null || CharMatcher.ascii().matchesAllOf(characterClass.pattern());
    }

    private Optional<com.google.re2j.Pattern> compileUnicodeClass() {
      Pattern pattern = Objects.requireNonNull(characterClass);
      String options =
          ((pattern.flags() & Pattern.CASE_INSENSITIVE) == 0 ? "" : "(?i)")
              + ((pattern.flags() & Pattern.DOTALL) == 0 ? "" : "(?s)");
      try {
        return Optional.of(com.google.re2j.Pattern.compile(options + pattern.pattern()));
      } catch (com.google.re2j.PatternSyntaxException _) {
        return Optional.empty();
      }
    }

    boolean supportsUnicode() {
      return characterClass == null || unicodeClass.get().isPresent();
    }

    /** A code point beyond ASCII requires {@link #supportsUnicode}. */
    boolean acceptsCodePoint(int codePoint) {
      return Character.isBmpCodePoint(codePoint)
          ? acceptsCharacter((char) codePoint)
          : testCodePoint(codePoint);
    }

    private boolean testCodePoint(int codePoint) {
      String text = Character.toString(codePoint);
      return (isAsciiClass && codePoint < membership.length)
          ? Objects.requireNonNull(characterClass).matcher(text).matches()
          : unicodeClass.get().orElseThrow().matches(text);
    }

    boolean acceptsCharacter(char character) {
      byte[] page = character < PAGE_SIZE ? membership : getPage(character / PAGE_SIZE);
      int index = character % PAGE_SIZE;
      if (page[index] == 0) {
        page[index] = (byte) (testCodePoint(character) ? 1 : -1);
      }
      return page[index] > 0;
    }

    private byte[] getPage(int pageIndex) {
      if (membershipPages == null) {
        membershipPages = new byte[(Character.MAX_VALUE + 1) / PAGE_SIZE][];
      }
      if (membershipPages[pageIndex] == null) {
        membershipPages[pageIndex] = new byte[PAGE_SIZE];
      }
      return membershipPages[pageIndex];
    }
  }

  final List<State> states = new ArrayList<>();
  final int startState;
  final boolean prefersShortest;

  /** Every match starts with this text. */
  final String literalPrefix;

  /** Every match contains each of these. */
  final byte[][] requiredLiterals;

  /**
   * True if the first path to the end of a match may not have the groups that PostgreSQL selects.
   */
  final boolean requiresUniquePath;

  private int groupCount;
  private boolean isSupported = true;

  private RegexProgram(RegexNode root, boolean needsPreferences) {
    startState = compileNode(root, addState(Kind.MATCH, 0, 0, null), false);
    literalPrefix = findLiteralPrefix(states.get(startState));
    List<StringBuilder> literals = new ArrayList<>(List.of(new StringBuilder()));
    collectLiterals(root, literals);
    requiredLiterals =
        literals.stream()
            .filter(literal -> literal.length() > 1)
            .sorted(Comparator.comparingInt(literal -> -literal.length()))
            .limit(MAX_LITERAL_COUNT)
            .map(literal -> literal.toString().getBytes(StandardCharsets.UTF_8))
            .toArray(byte[][]::new);
    prefersShortest = root.getPreference() == Preference.SHORTEST;
    requiresUniquePath =
        needsPreferences
            && groupCount > 0
            && !(root instanceof RegexNode.Sequence(List<RegexNode> items)
                && items.stream().allMatch(RegexProgram::triesLengthsInOrder));
  }

  /** Returns null for a large pattern, a repeated capturing group, or a line or word boundary. */
  static @Nullable RegexProgram compileTree(RegexNode root, boolean needsPreferences) {
    RegexProgram program = new RegexProgram(root, needsPreferences);
    return program.isSupported ? program : null;
  }

  private String findLiteralPrefix(State state) {
    Pattern pattern = state.characterClass;
    return pattern != null && isLiteral(pattern)
        ? pattern.pattern() + findLiteralPrefix(states.get(state.next))
        : "";
  }

  private static boolean isLiteral(Pattern atom) {
    return (atom.flags() & Pattern.CASE_INSENSITIVE) == 0
        && atom.pattern().length() == 1
        && !".^".contains(atom.pattern());
  }

  /** Extends the last of {@code literals}, and starts a new one after each variable part. */
  private static void collectLiterals(RegexNode node, List<StringBuilder> literals) {
    switch (node) {
      case RegexNode.Atom(Pattern atom) when isLiteral(atom) ->
          literals.getLast().append(atom.pattern());
      case RegexNode.Sequence(List<RegexNode> items) ->
          items.forEach(item -> collectLiterals(item, literals));
      case RegexNode.Group group -> collectLiterals(group.body(), literals);
      default -> literals.add(new StringBuilder());
    }
  }

  /** Returns true if every class can test characters beyond ASCII. */
  boolean supportsUnicode() {
    return states.stream().allMatch(State::supportsUnicode);
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns the first state of {@code node}, which continues at {@code next}. */
  private int compileNode(RegexNode node, int next, boolean isRepeated) {
    if (!isSupported) {
      return next;
    }
    return switch (node) {
      case RegexNode.BackReference _ ->
          throw new IllegalStateException("a program cannot match " + node);
      case RegexNode.Atom(Pattern pattern) ->
          switch (pattern.pattern()) {
            case BacktrackingMatcher.STEP_COUNTER -> next;
            case "^" -> addState(Kind.TEXT_START, next, 0, null);
            case "\\z" -> addState(Kind.TEXT_END, next, 0, null);
            default -> {
              isSupported &= !pattern.pattern().startsWith("(");
              yield addState(Kind.CHARACTER, next, 0, pattern);
            }
          };
      case RegexNode.Sequence(List<RegexNode> items) -> {
        int first = next;
        for (RegexNode item : items.reversed()) {
          first = compileNode(item, first, isRepeated);
        }
        yield first;
      }
      case RegexNode.Alternation(List<RegexNode> branches) -> {
        int first = compileNode(branches.getFirst(), next, isRepeated);
        for (RegexNode branch : branches.subList(1, branches.size())) {
          first = addState(Kind.SPLIT, first, compileNode(branch, next, isRepeated), null);
        }
        yield first;
      }
      case RegexNode.Group(RegexNode body, int number) -> {
        isSupported &= !isRepeated;
        groupCount = Math.max(groupCount, number);
        int end = addState(Kind.SAVE, next, 2 * number + 1, null);
        yield addState(Kind.SAVE, compileNode(body, end, isRepeated), 2 * number, null);
      }
      case RegexNode.Repetition repetition ->
          compileRepetition(repetition, next, isRepeated || repetition.maxCount() > 1);
    };
  }

  private int compileRepetition(RegexNode.Repetition node, int next, boolean isRepeated) {
    isSupported &= node.maxCount() > 0;
    boolean isUnbounded = node.maxCount() == RegexNode.Repetition.UNBOUNDED;
    int first = next;
    for (int i = isUnbounded ? 1 : node.maxCount() - node.minCount(); i > 0; i--) {
      int split = addState(Kind.SPLIT, next, next, null);
      int body = compileNode(node.body(), isUnbounded ? split : first, isRepeated);
      if (node.preference() == Preference.SHORTEST) {
        states.get(split).operand = body;
      } else {
        states.get(split).next = body;
      }
      first = split;
    }
    for (int i = 0; i < node.minCount(); i++) {
      first = compileNode(node.body(), first, isRepeated);
    }
    return first;
  }

  private int addState(Kind kind, int next, int operand, @Nullable Pattern characterClass) {
    states.add(new State(kind, next, operand, characterClass));
    isSupported &= states.size() <= MAX_STATE_COUNT;
    isSupported &= states.getLast().isAsciiClass || states.getLast().supportsUnicode();
    return states.size() - 1;
  }

  /** Returns true if backtracking finds the matches of {@code node} by their preferred length. */
  private static boolean triesLengthsInOrder(RegexNode node) {
    return countChoices(node) <= 1;
  }

  /** Counts the quantifiers, and each alternation twice. */
  private static int countChoices(RegexNode node) {
    return switch (node) {
      case RegexNode.Atom _, RegexNode.BackReference _ -> 0;
      case RegexNode.Alternation _ -> 2;
      case RegexNode.Group group -> countChoices(group.body());
      case RegexNode.Repetition repetition -> 1 + countChoices(repetition.body());
      case RegexNode.Sequence sequence ->
          sequence.items().stream().mapToInt(RegexProgram::countChoices).sum();
    };
  }
}
