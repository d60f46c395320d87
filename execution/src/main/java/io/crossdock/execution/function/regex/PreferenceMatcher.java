package io.crossdock.execution.function.regex;

import io.crossdock.execution.function.regex.RegexNode.Preference;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Selects the match and the groups that PostgreSQL does. There the first quantifier decides whether
 * the whole match is the longest or the shortest, and then each part, from left to right, takes its
 * preferred share. Another matcher finds the start of the match and an upper bound of its end.
 */
final class PreferenceMatcher implements RegexMatcher {
  private final RegexMatcher searcher;
  private final RegexNode root;
  private final BacktrackingMatcher.MeteredText input;
  private final Map<Pattern, Matcher> atomMatchers = new HashMap<>();
  private final int[] starts;
  private final int[] ends;
  private boolean isResolved;

  /** {@code searcher} finds the longest match, unless {@code root} prefers the shortest. */
  PreferenceMatcher(RegexMatcher searcher, RegexNode root, String text) {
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
    if (root.getPreference() == Preference.SHORTEST) {
      ends[0] = findPositions(root, Set.of(starts[0]), true).first();
    }
    if (getGroupCount() > 0) {
      assignGroups(root, starts[0], ends[0]);
    }
  }

  /** Requires that {@code node} matches exactly the text from {@code start} to {@code end}. */
  private void assignGroups(RegexNode node, int start, int end) {
    switch (node) {
      case RegexNode.Atom _ -> {}
      case RegexNode.Group(RegexNode body, int number) -> {
        starts[number] = start;
        ends[number] = end;
        assignGroups(body, start, end);
      }
      case RegexNode.Alternation(List<RegexNode> branches) ->
          branches.stream()
              .filter(branch -> matchesRange(branch, start, end))
              .findFirst()
              .ifPresent(branch -> assignGroups(branch, start, end));
      case RegexNode.Sequence(List<RegexNode> items) -> assignSequence(items, start, end);
      case RegexNode.Repetition repetition -> assignLastIteration(repetition, start, end);
    }
  }

  private void assignSequence(List<RegexNode> items, int start, int end) {
    Deque<Set<Integer>> allowedEnds = new ArrayDeque<>(List.of(Set.of(end)));
    for (int i = items.size() - 1; i > 0; i--) {
      allowedEnds.push(findPositions(items.get(i), allowedEnds.getFirst(), false));
    }
    int position = start;
    for (RegexNode item : items) {
      int itemEnd = selectEnd(item, position, allowedEnds.pop());
      assignGroups(item, position, itemEnd);
      position = itemEnd;
    }
  }

  private void assignLastIteration(RegexNode.Repetition repetition, int start, int end) {
    RegexNode body = repetition.body();
    if (repetition.minCount() > 0) {
      assignGroups(
          body,
          selectEnd(repetition.removeIteration(), start, findPositions(body, Set.of(end), false)),
          end);
    } else if (start < end) {
      assignGroups(body, findLastIterationStart(repetition, start, end), end);
    } else if (repetition.maxCount() > 0
        && body.getPreference() != Preference.SHORTEST
        && matchesRange(body, start, end)) {
      assignGroups(body, start, end);
    }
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
    if (allowedEnds.size() == 1) {
      return allowedEnds.iterator().next();
    }
    NavigableSet<Integer> candidates = findPositions(node, Set.of(start), true);
    candidates.retainAll(allowedEnds);
    return node.getPreference() == Preference.SHORTEST ? candidates.first() : candidates.last();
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
