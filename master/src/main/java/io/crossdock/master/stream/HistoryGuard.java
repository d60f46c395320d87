package io.crossdock.master.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.MasterContext;
import io.crossdock.master.catalog.Relation;
import io.crossdock.master.metadata.MetadataTransaction;
import io.crossdock.master.statement.StatementContext;
import io.crossdock.plan.Expression;
import io.crossdock.plan.PlanNode;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Chooses the start offsets of new outputs, and refuses the statements that would append events
 * twice or hide a view's history. Methods block.
 */
final class HistoryGuard {
  private final MasterContext master;
  private final TopicInspector topics;
  private final StatementContext context;
  private final MetadataTransaction transaction;

  HistoryGuard(MasterContext master, TopicInspector topics, StatementContext context) {
    this.master = master;
    this.topics = topics;
    this.context = context;
    transaction = context.getTransaction();
  }

  /**
   * Starts a new output at the first events of its source. Throws 42704 if the topic does not
   * exist.
   */
  void startOutput(String outputId, StreamPlan plan) {
    try {
      StreamCatalog.putStartOffsets(
          transaction, outputId, StartupOffsets.readStartOffsets(plan.getSource(), topics));
    } catch (QueryException e) {
      if (e.getSqlState() != SqlState.IO_ERROR) {
        throw e;
      }
      context.addNotice("the job starts when Kafka answers: " + e.getMessage());
    }
  }

  /**
   * Starts a new sink. Throws 55000 if it would repeat another sink's events without permission.
   */
  void startSink(String outputId, StreamPlan plan, Relation table, Map<String, String> options) {
    Map<String, DroppedSink> droppedSinks = listDroppedSinks(table);
    List<StreamOutput> otherSinks = listOverlappingSinks(plan, table);
    boolean isResumed = StreamOptions.isResumed(options);
    if (!isResumed && !droppedSinks.isEmpty() && isEmpty(table)) {
      droppedSinks.keySet().forEach(id -> transaction.remove(StreamCatalog.DROPPED_SINKS, id));
      droppedSinks.clear();
    }
    if (!isResumed && droppedSinks.isEmpty() && otherSinks.isEmpty()) {
      startOutput(outputId, plan);
      return;
    }
    SourceOffsets start = StartupOffsets.readStartOffsets(plan.getSource(), topics);
    if (isResumed) {
      start = findResumeOffsets(droppedSinks.values(), requireNonNull(start.topicId()), table);
    }
    if (!StreamOptions.allowsDuplicates(options)) {
      checkDroppedSinks(droppedSinks.values(), start, table);
      checkOtherSinks(otherSinks, start, table);
    }
    StreamCatalog.putStartOffsets(transaction, outputId, start);
  }

  /**
   * Checks the replacement of {@code previous} by a sink that runs {@code plan} from the same
   * offsets.
   */
  void continueSink(
      StreamOutput previous, StreamPlan plan, Relation table, Map<String, String> options) {
    if (options.containsKey(StartupOffsets.MODE) && !StreamOptions.isResumed(options)) {
      throw QueryException.createUnsupported(
          "startup_mode 'source' for a replaced sink, which keeps its offsets");
    }
    if (!previous.tableId().equals(table.id())) {
      if (!StreamOptions.allowsDuplicates(options)) {
        SourceOffsets start = StreamCatalog.getOffsets(transaction, previous.getId());
        checkDroppedSinks(listDroppedSinks(table).values(), start, table);
        checkOtherSinks(listOverlappingSinks(plan, table), start, table);
      }
      recordDroppedSink(previous);
    }
  }

  /**
   * Records the offsets of a sink that stops appending to its table, and removes the records of
   * dropped tables.
   */
  void recordDroppedSink(StreamOutput sink) {
    RelationIndex relations = new RelationIndex(transaction.getSnapshot());
    transaction
        .getSnapshot()
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((id, dropped) -> {
          if (relations.findByNameOrId(dropped.tableName(), dropped.tableId()).isEmpty()) {
            transaction.remove(StreamCatalog.DROPPED_SINKS, id);
          }
        });
    relations
        .findById(sink.tableId())
        .map(Relation::getQualifiedName)
        .or(() ->
            sink.dependencies().stream()
                .filter(dependency -> dependency.privilege() == Privilege.INSERT)
                .map(Dependency::qualifiedName)
                .findFirst())
        .ifPresent(tableName ->
            transaction.put(
                StreamCatalog.DROPPED_SINKS,
                sink.getId() + "/" + sink.tableId(),
                new DroppedSink(
                    requireNonNull(sink.sinkName()).name(),
                    sink.tableId(),
                    tableName,
                    StreamCatalog.getOffsets(transaction, sink.getId()))));
  }

  /** Throws 55000 if {@code view} has events of a topic that precede the start of {@code other}. */
  void checkHistoryCovered(StreamOutput view, StreamOutput other) {
    SourceOffsets committed = getCommittedOffsets(view);
    SourceOffsets start = getStartOffsets(view);
    SourceOffsets otherStart = getStartOffsets(other);
    String firstTopicId = start.topicId() == null ? committed.topicId() : start.topicId();
    if (view.spec().jobId().equals(other.spec().jobId())
        && otherStart.topicId() != null
        && !otherStart.topicId().equals(firstTopicId)) {
      throw createSwapError(view, other, "the events of the topic with id " + firstTopicId);
    }
    if (!Objects.equals(committed.topicId(), otherStart.topicId())) {
      return;
    }
    committed
        .positions()
        .forEach((partitionId, position) -> {
          long endOffset = Math.min(position.nextOffset(), otherStart.getNextOffset(partitionId));
          if (start.getNextOffset(partitionId) < endOffset) {
            throw createSwapError(
                view,
                other,
                "offsets %d to %d of partition %d"
                    .formatted(start.getNextOffset(partitionId), endOffset - 1, partitionId));
          }
        });
  }

