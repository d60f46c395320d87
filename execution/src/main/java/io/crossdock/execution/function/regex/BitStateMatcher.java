package io.crossdock.execution.function.regex;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Backtracks through a {@link RegexProgram} and visits each pair of a branching state and a
 * position once, so its time is linear in the text. On short texts it is several times faster than
 * RE2/J, which advances all states in parallel.
 */
final class BitStateMatcher implements RegexMatcher {
  private static final int MAX_VISITED_BITS = 1 << 17;

  private final RegexProgram program;
  private final RegexProgram.State[] states;
  private final Function<String, RegexMatcher> generalMatchers;
  private final int[] boundaries;
  private final int[] matchBoundaries;

  /**
   * By character up to U+07FF: 1 if a match inside the text can start with it, -1 if not, and 0 if
   * unknown.
   */
  private final byte[] startCharacters = new byte[0x800];

  private final Supplier<Boolean> supportsUnicode;

  /** For each state, {@link #wordsPerState} words with a bit per position. */
  private long[] visited = new long[0];

  private int wordsPerState;
  private char[] characters = new char[0];
  private int length;

  /** Pairs of a state and a position, or of a complemented boundary index and its old value. */
  private int[] stack = new int[64];

  private int stackSize;
  private String text = "";
  private boolean isResolved;
  private boolean hasRevisited;

  /** Has the groups of the current match if several paths may lead to it. */
  private @Nullable RegexMatcher groupMatcher;

  private BitStateMatcher(RegexProgram program, Function<String, RegexMatcher> generalMatchers) {
    this.program = program;
    this.generalMatchers = generalMatchers;
    supportsUnicode = Suppliers.memoize(program::supportsUnicode);
    states = program.states.toArray(RegexProgram.State[]::new);
    boundaries = new int[2 * program.getGroupCount() + 2];
    matchBoundaries = new int[boundaries.length];
  }

  /** Each call of the result invalidates the previous matcher. */
  static Function<String, RegexMatcher> createFactory(
      RegexProgram program, Function<String, RegexMatcher> generalMatchers) {
    return new BitStateMatcher(program, generalMatchers)::startText;
  }

  private RegexMatcher startText(String newText) {
    if ((newText.length() + 1L) * states.length > MAX_VISITED_BITS) {
      return generalMatchers.apply(newText);
    }
    text = newText;
    length = newText.length();
    characters = characters.length < length ? new char[2 * length] : characters;
    newText.getChars(0, length, characters, 0);
    int union = 0;
    for (int i = 0; i < length; i++) {
      union |= characters[i];
    }
    // A position is one char, so the text must not have a surrogate pair.
    boolean isSupported =
        union <= Byte.MAX_VALUE
            || (supportsUnicode.get()
                && (union < Character.MIN_SURROGATE
                    || newText.codePointCount(0, length) == length));
    wordsPerState = length / Long.SIZE + 1;
    return isSupported ? this : generalMatchers.apply(newText);
  }

  @Override
  public boolean find(int startIndex) {
    resetSearch();
    groupMatcher = null;
    RegexProgram.State first = states[program.startState];
    int lastStart = first.kind == RegexProgram.Kind.TEXT_START ? 0 : length;
    for (int start = startIndex; start <= lastStart; start++) {
      start = program.literalPrefix.isEmpty() ? start : text.indexOf(program.literalPrefix, start);
      if (start < 0) {
        return false;
      }
      if ((start == 0 || start == length || canStartWith(characters[start]))
          && findFirstPath(start)) {
        isResolved =
            !program.requiresUniquePath && !program.prefersShortest && matchBoundaries[1] == length;
        return true;
      }
    }
    return false;
  }

  @Override
  public int getGroupCount() {
    return program.getGroupCount();
  }

  @Override
  public int getStart(int group) {
    resolveMatch();
    return groupMatcher == null ? matchBoundaries[2 * group] : groupMatcher.getStart(group);
  }

  @Override
  public int getEnd(int group) {
    resolveMatch();
    return groupMatcher == null ? matchBoundaries[2 * group + 1] : groupMatcher.getEnd(group);
  }

  /** Replaces the first match by the longest or the shortest one with the same start. */
  private void resolveMatch() {
    if (!isResolved) {
      isResolved = true;
      if (program.requiresUniquePath) {
        // The paths from earlier start positions must not count as revisits.
        resetSearch();
        startSearch(matchBoundaries[0]);
      }
      searchPaths(true);
      if (program.requiresUniquePath && hasRevisited) {
        groupMatcher = generalMatchers.apply(text);
        groupMatcher.find(matchBoundaries[0]);
      }
    }
  }

  private void resetSearch() {
    int wordCount = wordsPerState * states.length;
    visited = visited.length < wordCount ? new long[wordCount] : visited;
    Arrays.fill(visited, 0, wordCount, 0);
    Arrays.fill(boundaries, -1);
    hasRevisited = false;
  }

  private boolean findFirstPath(int start) {
    startSearch(start);
    return searchPaths(false);
  }

  private void startSearch(int start) {
    boundaries[0] = start;
    stackSize = 0;
    pushEntry(program.startState, start);
  }

