package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.metastore.catalog.Relation;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range of a topic that a dropped sink, or an earlier query of a sink, has left in its table.
 *
 * @param tableName the qualified name, which also identifies a table that has replaced the target
 * @param offsets the end of the range
 * @param filter see {@link SinkFilters#computeFingerprint}
 * @param isReplaced true if the sink continued in the same table with another filter
 * @param isSuperseded true if a sink with another name and filter started at {@code offsets},
 *     advanced and was dropped
 * @param emptyGeneration the generation of the table that was seen empty after the drop, if any
 */
public record DroppedSink(
    String sinkName,
    String tableId,
    String tableName,
    SourceOffsets offsets,
    SourceOffsets startOffsets,
    String filter,
    boolean allowsDuplicates,
    boolean isReplaced,
    boolean isSuperseded,
    @Nullable String emptyGeneration) {
  public DroppedSink {
    // A stored record can lack these components. It then overlaps every filter.
    startOffsets = requireNonNullElse(startOffsets, SourceOffsets.UNRESOLVED);
    filter = requireNonNullElse(filter, "");
  }

  public boolean hasTarget(Relation table) {
    return tableId.equals(table.id()) || tableName.equals(table.getQualifiedName());
  }

  public DroppedSink withEmptyGeneration(String generation) {
    return withState(isSuperseded, generation);
  }

  public DroppedSink markSuperseded() {
    return withState(true, emptyGeneration);
  }

  private DroppedSink withState(boolean hasSuccessor, @Nullable String generation) {
    return new DroppedSink(
        sinkName,
        tableId,
        tableName,
        offsets,
        startOffsets,
        filter,
        allowsDuplicates,
        isReplaced,
        hasSuccessor,
        generation);
  }

  private boolean hasSameTopicAndTable(DroppedSink other) {
    return (tableId.equals(other.tableId) || tableName.equals(other.tableName))
        && offsets.hasSameTopic(other.offsets);
  }

  public boolean startsAtEndOf(DroppedSink earlier) {
    return hasSameTopicAndTable(earlier)
        && !earlier.offsets.isPast(startOffsets)
        && !startOffsets.isPast(earlier.offsets);
  }

  /** Returns whether this sink has continued the work of {@code earlier}, or has replayed it. */
  public boolean isSuccessorOf(DroppedSink earlier) {
    if (!hasSameTopicAndTable(earlier)) {
      return false;
    }
    boolean hasSameName = sinkName.equals(earlier.sinkName);
    boolean isReplay = hasSameName && SinkFilters.canOverlap(filter, earlier.filter);
    if (isReplaced) {
      return isReplay && earlier.offsets.isPast(offsets);
    }
    boolean startsAtEnd = startsAtEndOf(earlier);
    return hasSameName
        ? (isReplay || startsAtEnd || earlier.isReplaced)
        : (startsAtEnd
            && filter.equals(earlier.filter)
            && !allowsDuplicates
            && !earlier.allowsDuplicates);
  }

  /**
   * Returns the offsets of the one of {@code droppedSinks} that a new sink continues: that with its
   * name and filter, else those with either, else any. A superseded one counts only if all
   * candidates are, and only with {@code allowsDuplicates}. Throws 55000 if there is none, or if
   * the candidates have different offsets.
   */
  public static SourceOffsets findResumeOffsets(
      List<DroppedSink> droppedSinks,
      String sinkName,
      String filter,
      boolean allowsDuplicates,
      Relation table) {
    // Earlier releases kept the record of each drop.
    Map<List<String>, DroppedSink> latest = new LinkedHashMap<>();
    droppedSinks.forEach(dropped ->
        latest.merge(
            List.of(dropped.sinkName, dropped.filter),
            dropped,
            (left, right) -> right.offsets.isPast(left.offsets) ? right : left));
    Predicate<DroppedSink> hasName = dropped -> dropped.sinkName.equals(sinkName);
    Predicate<DroppedSink> hasFilter = dropped -> dropped.filter.equals(filter);
    // The lack of a filter identifies no sink as well as a name does.
    List<DroppedSink> candidates =
        Stream.of(
                hasName.and(hasFilter),
                filter.isEmpty() ? hasName : hasName.or(hasFilter),
                hasFilter)
            .map(condition -> latest.values().stream().filter(condition).toList())
            .filter(matches -> !matches.isEmpty())
            .findFirst()
            .orElse(List.copyOf(latest.values()));
    if (candidates.isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' requires a dropped sink of the same topic into table \"%s\""
              .formatted(table.name()));
    }
    if (!candidates.stream().allMatch(DroppedSink::isSuperseded)) {
      candidates = candidates.stream().filter(dropped -> !dropped.isSuperseded).toList();
    } else if (!allowsDuplicates) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' is ambiguous, because another dropped sink has continued sink \"%s\"; use that sink's name to start at its offsets, or WITH (%s = true) to start at the earlier ones"
              .formatted(candidates.getFirst().sinkName, StreamOptions.ALLOW_DUPLICATES));
    }
    SourceOffsets offsets = candidates.getFirst().offsets;
    if (candidates.stream()
        .anyMatch(other -> other.offsets.isPast(offsets) || offsets.isPast(other.offsets))) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' is ambiguous, because the dropped sinks %s of table \"%s\" have different offsets; use the name and the filter of the one to continue"
              .formatted(candidates.stream().map(DroppedSink::sinkName).toList(), table.name()));
    }
    return offsets;
  }
}
