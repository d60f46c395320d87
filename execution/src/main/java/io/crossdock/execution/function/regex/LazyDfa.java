package io.crossdock.execution.function.regex;

import com.google.common.primitives.Ints;
import io.crossdock.execution.function.string.ByteSearch;
import io.crossdock.vector.CancellationCheck;
import io.crossdock.vector.text.Utf8;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Tests whether a {@link RegexProgram} matches a part of a UTF-8 text, with one table lookup per
 * byte. A state of the deterministic automaton is created when a text first reaches it. Not
 * thread-safe.
 */
final class LazyDfa {
  /** The result of a search. It is unknown if the automaton has reached its size limit. */
  enum Outcome {
    MATCH,
    NO_MATCH,
    UNKNOWN
  }

  private static final int ALPHABET_SIZE = 256;
  private static final int MAX_STATE_COUNT = 1024;
  private static final int MAX_WIDE_TRANSITION_COUNT = 1 << 14;
  private static final int MAX_ROWS_INSIDE_CHARACTERS = 1024;

  // A transition is the offset of a state's row in the table, or one of these.
  private static final int UNCOMPUTED = -1;
  private static final int MATCHED = -2;
  private static final int FAILED = -3;
  private static final int DECLINED = -4;

  private final RegexProgram program;

  /**
   * For each row of the table, the CHARACTER and TEXT_END states of the program that are active. A
   * row inside a multibyte character has those of the state before the character.
   */
  private final List<BitSet> stateSets = new ArrayList<>();

  private final Map<BitSet, Integer> offsetsByStateSet = new HashMap<>();
  private final BitSet matchesAtEnd = new BitSet();

  private final BitSet rowsInsideCharacter = new BitSet();

  /** The transitions beyond ASCII for which the table has no room, by row offset and code point. */
  private final Map<Long, Integer> wideTransitions = new HashMap<>();

  private final int startOffset;
  private int[] transitions = new int[0];

  LazyDfa(RegexProgram program) {
    this.program = program;
    BitSet states = new BitSet();
    addClosure(program.startState, true, false, states);
    startOffset = internStates(states);
  }

  Outcome searchText(byte[] data, int start, int end) {
    for (byte[] literal : program.requiredLiterals) {
      if (ByteSearch.findBytes(data, start, end, literal, 0, literal.length) < 0) {
        return Outcome.NO_MATCH;
      }
    }
    // Only in an empty text can the start follow the end.
    int offset = start == end ? DECLINED : startOffset;
    int position = start;
    while (offset >= 0 && position < end) {
      int[] table = transitions;
      for (; position < end; position++) {
        int next = table[offset + (data[position] & 0xFF)];
        if (next < 0) {
          break;
        }
        offset = next;
      }
      if (position < end) {
        int next = table[offset + (data[position] & 0xFF)];
        if (next != UNCOMPUTED) {
          offset = next;
          break;
        }
        if (rowsInsideCharacter.get(offset / ALPHABET_SIZE)) {
          offset =
              Objects.requireNonNull(offsetsByStateSet.get(stateSets.get(offset / ALPHABET_SIZE)));
          do {
            position--;
          } while (Utf8.isContinuation(data[position]));
        }
        int characterEnd =
            data[position] >= 0 ? position + 1 : Utf8.skipSequence(data, position, end);
        offset = characterEnd < 0 ? DECLINED : addTransition(offset, data, position, characterEnd);
        position = characterEnd;
      }
    }
    return offset == MATCHED || (offset >= 0 && matchesAtEnd.get(offset / ALPHABET_SIZE))
        ? Outcome.MATCH
        : offset == DECLINED || (offset >= 0 && rowsInsideCharacter.get(offset / ALPHABET_SIZE))
            ? Outcome.UNKNOWN
            : Outcome.NO_MATCH;
  }

