package io.crossdock.master.stream;

import static java.util.Objects.requireNonNullElse;

import io.crossdock.master.catalog.Relation;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The range of a topic that a dropped sink, or an earlier query of a sink, has left in its table.
 *
 * @param tableName the qualified name, which also identifies a table that has replaced the target
 * @param offsets the end of the range
 * @param filter see {@link SinkFilters#computeFingerprint}
 * @param isReplaced true if the sink continued in the same table with another filter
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
    @Nullable String emptyGeneration) {
  public DroppedSink {
    // A stored record can lack these components. It then overlaps every filter.
    startOffsets = requireNonNullElse(startOffsets, new SourceOffsets(offsets.topicId(), Map.of()));
    filter = requireNonNullElse(filter, "");
  }

  boolean hasTarget(Relation table) {
    return tableId.equals(table.id()) || tableName.equals(table.getQualifiedName());
  }

  DroppedSink withEmptyGeneration(String generation) {
    return new DroppedSink(
        sinkName,
        tableId,
        tableName,
        offsets,
        startOffsets,
        filter,
        allowsDuplicates,
        isReplaced,
        generation);
  }

  /** Returns whether this sink has continued the work of {@code earlier}. */
  boolean isSuccessorOf(DroppedSink earlier) {
    return !isReplaced
        && (tableId.equals(earlier.tableId) || tableName.equals(earlier.tableName))
        && Objects.equals(startOffsets.topicId(), earlier.offsets.topicId())
        && !earlier.offsets.isPast(startOffsets)
        && (sinkName.equals(earlier.sinkName)
            || (filter.equals(earlier.filter) && !allowsDuplicates && !earlier.allowsDuplicates));
  }

  /**
   * Returns the offsets of the one of {@code droppedSinks} that a new sink continues: that with its
   * name, else that with its filter, else any. Throws 55000 if there is none, or if the candidates
   * have different offsets.
   */
  static SourceOffsets findResumeOffsets(
      List<DroppedSink> droppedSinks, String sinkName, String filter, Relation table) {
    Map<String, DroppedSink> latestByName = new TreeMap<>();
    droppedSinks.forEach(dropped ->
        latestByName.merge(
            dropped.sinkName,
            dropped,
            (left, right) -> right.offsets.isPast(left.offsets) ? right : left));
    DroppedSink named = latestByName.get(sinkName);
    if (named != null && (filter.isEmpty() || filter.equals(named.filter))) {
      return named.offsets;
    }
    List<DroppedSink> matches =
        latestByName.values().stream()
            .filter(dropped -> dropped.sinkName.equals(sinkName) || dropped.filter.equals(filter))
            .toList();
    Collection<DroppedSink> candidates = matches.isEmpty() ? latestByName.values() : matches;
    if (candidates.isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' requires a dropped sink of the same topic into table \"%s\""
              .formatted(table.name()));
    }
    SourceOffsets offsets = candidates.iterator().next().offsets;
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
