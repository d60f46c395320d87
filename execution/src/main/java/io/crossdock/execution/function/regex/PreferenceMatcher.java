package io.crossdock.execution.function.regex;

import io.crossdock.execution.function.regex.RegexNode.Preference;
import io.crossdock.vector.QueryException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Selects the match and the groups that PostgreSQL does. There the first quantifier decides whether
 * the whole match is the longest or the shortest, and then each part, from left to right, takes its
 * preferred share. Another matcher finds the start of the match and an upper bound of its end.
 */
final class PreferenceMatcher implements RegexMatcher {
  private final RegexMatcher searcher;
  private final boolean hasExactEnd;
  private final RegexNode root;
  private final BacktrackingMatcher.MeteredText input;
  private final Map<Pattern, Matcher> atomMatchers = new HashMap<>();
  private final int[] starts;
  private final int[] ends;
  private boolean isResolved;

  /**
   * {@code hasExactEnd} is false if {@code root} prefers a shorter match than {@code searcher}
   * finds.
   */
  PreferenceMatcher(RegexMatcher searcher, boolean hasExactEnd, RegexNode root, String text) {
    this.hasExactEnd = hasExactEnd;
    this.searcher = searcher;
    this.root = root;
    input = new BacktrackingMatcher.MeteredText(text);
    starts = new int[searcher.getGroupCount() + 1];
    ends = new int[starts.length];
  }

  @Override
  public boolean find(int startIndex) {
    isResolved = false;
    return searcher.find(startIndex);
  }

  @Override
  public int getGroupCount() {
    return searcher.getGroupCount();
  }

  @Override
  public int getStart(int group) {
    resolveMatch();
    return starts[group];
  }

  @Override
  public int getEnd(int group) {
    resolveMatch();
    return ends[group];
  }

  private void resolveMatch() {
    if (isResolved) {
      return;
    }
    isResolved = true;
    Arrays.fill(starts, -1);
    Arrays.fill(ends, -1);
    starts[0] = searcher.getStart(0);
    ends[0] = searcher.getEnd(0);
    if (!hasExactEnd) {
      ends[0] = findPositions(root, Set.of(starts[0]), true).first();
    }
    if (getGroupCount() > 0 && !assignGroups(root, starts[0], ends[0])) {
      throw QueryException.createUnsupported(
          "a back reference that requires another division of a nested or repeated group");
    }
  }

  /**
   * Requires that {@link #matchesRange} is true. Returns false if a back reference differs from its
   * group.
   */
  private boolean assignGroups(RegexNode node, int start, int end) {
    return switch (node) {
      case RegexNode.Atom _ -> true;
      case RegexNode.BackReference reference -> matchesCopies(reference, 1, 1, start, end);
      case RegexNode.Group(RegexNode body, int number) -> {
        starts[number] = start;
        ends[number] = end;
        yield assignGroups(body, start, end);
      }
      case RegexNode.Alternation(List<RegexNode> branches) ->
          branches.stream()
              .anyMatch(branch ->
                  matchesRange(branch, start, end)
                      && tryAssignment(() -> assignGroups(branch, start, end)));
      case RegexNode.Sequence(List<RegexNode> items) -> {
        List<Set<Integer>> allowedEnds = new ArrayList<>(List.of(Set.of(end)));
        for (int i = items.size() - 1; i > 0; i--) {
          allowedEnds.add(findPositions(items.get(i), allowedEnds.getLast(), false));
        }
        yield assignSequence(items, allowedEnds.reversed(), 0, start);
      }
      case RegexNode.Repetition(RegexNode.BackReference reference, int minCount, int maxCount, _) ->
          matchesCopies(reference, minCount, maxCount, start, end);
      case RegexNode.Repetition repetition -> assignLastIteration(repetition, start, end);
    };
  }

  /** Tries the ends of each item from {@code firstIndex}, in the order of its preference. */
  private boolean assignSequence(
      List<RegexNode> items, List<Set<Integer>> allowedEnds, int firstIndex, int start) {
    int position = start;
    for (int i = firstIndex; i < items.size(); i++) {
      RegexNode item = items.get(i);
      NavigableSet<Integer> itemEnds = listEnds(item, position, allowedEnds.get(i));
      if (itemEnds.size() != 1) {
        int itemStart = position;
        int nextIndex = i + 1;
        for (int end : itemEnds) {
          if (tryAssignment(
              () ->
                  assignGroups(item, itemStart, end)
                      && assignSequence(items, allowedEnds, nextIndex, end))) {
            return true;
          }
        }
        return false;
      } else if (!assignGroups(item, position, itemEnds.first())) {
        return false;
      }
      position = itemEnds.first();
    }
    return true;
  }

  /** Restores the groups if {@code assignment} returns false. */
  private boolean tryAssignment(BooleanSupplier assignment) {
    input.countStep();
    int[] previousStarts = starts.clone();
    int[] previousEnds = ends.clone();
    if (assignment.getAsBoolean()) {
      return true;
    }
    System.arraycopy(previousStarts, 0, starts, 0, starts.length);
    System.arraycopy(previousEnds, 0, ends, 0, ends.length);
    return false;
  }