  /** Returns true at the next match, unless it {@code improvesMatch} by trying all paths. */
  private boolean searchPaths(boolean improvesMatch) {
    while (stackSize > 0) {
      int position = stack[--stackSize];
      int stateIndex = stack[--stackSize];
      if (stateIndex < 0) {
        boundaries[~stateIndex] = position;
        continue;
      }
      int end = followPath(stateIndex, position);
      if (end >= 0
          && (!improvesMatch
              || (program.prefersShortest ? end < matchBoundaries[1] : end > matchBoundaries[1]))) {
        System.arraycopy(boundaries, 0, matchBoundaries, 0, boundaries.length);
        matchBoundaries[1] = end;
        if (!improvesMatch) {
          return true;
        }
      }
    }
    return false;
  }

  /** Takes the preferred transitions and pushes the others. Returns the end of a match, or -1. */
  private int followPath(int firstState, int start) {
    int position = start;
    for (int index = firstState; ; index = states[index].next) {
      RegexProgram.State state = states[index];
      RegexProgram.Kind kind = state.kind;
      if (kind == RegexProgram.Kind.CHARACTER) {
        if (!acceptsPosition(state, position++)) {
          return -1;
        }
      } else if (kind == RegexProgram.Kind.SPLIT
          && states[state.next].kind == RegexProgram.Kind.CHARACTER
          && states[state.next].next == index) {
        repeatCharacter(index, position);
        return -1;
      } else if (kind == RegexProgram.Kind.SPLIT) {
        if (!markVisited(index, position)) {
          return -1;
        }
        RegexProgram.State alternative = states[state.operand];
        if (alternative.kind != RegexProgram.Kind.CHARACTER
            || acceptsPosition(alternative, position)) {
          pushEntry(state.operand, position);
        }
      } else if (kind == RegexProgram.Kind.SAVE) {
        pushEntry(~state.operand, boundaries[state.operand]);
        boundaries[state.operand] = position;
      } else if (kind == RegexProgram.Kind.MATCH) {
        return markVisited(index, position) ? position : -1;
      } else if (position != (kind == RegexProgram.Kind.TEXT_START ? 0 : length)) {
        return -1;
      }
    }
  }

  /** Runs a greedy loop over one character class, and pushes the exits that can succeed. */
  private void repeatCharacter(int splitIndex, int start) {
    RegexProgram.State body = states[states[splitIndex].next];
    int exitIndex = states[splitIndex].operand;
    RegexProgram.State follower = states[exitIndex];
    while (follower.kind == RegexProgram.Kind.SAVE) {
      follower = states[follower.next];
    }
    int visitedPosition = findVisited(splitIndex, start);
    int limit = Math.min(visitedPosition, length);
    int end = body.acceptsAll ? limit : start;
    while (end < limit && body.acceptsCharacter(characters[end])) {
      end++;
    }
    hasRevisited |= end == visitedPosition;
    int lastExit = Math.min(end, visitedPosition - 1);
    markRange(splitIndex, start, lastExit);
    int firstExit =
        switch (follower.kind) {
          case TEXT_END -> length;
          case MATCH -> program.prefersShortest ? start : Math.max(start, lastExit);
          default -> start;
        };
    for (int position = firstExit; position <= lastExit; position++) {
      if (follower.kind != RegexProgram.Kind.CHARACTER || acceptsPosition(follower, position)) {
        pushEntry(exitIndex, position);
      }
    }
  }

  /** Returns the first visited position of a state from {@code start}, or one beyond the text. */
  private int findVisited(int stateIndex, int start) {
    long mask = -1L << start;
    for (int word = start / Long.SIZE; word < wordsPerState; word++, mask = -1) {
      long bits = visited[stateIndex * wordsPerState + word] & mask;
      if (bits != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return length + 1;
  }

  private void markRange(int stateIndex, int first, int last) {
    for (int start = first; start <= last; start = (start | Long.SIZE - 1) + 1) {
      visited[stateIndex * wordsPerState + start / Long.SIZE] |=
          -1L >>> Math.max(0, Long.SIZE - 1 - (last - start)) << start;
    }
  }

  private boolean canStartWith(char character) {
    if (character >= startCharacters.length) {
      return true;
    }
    if (startCharacters[character] == 0) {
      startCharacters[character] =
          (byte) (canContinueWith(program.startState, character, new BitSet()) ? 1 : -1);
    }
    return startCharacters[character] > 0;
  }

  private boolean canContinueWith(int stateIndex, char character, BitSet seenStates) {
    if (seenStates.get(stateIndex)) {
      return false;
    }
    seenStates.set(stateIndex);
    RegexProgram.State state = states[stateIndex];
    return switch (state.kind) {
      case CHARACTER -> state.acceptsCharacter(character);
      case SPLIT ->
          canContinueWith(state.next, character, seenStates)
              || canContinueWith(state.operand, character, seenStates);
      case SAVE -> canContinueWith(state.next, character, seenStates);
      case TEXT_START, TEXT_END -> false;
      case MATCH -> true;
    };
  }

  private boolean acceptsPosition(RegexProgram.State state, int position) {
    return position < length && state.acceptsCharacter(characters[position]);
  }

  /** Returns false if the pair was visited before. */
  private boolean markVisited(int stateIndex, int position) {
    int bit = stateIndex * wordsPerState * Long.SIZE + position;
    if ((visited[bit >> 6] & (1L << bit)) != 0) {
      hasRevisited = true;
      return false;
    }
    visited[bit >> 6] |= 1L << bit;
    return true;
  }

  private void pushEntry(int stateIndex, int position) {
    if (stackSize == stack.length) {
      stack = Arrays.copyOf(stack, 2 * stackSize);
    }
    stack[stackSize++] = stateIndex;
    stack[stackSize++] = position;
  }
}
