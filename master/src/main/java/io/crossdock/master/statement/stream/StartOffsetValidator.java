package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.Dependency;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.SinkFilters;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StageHead;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.sql.Statement;
import io.crossdock.sql.Statement.Privilege;
import io.crossdock.sql.api.SqlParser;
import io.crossdock.streaming.offset.StartupOffsets;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the start offsets of new outputs, and refuses the statements that would append events
 * twice. Methods block.
 */
final class StartOffsetValidator {

  private final MasterContext master;
  private final StagedStatement staged;
  private final StatementContext context;
  private final MetadataTransaction transaction;

  StartOffsetValidator(MasterContext master, StagedStatement staged, StatementContext context) {

    this.master = master;
    this.staged = staged;
    this.context = context;
    transaction = context.getTransaction();
  }

  /**
   * Starts a new output at the first events of its source. Throws 42704 if the topic does not
   * exist, 58030 if Kafka does not answer, and 0A000 if it has no topic ids.
   */
  void startOutput(List<SourceInput> inputs) {
    for (SourceInput input : inputs) {
      StreamCatalog.putStartOffsets(transaction, input, readStartOffsets(input));
    }
  }

  /** Throws 55000 if the first output of a source would continue a consumer group after a gap. */
  private SourceOffsets readStartOffsets(SourceInput input) {
    SourceOffsets start = staged.readStartOffsets(input.definition());
    // A partition without a startup offset starts at its first record.
    SourceOffsets startup = StartupOptions.getOffsets(input.definition());
    if (!start.isPast(start.mergeWith(startup))) {
      return start;
    }
    String problem =
        "Kafka has deleted events that follow the startup offsets of source %s"
            .formatted(input.definition().name());
    if (StartupOffsets.continuesConsumerGroup(input.definition())
        && transaction
            .getSnapshot()
            .get(
                StreamCatalog.PROGRESS,
                StreamJobs.findJobId(transaction.getSnapshot(), input.sourceId()))
            .map(JobProgress::lastCheckpoint)
            .isEmpty()) {
      throw new QueryException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          problem + "; to accept that, create the source with startup_mode = 'earliest'");
    }
    context.addNotice(problem + ", so the output starts at the first remaining event");
    return start;
  }

  /**
   * Starts a new sink. Throws 55000 if it would repeat another sink's events without permission.
   */
  void startSink(
      String outputId,
      String name,
      StreamPlan plan,
      List<SourceInput> inputs,
      Relation table,
      Map<String, String> options) {
    if (StreamOptions.isResumed(options)) {
      requireStateless(plan, "startup_mode 'resume'");
    }
    String filter = SinkFilters.computeFingerprint(plan);
    for (SourceInput input : inputs) {
      StreamCatalog.putStartOffsets(
          transaction, input, chooseSinkOffsets(outputId, name, filter, input, table, options));
    }
    for (String viewId : plan.listViewIds()) {
      for (SourceInput input :
          StreamCatalog.listAllInputs(
              transaction, transaction.get(StreamCatalog.OUTPUTS, viewId).orElseThrow())) {
        chooseSinkOffsets(outputId, name, filter, input, table, options);
      }
    }
  }

  /** Offsets alone do not let a sink continue if it has state or reads a view. */
  static void requireStateless(StreamPlan plan, String featureName) {
    if (plan.listStages(StageHead.SourceEvents.class).size() < plan.stages().size()) {
      throw QueryException.createUnsupported(
          featureName + " for a sink that has state or reads the changes of a view");
    }
  }

  /** For the input of a view, returns the offsets at which that view began. */
  private SourceOffsets chooseSinkOffsets(
      String outputId,
      String name,
      String filter,
      SourceInput input,
      Relation table,
      Map<String, String> options) {
    List<DroppedSink> droppedSinks = listDroppedSinks(table, filter);
    List<StreamOutput> otherSinks = listOverlappingSinks(outputId, table, filter);
    boolean isResumed = StreamOptions.isResumed(options);
    if (!isResumed && !droppedSinks.isEmpty() && isEmpty(table)) {
      markEmpty(table);
      droppedSinks = List.of();
    }
    SourceOffsets start;
    if (input.outputId().equals(outputId)) {
      start = isResumed ? staged.readStartOffsets(input.definition()) : readStartOffsets(input);
    } else {
      start = StreamCatalog.getStartOffsets(transaction, input);
    }
    if (isResumed) {
      String topicId = requireNonNull(start.topicId());
      // Without a topic id, only the sink's name relates its offsets to this topic.
      droppedSinks =
          droppedSinks.stream()
              .filter(dropped ->
                  dropped.offsets().hasZeroTopicId()
                      ? dropped.sinkName().equals(name)
                      : topicId.equals(dropped.offsets().topicId()))
              .toList();
      start =
          DroppedSink.findResumeOffsets(
                  droppedSinks, name, filter, StreamOptions.allowsDuplicates(options), table)
              .assignTopicId(topicId);
      droppedSinks.stream()
          .map(DroppedSink::tableId)
          .filter(tableId -> !tableId.equals(table.id()))
          .forEach(staged.getCopiedTables()::requireCurrentCopy);
    }
    if (!StreamOptions.allowsDuplicates(options)) {
      checkDroppedSinks(
          droppedSinks.stream()
              .filter(dropped -> !isResumed || SinkFilters.canOverlap(filter, dropped.filter())),
          start,
          table);
      checkOtherSinks(otherSinks.stream(), _ -> true, input, start, table);
    }
    return start;
  }

  /**
   * Checks the replacement of {@code previous} by a sink that runs {@code plan} from the same
   * offsets. An overlap that {@code previous} already had is accepted.
   */
  void continueSink(
      StreamOutput previous, StreamPlan plan, Relation table, Map<String, String> options) {
    if (options.containsKey(StartupOptions.MODE) && !StreamOptions.isResumed(options)) {
      throw QueryException.createUnsupported(
          "startup_mode 'source' for a replaced sink, which keeps its offsets");
    }
    boolean isMoved = !previous.tableId().equals(table.id());
    String filter = SinkFilters.computeFingerprint(plan);
    String previousFilter = computeFilter(previous);
    for (SourceInput input :
        StreamOptions.allowsDuplicates(options) ? List.<SourceInput>of() : previous.listInputs()) {
      SourceOffsets start = StreamCatalog.getOffsets(transaction, input);
      checkDroppedSinks(
          listDroppedSinks(table, filter).stream()
              .filter(dropped ->
                  isMoved
                      || (SinkFilters.canOverlap(filter, dropped.filter())
                          && !SinkFilters.canOverlap(previousFilter, dropped.filter()))),
          start,
          table);
      for (StreamOutput other : listOverlappingSinks(previous.getId(), table, filter)) {
        if (StreamCatalog.listAllInputs(transaction, other).stream()
                .anyMatch(otherInput -> hasSameTopic(otherInput, input, start))
            && (isMoved || !SinkFilters.canOverlap(previousFilter, computeFilter(other)))) {
          throw createOverlapError(table, other);
        }
      }
      if (!isMoved && previous.status() == StreamOutput.Status.FAILED) {
        checkSuccessors(previous, plan, table);
      }
    }
    if (isMoved) {
      recordDroppedSink(previous);
    } else if (!filter.equals(previousFilter)) {
      recordRange(previous, true);
    }
  }

  /** Throws 55000 if another sink has taken over the events of the stopped {@code sink}. */
  void resumeSink(StreamOutput sink) {
    if (!sink.isRunning() && !allowsDuplicates(sink)) {
      StreamCatalog.findRelationById(transaction.getSnapshot(), sink.tableId())
          .or(() -> StreamCatalog.findRelationById(transaction, sink.tableId()))
          .ifPresent(table -> checkSuccessors(sink, sink.spec().plan(), table));
    }
  }

  /**
   * Checks a statement that stops {@code sink}, which runs until the commit. Throws 40001 if the
   * transaction has copied its table without the latest events.
   */
  void stopSink(StreamOutput sink) {
    // The read makes a checkpoint a conflict, after which this check runs again.
    var _ = transaction.get(StreamCatalog.PROGRESS, sink.spec().jobId());
    staged.getCopiedTables().requireCurrentCopy(sink.tableId());
  }

  /**
   * Records the offsets of a sink that stops appending to its table, and removes the records of
   * dropped tables.
   */
  void recordDroppedSink(StreamOutput sink) {
    stopSink(sink);
    RelationIndex relations = new RelationIndex(transaction.getSnapshot());
    transaction
        .getSnapshot()
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((id, dropped) -> {
          if (relations.findByNameOrId(dropped.tableName(), dropped.tableId()).isEmpty()) {
            transaction.remove(StreamCatalog.DROPPED_SINKS, id);
          }
        });
    recordRange(sink, false);
  }

  private void recordRange(StreamOutput sink, boolean isReplaced) {
    String tableName =
        StreamCatalog.findRelationById(transaction.getSnapshot(), sink.tableId())
            .map(Relation::getQualifiedName)
            .or(() ->
                sink.dependencies().stream()
                    .filter(dependency -> dependency.privilege() == Privilege.INSERT)
                    .map(Dependency::qualifiedName)
                    .findFirst())
            .orElse(null);
    if (tableName == null) {
      return;
    }
    List<SourceInput> inputs = StreamCatalog.listAllInputs(transaction, sink);
    for (int i = 0; i < inputs.size(); i++) {
      recordRange(sink, inputs.get(i), tableName, isReplaced, i == 0 ? "" : "/" + i);
    }
  }

  private void recordRange(
      StreamOutput sink,
      SourceInput input,
      String tableName,
      boolean isReplaced,
      String keySuffix) {
    DroppedSink range =
        new DroppedSink(
            requireNonNull(sink.sinkName()).name(),
            sink.tableId(),
            tableName,
            StreamCatalog.getOffsets(transaction, input),
            StreamCatalog.getStartOffsets(transaction, input),
            computeFilter(sink),
            allowsDuplicates(sink),
            isReplaced,
            false,
            null);
    markPredecessor(range);
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((id, earlier) -> {
          if (range.isSuccessorOf(earlier)) {
            transaction.remove(StreamCatalog.DROPPED_SINKS, id);
          }
        });
    transaction.put(
        StreamCatalog.DROPPED_SINKS,
        sink.getId() + "/" + sink.tableId() + (isReplaced ? "/" + range.filter() : "") + keySuffix,
        range);
  }

  /** If several sinks ended where {@code range} starts, the one that it continued is unknown. */
  private void markPredecessor(DroppedSink range) {
    if (range.isReplaced() || !range.offsets().isPast(range.startOffsets())) {
      return;
    }
    List<Map.Entry<String, DroppedSink>> predecessors =
        transaction.list(StreamCatalog.DROPPED_SINKS).entrySet().stream()
            .filter(
                entry -> !entry.getValue().isReplaced() && range.startsAtEndOf(entry.getValue()))
            .toList();
    if (predecessors.size() == 1) {
      transaction.put(
          StreamCatalog.DROPPED_SINKS,
          predecessors.getFirst().getKey(),
          predecessors.getFirst().getValue().markSuperseded());
    }
  }

  /** Checks the sinks that were accepted because they start where {@code sink} has stopped. */
  private void checkSuccessors(StreamOutput sink, StreamPlan plan, Relation table) {
    sink.listInputs()
        .forEach(input -> checkSuccessors(input, SinkFilters.computeFingerprint(plan), table));
  }

  private void checkSuccessors(SourceInput input, String filter, Relation table) {
    SourceOffsets start = StreamCatalog.getOffsets(transaction, input);
    checkDroppedSinks(
        listDroppedSinks(table, filter).stream()
            .filter(dropped ->
                !dropped.allowsDuplicates()
                    && SinkFilters.canOverlap(filter, dropped.filter())
                    && isAtOrAfter(dropped.startOffsets(), start)),
        start,
        table);
    checkOtherSinks(
        listOverlappingSinks(input.outputId(), table, filter).stream()
            .filter(other -> !allowsDuplicates(other)),
        other -> isAtOrAfter(StreamCatalog.getStartOffsets(transaction, other), start),
        input,
        start,
        table);
  }

  private static boolean isAtOrAfter(SourceOffsets offsets, SourceOffsets other) {
    return offsets.topicId() != null && !other.isPast(offsets);
  }

  /** Returns the ranges in {@code table} that concern a new sink with {@code filter}. */
  private List<DroppedSink> listDroppedSinks(Relation table, String filter) {
    String generation = getGeneration(table);
    return transaction.list(StreamCatalog.DROPPED_SINKS).values().stream()
        .filter(dropped ->
            dropped.hasTarget(table)
                && !generation.equals(dropped.emptyGeneration())
                && (!dropped.isReplaced() || SinkFilters.canOverlap(filter, dropped.filter())))
        .toList();
  }

  /** The records are kept, because a later generation of the table can have their rows again. */
  private void markEmpty(Relation table) {
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((id, dropped) -> {
          if (dropped.hasTarget(table)) {
            transaction.put(
                StreamCatalog.DROPPED_SINKS, id, dropped.withEmptyGeneration(getGeneration(table)));
          }
        });
  }

  /** Returns a value that changes with each rollback or replacement of the table. */
  private String getGeneration(Relation table) {
    return transaction
        .get(Relations.LAST_ROLLBACKS, table.id())
        .map(Relations.Rewrite::writeId)
        .orElse(table.id());
  }

  private List<StreamOutput> listOverlappingSinks(String outputId, Relation table, String filter) {
    return transaction.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(other ->
            other.tableId().equals(table.id())
                && !other.getId().equals(outputId)
                && SinkFilters.canOverlap(filter, computeFilter(other)))
        .toList();
  }

  private static void checkDroppedSinks(
      Stream<DroppedSink> droppedSinks, SourceOffsets start, Relation table) {
    droppedSinks.forEach(dropped -> {
      if (dropped.offsets().isPast(start)) {
        throw createDuplicateError(
            table,
            dropped.sinkName(),
            "a new sink with that name and WITH (startup_mode = 'resume') to continue at its offsets");
      }
    });
  }

  private void checkOtherSinks(
      Stream<StreamOutput> otherSinks,
      Predicate<SourceInput> isSelected,
      SourceInput input,
      SourceOffsets start,
      Relation table) {
    otherSinks.forEach(other -> {
      if (StreamCatalog.listAllInputs(transaction, other).stream()
          .filter(isSelected)
          .anyMatch(otherInput ->
              other.isRunning()
                  ? hasSameTopic(otherInput, input, start)
                  : StreamCatalog.getCommittedOffsets(transaction, otherInput).isPast(start))) {
        throw createOverlapError(table, other);
      }
    });
  }

  /** A sink of an earlier release can have only the name of its topic. */
  private boolean hasSameTopic(SourceInput other, SourceInput input, SourceOffsets start) {
    SourceOffsets committed = StreamCatalog.getCommittedOffsets(transaction, other);
    return Stream.of(committed, start)
            .anyMatch(offsets -> offsets.topicId() == null || offsets.hasZeroTopicId())
        ? KafkaSettings.getTopic(other.definition())
            .equals(KafkaSettings.getTopic(input.definition()))
        : committed.hasSameTopic(start);
  }

  private static QueryException createOverlapError(Relation table, StreamOutput other) {
    return createDuplicateError(
        table,
        requireNonNull(other.sinkName()).name(),
        "CREATE OR REPLACE SINK to change its query");
  }

  private static QueryException createDuplicateError(
      Relation table, String sinkName, String remedy) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" would get the events of sink \"%s\" again; use %s, or WITH (%s = true)"
            .formatted(table.name(), sinkName, remedy, StreamOptions.ALLOW_DUPLICATES));
  }

  private static String computeFilter(StreamOutput sink) {
    return SinkFilters.computeFingerprint(sink.spec().plan());
  }

  private static boolean allowsDuplicates(StreamOutput sink) {
    return SqlParser.parseStatements(sink.sql()).getFirst().statement()
            instanceof Statement.CreateSink create
        && StreamOptions.allowsDuplicates(create.options());
  }

  private boolean isEmpty(Relation table) {
    return master.tableStore().loadTable(requireNonNull(table.metadataLocation())).countDataFiles()
        == 0;
  }
}