  private boolean matchesCopies(
      RegexNode.BackReference reference, int minCount, int maxCount, int start, int end) {
    int number = reference.number();
    if (number >= starts.length || starts[number] < 0) {
      return start == end && minCount == 0;
    }
    int length = ends[number] - starts[number];
    if (length == 0) {
      return start == end;
    }
    int count = (end - start) / length;
    return (end - start) % length == 0
        && count >= minCount
        && count <= maxCount
        && IntStream.range(0, count)
            .allMatch(i ->
                input.text.regionMatches(
                    reference.ignoresCase(),
                    start + i * length,
                    input.text,
                    starts[number],
                    length));
  }

  private boolean assignLastIteration(RegexNode.Repetition repetition, int start, int end) {
    RegexNode body = repetition.body();
    if (repetition.minCount() > 0) {
      return assignGroups(
          body,
          selectEnd(repetition.removeIteration(), start, findPositions(body, Set.of(end), false)),
          end);
    } else if (start < end) {
      return assignGroups(body, findLastIterationStart(repetition, start, end), end);
    } else if (repetition.maxCount() > 0
        && body.getPreference() != Preference.SHORTEST
        && matchesRange(body, start, end)) {
      tryAssignment(() -> assignGroups(body, start, end));
    }
    return true;
  }

  /** Divides a range into iterations that are not empty, each of its preferred length. */
  private int findLastIterationStart(RegexNode.Repetition repetition, int start, int end) {
    RegexNode.Repetition rest = repetition;
    Set<Integer> allowedEnds = new TreeSet<>();
    for (int position = start; ; ) {
      rest = rest.removeIteration();
      if (position == start || rest.maxCount() != RegexNode.Repetition.UNBOUNDED) {
        allowedEnds = findPositions(rest, Set.of(end), false);
      }
      allowedEnds.remove(position);
      int next = selectEnd(rest.body(), position, allowedEnds);
      if (next == end) {
        return position;
      }
      position = next;
    }
  }

  private boolean matchesRange(RegexNode node, int start, int end) {
    return findPositions(node, Set.of(start), true).contains(end);
  }

  private int selectEnd(RegexNode node, int start, Set<Integer> allowedEnds) {
    return listEnds(node, start, allowedEnds).first();
  }

  /**
   * Returns the allowed ends of {@code node}, the preferred one first. Requires that there is one.
   */
  private NavigableSet<Integer> listEnds(RegexNode node, int start, Set<Integer> allowedEnds) {
    if (allowedEnds.size() == 1) {
      return new TreeSet<>(allowedEnds);
    }
    NavigableSet<Integer> candidates = findPositions(node, Set.of(start), true);
    candidates.retainAll(allowedEnds);
    return node.getPreference() == Preference.SHORTEST ? candidates : candidates.descendingSet();
  }

  /**
   * Returns the ends of the matches that start at {@code origins}, or backward the starts of those
   * that end there.
   */
  private NavigableSet<Integer> findPositions(
      RegexNode node, Set<Integer> origins, boolean isForward) {
    input.countStep();
    NavigableSet<Integer> positions = new TreeSet<>();
    switch (node) {
      case RegexNode.Atom(Pattern pattern) ->
          addAtomPositions(pattern, origins, isForward, positions);
      // Any text can match here, because the groups are not assigned yet.
      case RegexNode.BackReference _ -> {
        if (!origins.isEmpty()) {
          int last = isForward ? ends[0] : Collections.max(origins);
          for (int i = isForward ? Collections.min(origins) : starts[0]; i <= last; i++) {
            input.countStep();
            positions.add(i);
          }
        }
      }
      case RegexNode.Group group -> positions = findPositions(group.body(), origins, isForward);
      case RegexNode.Alternation(List<RegexNode> branches) -> {
        for (RegexNode branch : branches) {
          positions.addAll(findPositions(branch, origins, isForward));
        }
      }
      case RegexNode.Sequence(List<RegexNode> items) -> {
        positions.addAll(origins);
        for (int i = 0; i < items.size() && !positions.isEmpty(); i++) {
          positions =
              findPositions(items.get(isForward ? i : items.size() - 1 - i), positions, isForward);
        }
      }
      case RegexNode.Repetition(RegexNode body, int minCount, int maxCount, _) -> {
        Set<Integer> frontier = new TreeSet<>(origins);
        for (int count = 0; !frontier.isEmpty(); count++) {
          if (count >= minCount) {
            frontier.removeIf(positions::contains);
            positions.addAll(frontier);
          }
          frontier = count == maxCount ? Set.of() : findPositions(body, frontier, isForward);
        }
      }
    }
    return positions;
  }

  private void addAtomPositions(
      Pattern pattern, Set<Integer> origins, boolean isForward, Set<Integer> positions) {
    Matcher matcher =
        atomMatchers.computeIfAbsent(
            pattern,
            _ -> pattern.matcher(input).useTransparentBounds(true).useAnchoringBounds(false));
    for (int origin : origins) {
      if (matcher.region(origin, isForward ? ends[0] : origin).lookingAt()) {
        positions.add(matcher.end());
      } else if (!isForward
          && origin > starts[0]
          && matcher.region(input.text.offsetByCodePoints(origin, -1), origin).matches()) {
        positions.add(matcher.start());
      }
    }
  }
}