  /** Returns the transition on the character from {@code start} to {@code end}, and caches it. */
  private int addTransition(int offset, byte[] data, int start, int end) {
    int codePoint = Utf8.readCodePoint(data, start, end);
    int rowOffset = offset;
    for (int i = start; i < end - 1 && rowOffset >= 0; i++) {
      int index = rowOffset + (data[i] & 0xFF);
      if (transitions[index] == UNCOMPUTED
          && stateSets.size() - offsetsByStateSet.size() < MAX_ROWS_INSIDE_CHARACTERS) {
        rowsInsideCharacter.set(stateSets.size());
        int addedOffset = addRow(stateSets.get(offset / ALPHABET_SIZE));
        transitions[index] = addedOffset;
      }
      rowOffset = transitions[index];
    }
    if (rowOffset >= 0) {
      int next = computeTransition(offset, codePoint);
      transitions[rowOffset + (data[end - 1] & 0xFF)] = next;
      return next;
    }
    if (wideTransitions.size() == MAX_WIDE_TRANSITION_COUNT) {
      wideTransitions.clear();
    }
    return wideTransitions.computeIfAbsent(
        ((long) offset << Integer.SIZE) | codePoint,
        key -> computeTransition(offset, key.intValue()));
  }

  private int computeTransition(int offset, int codePoint) {
    CancellationCheck.throwIfCancelled();
    BitSet active = stateSets.get(offset / ALPHABET_SIZE);
    BitSet states = new BitSet();
    // A match can start at any position.
    addClosure(program.startState, false, false, states);
    for (int index = active.nextSetBit(0); index >= 0; index = active.nextSetBit(index + 1)) {
      RegexProgram.State state = program.states.get(index);
      if (state.kind == RegexProgram.Kind.CHARACTER) {
        if (codePoint > Byte.MAX_VALUE && !state.supportsUnicode()) {
          return DECLINED;
        }
        if (state.acceptsCodePoint(codePoint)) {
          addClosure(state.next, false, false, states);
        }
      }
    }
    return internStates(states);
  }

  /** Adds {@code index} and the states that it reaches without consuming a character. */
  private void addClosure(int index, boolean isAtStart, boolean isAtEnd, BitSet states) {
    if (states.get(index)) {
      return;
    }
    states.set(index);
    RegexProgram.State state = program.states.get(index);
    boolean continues =
        switch (state.kind) {
          case CHARACTER, MATCH -> false;
          case SPLIT, SAVE -> true;
          case TEXT_START -> isAtStart;
          case TEXT_END -> isAtEnd;
        };
    if (continues) {
      addClosure(state.next, isAtStart, isAtEnd, states);
    }
    if (state.kind == RegexProgram.Kind.SPLIT) {
      addClosure(state.operand, isAtStart, isAtEnd, states);
    }
  }

  private int internStates(BitSet closure) {
    if (closure.get(RegexProgram.MATCH_STATE)) {
      return MATCHED;
    }
    BitSet active = new BitSet();
    BitSet closureAtEnd = new BitSet();
    for (int index = closure.nextSetBit(0); index >= 0; index = closure.nextSetBit(index + 1)) {
      RegexProgram.Kind kind = program.states.get(index).kind;
      active.set(index, kind == RegexProgram.Kind.CHARACTER || kind == RegexProgram.Kind.TEXT_END);
      addClosure(index, false, true, closureAtEnd);
    }
    Integer known = offsetsByStateSet.get(active);
    if (known != null) {
      return known;
    } else if (active.isEmpty() || offsetsByStateSet.size() == MAX_STATE_COUNT) {
      return active.isEmpty() ? FAILED : DECLINED;
    }
    matchesAtEnd.set(stateSets.size(), closureAtEnd.get(RegexProgram.MATCH_STATE));
    int offset = addRow(active);
    offsetsByStateSet.put(active, offset);
    return offset;
  }

  private int addRow(BitSet active) {
    int offset = stateSets.size() * ALPHABET_SIZE;
    stateSets.add(active);
    transitions = Ints.ensureCapacity(transitions, offset + ALPHABET_SIZE, offset);
    Arrays.fill(transitions, offset, offset + ALPHABET_SIZE, UNCOMPUTED);
    return offset;
  }
}
