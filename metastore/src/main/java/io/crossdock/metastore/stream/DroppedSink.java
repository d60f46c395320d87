package io.crossdock.metastore.stream;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crossdock.plan.Expression;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The range of one input that a dropped sink, or an earlier query of a sink, has left in its
 * target.
 *
 * @param tableId for a Kafka sink, the same as {@code tableName}
 * @param tableName the qualified name, which also identifies a table that has replaced the target.
 *     For a Kafka sink, see {@link SinkTargets#describeTopic}
 * @param offsets the end of the range
 * @param filter see {@link SinkFilters#computeFingerprint}
 * @param isReplaced true if the sink continued in the same table with another filter
 * @param isSuperseded true if a sink with another name and filter started at {@code offsets},
 *     advanced and was dropped; for a Kafka sink, true if any sink has resumed it
 * @param emptyGeneration the generation of the table that was seen empty after the drop, if any
 * @param otherTableNames the table's names before and after {@code tableName}; since version 5
 * @param details null before version 5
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
    @Nullable String emptyGeneration,
    List<String> otherTableNames,
    @Nullable Details details) {
  /**
   * What the sink was.
   *
   * @param sourceId empty if the sink read only tables
   * @param isResumable whether the target has the rows of all events before the offsets
   * @param condition see {@link SinkFilter}
   * @param tableIdsByName the tables that a sink without sources read, also through views; empty if
   *     they are unknown
   * @param kafkaClusterId see {@link TopicTarget#findClusterId}
   * @param publishers the {@link TopicTarget#predecessors} of a Kafka sink that resumes this one
   */
  public record Details(
      String outputId,
      String errorTableId,
      String sourceId,
      String sourceName,
      boolean isResumable,
      Expression condition,
      Map<String, String> tableIdsByName,
      @Nullable String kafkaClusterId,
      List<TopicTarget.Predecessor> publishers) {
    public Details {
      // A stored record can lack these components.
      tableIdsByName = requireNonNullElse(tableIdsByName, Map.of());
      publishers = requireNonNullElse(publishers, List.of());
    }
  }

  public DroppedSink {
    // A stored record can lack these components. It then overlaps every filter.
    startOffsets = requireNonNullElse(startOffsets, SourceOffsets.UNRESOLVED);
    filter = requireNonNullElse(filter, "");
    otherTableNames = requireNonNullElse(otherTableNames, List.of());
  }

  public SinkFilter getFilter() {
    return new SinkFilter(filter, details == null ? null : details.condition());
  }

  public boolean isOfKafkaSink() {
    return tableId.equals(tableName);
  }

  private boolean lacksSource() {
    return details != null && details.sourceId().isEmpty();
  }

  /**
   * Returns whether this sink read only tables, of which a sink of {@code tableIdsByName} can
   * publish the same rows. Sinks that share a joined table, but each have another one too, are
   * unrelated.
   */
  public boolean hasRowsOfTables(Map<String, String> tableIdsByName) {
    return lacksSource()
        && (containsTables(requireNonNull(details).tableIdsByName(), tableIdsByName)
            || containsTables(tableIdsByName, details.tableIdsByName()));
  }

  private static boolean containsTables(Map<String, String> tables, Map<String, String> subset) {
    return subset.entrySet().stream()
        .allMatch(
            table -> tables.containsKey(table.getKey()) || tables.containsValue(table.getValue()));
  }

  /** An unknown id matches every cluster. */
  public boolean matchesKafkaCluster(@Nullable String clusterId) {
    String ownId = details == null ? null : details.kafkaClusterId();
    return ownId == null || clusterId == null || ownId.equals(clusterId);
  }

  public boolean isResumable() {
    return details == null || details.isResumable();
  }

  public List<String> listTableNames() {
    return Stream.concat(Stream.of(tableName), otherTableNames.stream()).toList();
  }

  public boolean hasTarget(String targetId, String targetName) {
    return tableId.equals(targetId) || listTableNames().contains(targetName);
  }

  /** Returns whether both ranges are inputs of one query of one sink. */
  public boolean isSiblingOf(DroppedSink other) {
    return details != null
        && other.details != null
        && details.outputId().equals(other.details.outputId())
        && tableId.equals(other.tableId)
        && filter.equals(other.filter)
        && isReplaced == other.isReplaced;
  }

  /** Returns the one of a sink's {@code inputs} that has this range's source, or else its name. */
  public Optional<SourceInput> findInput(List<SourceInput> inputs) {
    if (details == null) {
      return Optional.empty();
    }
    return Stream.concat(
            inputs.stream().filter(input -> input.sourceId().equals(details.sourceId())),
            inputs.stream().filter(input -> input.definition().name().equals(details.sourceName())))
        .findFirst();
  }

  public DroppedSink withEmptyGeneration(String generation) {
    return withState(isSuperseded, generation, otherTableNames);
  }

  public DroppedSink markSuperseded() {
    return withState(true, emptyGeneration, otherTableNames);
  }

  DroppedSink withOtherTableName(String name) {
    return withState(
        isSuperseded,
        emptyGeneration,
        Stream.concat(otherTableNames.stream(), Stream.of(name)).distinct().toList());
  }

  private DroppedSink withState(
      boolean hasSuccessor, @Nullable String generation, List<String> tableNames) {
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
        generation,
        tableNames,
        details);
  }

  private boolean hasSameTopicAndTable(DroppedSink earlier) {
    return earlier.hasTarget(tableId, tableName) && offsets.hasSameTopic(earlier.offsets);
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
    if (isOfKafkaSink()) {
      // Several sinks can share a topic and its offsets, so only a resumption relates two of them.
      Details own = requireNonNull(details);
      return lacksSource()
          ? (filter.equals(earlier.filter)
              && earlier.details != null
              && own.tableIdsByName().equals(earlier.details.tableIdsByName())
              && earlier.matchesKafkaCluster(own.kafkaClusterId()))
          : ((isReplay && earlier.matchesKafkaCluster(own.kafkaClusterId()))
              || (earlier.isSuperseded
                  && startsAtEndOf(earlier)
                  && (hasSameName || filter.equals(earlier.filter))));
    }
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
   * Returns the one of {@code droppedSinks} that a new sink continues: that with its name and
   * filter, else those with either, else any. A superseded one counts only if all candidates are,
   * and only with {@code allowsDuplicates}. Throws 55000 if there is none, or if the candidates
   * have different offsets, and 0A000 if one is not resumable.
   */
  public static DroppedSink findPredecessor(
      List<DroppedSink> droppedSinks,
      String sinkName,
      String filter,
      boolean allowsDuplicates,
      String targetDescription) {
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
          "startup_mode 'resume' requires a dropped sink of the same topic into %s"
              .formatted(targetDescription));
    }
    if (!candidates.stream().allMatch(DroppedSink::isSuperseded)) {
      candidates = candidates.stream().filter(dropped -> !dropped.isSuperseded).toList();
    } else if (!allowsDuplicates) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' is ambiguous, because another sink has continued sink \"%s\"; after its drop, use its name to start at its offsets, or WITH (%s = true) to start at the earlier ones"
              .formatted(candidates.getFirst().sinkName, StreamOptions.ALLOW_DUPLICATES));
    }
    DroppedSink predecessor = candidates.getFirst();
    for (DroppedSink candidate : candidates) {
      if (!candidate.isResumable()) {
        throw QueryException.createUnsupported(
            "startup_mode 'resume' after sink \"%s\", which had state, read a view or discarded messages, so that %s can lack rows of events before its offsets; create the sink without that option"
                .formatted(candidate.sinkName, targetDescription));
      }
      if (droppedSinks.stream()
          .filter(other -> other.equals(candidate) || other.isSiblingOf(candidate))
          .anyMatch(other ->
              other.offsets.isPast(predecessor.offsets)
                  || predecessor.offsets.isPast(other.offsets))) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "startup_mode 'resume' is ambiguous, because the inputs of the dropped sinks %s of %s have different offsets; use the name, the filter and the sources of the one to continue"
                .formatted(
                    candidates.stream().map(DroppedSink::sinkName).toList(), targetDescription));
      }
    }
    return predecessor;
  }
}