  private QueryException createSwapError(
      StreamOutput view, StreamOutput other, String missingEvents) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "view %s lacks %s, which view %s covers; add FORCE to swap them anyway"
            .formatted(
                StreamCatalog.getOutputName(transaction, other),
                missingEvents,
                StreamCatalog.getOutputName(transaction, view)));
  }

  private Map<String, DroppedSink> listDroppedSinks(Relation table) {
    Map<String, DroppedSink> droppedSinks = transaction.list(StreamCatalog.DROPPED_SINKS);
    droppedSinks.values().removeIf(dropped -> !dropped.hasTarget(table));
    return droppedSinks;
  }

  private List<StreamOutput> listOverlappingSinks(StreamPlan plan, Relation table) {
    return transaction.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(other ->
            other.tableId().equals(table.id()) && !hasDifferentFilters(plan, other.spec().plan()))
        .toList();
  }

  private static void checkDroppedSinks(
      Collection<DroppedSink> droppedSinks, SourceOffsets start, Relation table) {
    for (DroppedSink dropped : droppedSinks) {
      if (isPast(dropped.offsets(), start)) {
        throw createDuplicateError(
            table, dropped.sinkName(), "WITH (startup_mode = 'resume') to continue at its offsets");
      }
    }
  }

  private void checkOtherSinks(List<StreamOutput> otherSinks, SourceOffsets start, Relation table) {
    for (StreamOutput other : otherSinks) {
      SourceOffsets committed = getCommittedOffsets(other);
      if (other.isRunning()
          ? Objects.equals(committed.topicId(), start.topicId())
          : isPast(committed, start)) {
        throw createDuplicateError(
            table,
            requireNonNull(other.sinkName()).name(),
            "CREATE OR REPLACE SINK to change its query");
      }
    }
  }

  private static QueryException createDuplicateError(
      Relation table, String sinkName, String remedy) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" would get the events of sink \"%s\" again; use %s, or WITH (%s = true)"
            .formatted(table.name(), sinkName, remedy, StreamOptions.ALLOW_DUPLICATES));
  }

  /** Returns the highest offset that a dropped sink reached in each partition. */
  private static SourceOffsets findResumeOffsets(
      Collection<DroppedSink> droppedSinks, String topicId, Relation table) {
    Map<Integer, SourceOffsets.Position> positions = new TreeMap<>();
    for (DroppedSink dropped : droppedSinks) {
      if (topicId.equals(dropped.offsets().topicId())) {
        dropped
            .offsets()
            .positions()
            .forEach((partitionId, position) ->
                positions.merge(
                    partitionId,
                    position,
                    (left, right) -> left.nextOffset() >= right.nextOffset() ? left : right));
      }
    }
    if (positions.isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "startup_mode 'resume' requires a dropped sink of the same topic into table \"%s\""
              .formatted(table.name()));
    }
    return new SourceOffsets(topicId, positions);
  }

  private static boolean isPast(SourceOffsets committed, SourceOffsets start) {
    return Objects.equals(committed.topicId(), start.topicId())
        && committed.positions().keySet().stream()
            .anyMatch(id -> committed.getNextOffset(id) > start.getNextOffset(id));
  }

  /** Sinks that both filter, by different conditions, divide a topic between them. */
  private static boolean hasDifferentFilters(StreamPlan plan, StreamPlan other) {
    List<Expression> filters = listFilters(plan);
    List<Expression> otherFilters = listFilters(other);
    return !filters.isEmpty() && !otherFilters.isEmpty() && !filters.equals(otherFilters);
  }

  private static List<Expression> listFilters(StreamPlan plan) {
    return plan.input().findNodes(PlanNode.Filter.class).stream()
        .map(PlanNode.Filter::predicate)
        .toList();
  }

  private boolean isEmpty(Relation table) {
    return master.tableStore().loadTable(requireNonNull(table.metadataLocation())).countDataFiles()
        == 0;
  }

  /** Prefers the snapshot, because a read in the transaction conflicts with every checkpoint. */
  private SourceOffsets getCommittedOffsets(StreamOutput output) {
    return transaction
        .getSnapshot()
        .get(StreamCatalog.OFFSETS, output.getId())
        .orElseGet(() -> StreamCatalog.getOffsets(transaction, output.getId()));
  }

  /**
   * An output that has run without stored start offsets counts as complete from its source's
   * startup offsets.
   */
  private SourceOffsets getStartOffsets(StreamOutput output) {
    return transaction
        .get(StreamCatalog.START_OFFSETS, output.getId())
        .orElseGet(() ->
            getCommittedOffsets(output).topicId() == null
                ? readStartOffsets(output)
                : StartupOffsets.getOffsets(output.spec().plan().getSource()));
  }

  private SourceOffsets readStartOffsets(StreamOutput output) {
    return StartupOffsets.readStartOffsets(
        transaction.get(StreamCatalog.SOURCES, output.spec().jobId()).orElseThrow(), topics);
  }
}
