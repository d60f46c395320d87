package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.master.statement.query.StatementContext;
import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.catalog.Relations;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.JobProgress;
import io.crossdock.metastore.stream.SinkFilter;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.SourceSchemas;
import io.crossdock.metastore.stream.StartupOptions;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamJobs;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.plan.stream.KafkaSettings;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.scheduler.MasterContext;
import io.crossdock.streaming.offset.StartupOffsets;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the start offsets of new outputs, and refuses the statements that would append events
 * twice. Methods block.
 */
final class StartOffsetValidator {
  /** The sink that a statement starts or continues. */
  private record Writer(
      String outputId,
      StreamPlan plan,
      SinkFilter filter,
      List<SourceInput> inputs,
      SinkTarget target) {
    static Writer ofSink(StreamOutput sink, StreamPlan plan, Relation table) {
      return new Writer(
          sink.getId(),
          plan,
          SinkFilter.ofPlan(plan),
          sink.listInputs(),
          new SinkTarget.Table(table));
    }

    boolean canOverlap(DroppedSink dropped) {
      return filter.canOverlap(dropped.getFilter());
    }
  }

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
      SourceOffsets start = readStartOffsets(input);
      StreamCatalog.putStartOffsets(
          transaction,
          input,
          new SourceOffsets(
              start.topicId(),
              start.positions(),
              SourceSchemas.listFingerprints(
                  transaction.getSnapshot(), input.sourceId(), start.topicId())));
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
   * Starts a new sink, and returns the dropped ones that it continues. Throws 55000 if it would
   * repeat another sink's events without permission.
   */
  List<DroppedSink> startSink(
      String outputId,
      String name,
      StreamPlan plan,
      List<SourceInput> inputs,
      Map<String, String> joinedTableIds,
      SinkTarget target,
      Map<String, String> options) {
    Writer writer = new Writer(outputId, plan, SinkFilter.ofPlan(plan), inputs, target);
    if (StreamOptions.isResumed(options)) {
      requireStateless(plan, "startup_mode 'resume'");
      List<DroppedSink> predecessors =
          inputs.stream()
              .map(input ->
                  resumeInput(writer, name, input, StreamOptions.allowsDuplicates(options)))
              .toList();
      if (target instanceof SinkTarget.Topic) {
        new DroppedSinkRecorder(transaction).recordResumption(predecessors);
      }
      return predecessors;
    }
    startOutput(inputs);
    if (!listDroppedSinks(writer).isEmpty() && isEmpty(target)) {
      markEmpty(target);
    }
    if (!StreamOptions.allowsDuplicates(options)) {
      Stream<SourceInput> viewInputs =
          plan.listViewIds().stream()
              .map(viewId -> transaction.get(StreamCatalog.OUTPUTS, viewId).orElseThrow())
              .flatMap(view -> StreamCatalog.listAllInputs(transaction, view).stream());
      List<SourceInput> allInputs = Stream.concat(inputs.stream(), viewInputs).toList();
      for (DroppedSink dropped : listRepeatableRanges(writer)) {
        if (allInputs.isEmpty()
            && dropped.hasRowsOfTables(
                DroppedSinkRecorder.listBaseTables(transaction, plan, joinedTableIds))) {
          throw createDuplicateError(target, dropped.sinkName(), target.describeReset());
        }
      }
      for (SourceInput input : allInputs) {
        SourceOffsets start = StreamCatalog.getStartOffsets(transaction, input);
        checkDroppedSinks(listRepeatableRanges(writer).stream(), start, writer);
        // Several sinks can publish different messages about one event to a topic.
        if (target instanceof SinkTarget.Table) {
          checkOtherSinks(listOverlappingSinks(writer).stream(), _ -> true, input, start, target);
        }
      }
    }
    return List.of();
  }

  /** Offsets alone do not let a sink continue if it has state or reads a view. */
  static void requireStateless(StreamPlan plan, String featureName) {
    if (!plan.readsOnlyEvents()) {
      throw QueryException.createUnsupported(
          featureName + " for a sink that has state or reads the changes of a view");
    }
  }

  /** Starts {@code input} at the end of a dropped sink's range, and returns that range. */
  private DroppedSink resumeInput(
      Writer writer, String name, SourceInput input, boolean allowsDuplicates) {
    SinkTarget target = writer.target();
    String topicId = readTopicId(input);
    // Without a topic id, only the sink's name relates its offsets to this topic.
    List<DroppedSink> droppedSinks =
        listDroppedSinks(writer, input).stream()
            .filter(dropped ->
                dropped.offsets().hasZeroTopicId()
                    ? dropped.sinkName().equals(name)
                    : topicId.equals(dropped.offsets().topicId()))
            .toList();
    // A sink can move to another Kafka cluster, such as one that mirrors its topic.
    List<DroppedSink> sinksOfCluster =
        droppedSinks.stream()
            .filter(dropped -> dropped.matchesKafkaCluster(target.findKafkaClusterId()))
            .toList();
    DroppedSink predecessor =
        DroppedSink.findPredecessor(
            sinksOfCluster.isEmpty() ? droppedSinks : sinksOfCluster,
            name,
            writer.filter().fingerprint(),
            allowsDuplicates,
            target.describeTarget());
    SourceOffsets start = predecessor.offsets().assignTopicId(topicId);
    droppedSinks.stream()
        .map(DroppedSink::tableId)
        .filter(tableId -> !tableId.equals(target.getId()))
        .forEach(staged.getCopiedTables()::requireCurrentCopy);
    // The other sinks of a topic publish their own messages. A resumed one is superseded.
    if (!allowsDuplicates && target instanceof SinkTarget.Table) {
      if (predecessor.details() == null
          && writer.inputs().stream().map(this::readTopicId).filter(topicId::equals).count() > 1) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "startup_mode 'resume' is ambiguous, because sink \"%s\" was dropped before cluster version 5, which records the offsets of each source of a topic; WITH (%s = true) accepts missing or repeated events"
                .formatted(predecessor.sinkName(), StreamOptions.ALLOW_DUPLICATES));
      }
      checkDroppedSinks(droppedSinks.stream().filter(writer::canOverlap), start, writer);
      checkOtherSinks(listOverlappingSinks(writer).stream(), _ -> true, input, start, target);
    }
    if (!allowsDuplicates) {
      checkOwnRanges(droppedSinks, predecessor, input);
      checkMergedSinks(
          (sinksOfCluster.isEmpty() ? droppedSinks : sinksOfCluster).stream(),
          predecessor.getFilter(),
          start,
          writer);
    }
    StreamCatalog.putStartOffsets(transaction, input, start);
    return predecessor;
  }

  /**
   * Throws 55000 if the filter of {@code writer} takes over the events of a dropped sink that did
   * not end at {@code start}.
   */
  private static void checkMergedSinks(
      Stream<DroppedSink> droppedSinks,
      SinkFilter previousFilter,
      SourceOffsets start,
      Writer writer) {
    droppedSinks
        .filter(dropped ->
            !dropped.isReplaced()
                && !dropped.isSuperseded()
                && dropped.isResumable()
                && writer.canOverlap(dropped)
                && !previousFilter.canOverlap(dropped.getFilter())
                && (dropped.offsets().isPast(start) || start.isPast(dropped.offsets())))
        .forEach(dropped -> {
          throw new QueryException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "the new filter includes events of the dropped sink \"%s\", which ended at other offsets, so %s would lack or repeat the events in between; resume each sink with its own filter, and stop both in one transaction after they have caught up. WITH (%s = true) accepts missing or repeated events"
                  .formatted(
                      dropped.sinkName(),
                      writer.target().describeTarget(),
                      StreamOptions.ALLOW_DUPLICATES));
        });
  }

  private String readTopicId(SourceInput input) {
    return requireNonNull(staged.readStartOffsets(input.definition()).topicId());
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
    Writer writer = Writer.ofSink(previous, plan, table);
    SinkFilter previousFilter = computeFilter(previous);
    if (!StreamOptions.allowsDuplicates(options)) {
      for (SourceInput input : previous.listInputs()) {
        SourceOffsets start = StreamCatalog.getOffsets(transaction, input);
        checkDroppedSinks(
            listDroppedSinks(writer, input).stream()
                .filter(dropped ->
                    isMoved
                        || (writer.canOverlap(dropped)
                            && !previousFilter.canOverlap(dropped.getFilter()))),
            start,
            writer);
        if (!isMoved) {
          checkMergedSinks(listDroppedSinks(writer, input).stream(), previousFilter, start, writer);
        }
        for (StreamOutput other : listOverlappingSinks(writer)) {
          if (StreamCatalog.listAllInputs(transaction, other).stream()
                  .anyMatch(otherInput -> hasSameTopic(otherInput, input, start))
              && (isMoved || !previousFilter.canOverlap(computeFilter(other)))) {
            throw createOverlapError(writer.target(), other);
          }
        }
      }
      if (!isMoved && previous.status() == StreamOutput.Status.FAILED) {
        checkSuccessors(previous, writer);
      }
    }
    if (isMoved) {
      stopSink(previous);
      new DroppedSinkRecorder(transaction).recordDrop(previous, false);
    } else if (!writer.filter().fingerprint().equals(previousFilter.fingerprint())) {
      new DroppedSinkRecorder(transaction).recordReplacement(previous);
    }
  }

  /** Throws 55000 if another sink has taken over the events of the stopped {@code sink}. */
  void resumeSink(StreamOutput sink) {
    if (!sink.isRunning() && !DroppedSinkRecorder.allowsDuplicates(sink)) {
      StreamCatalog.findRelationById(transaction.getSnapshot(), sink.tableId())
          .or(() -> StreamCatalog.findRelationById(transaction, sink.tableId()))
          .ifPresent(
              table -> checkSuccessors(sink, Writer.ofSink(sink, sink.spec().plan(), table)));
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

  /** Checks the sinks that were accepted because they start where {@code sink} has stopped. */
  private void checkSuccessors(StreamOutput sink, Writer writer) {
    for (SourceInput input : StreamCatalog.listAllInputs(transaction, sink)) {
      SourceOffsets start = DroppedSinkRecorder.getReadOffsets(transaction, sink, input);
      checkDroppedSinks(
          listDroppedSinks(writer, input).stream()
              .filter(dropped ->
                  !dropped.allowsDuplicates()
                      && writer.canOverlap(dropped)
                      && isAtOrAfter(dropped.startOffsets(), start)),
          start,
          writer);
      checkOtherSinks(
          listOverlappingSinks(writer).stream()
              .filter(other -> !DroppedSinkRecorder.allowsDuplicates(other)),
          other -> isAtOrAfter(StreamCatalog.getStartOffsets(transaction, other), start),
          input,
          start,
          writer.target());
    }
  }

  private static boolean isAtOrAfter(SourceOffsets offsets, SourceOffsets other) {
    return offsets.topicId() != null && !other.isPast(offsets);
  }

  /** Returns the ranges in the target that concern {@code writer}. */
  private List<DroppedSink> listDroppedSinks(Writer writer) {
    String generation = getGeneration(writer.target());
    return transaction.list(StreamCatalog.DROPPED_SINKS).values().stream()
        .filter(dropped ->
            writer.target().hasRange(dropped)
                && !generation.equals(dropped.emptyGeneration())
                && (!dropped.isReplaced() || writer.canOverlap(dropped)))
        .toList();
  }

  /** Returns the ranges whose rows a new {@code writer} repeats if it reads their events. */
  private List<DroppedSink> listRepeatableRanges(Writer writer) {
    return listDroppedSinks(writer).stream()
        .filter(dropped ->
            !dropped.isOfKafkaSink()
                || (writer.canOverlap(dropped)
                    && dropped.matchesKafkaCluster(writer.target().findKafkaClusterId())))
        .toList();
  }

  /**
   * Of a dropped sink that also read {@code input}, omits the ranges of the writer's other inputs.
   * Those of {@code input} come first, so that it continues its own among ranges with equal ends.
   */
  private List<DroppedSink> listDroppedSinks(Writer writer, SourceInput input) {
    List<DroppedSink> ranges = listDroppedSinks(writer);
    List<DroppedSink> ownRanges =
        ranges.stream()
            .filter(range -> range.findInput(writer.inputs()).filter(input::equals).isPresent())
            .toList();
    return ranges.stream()
        .filter(range ->
            ownRanges.contains(range)
                || range.findInput(writer.inputs()).isEmpty()
                || ownRanges.stream().noneMatch(range::isSiblingOf))
        .filter(range ->
            ownRanges.contains(range)
                || ownRanges.stream()
                    .noneMatch(
                        own -> awaitsSuccessor(own) && own.sinkName().equals(range.sinkName())))
        .sorted(Comparator.comparing(range -> !ownRanges.contains(range)))
        .toList();
  }

  private static boolean awaitsSuccessor(DroppedSink range) {
    return range.isOfKafkaSink() && range.isResumable() && !range.isSuperseded();
  }

  /**
   * Throws 55000 if {@code input} would continue the range of another source, although one of its
   * own ended at other offsets.
   */
  private static void checkOwnRanges(
      List<DroppedSink> droppedSinks, DroppedSink predecessor, SourceInput input) {
    if (predecessor.findInput(List.of(input)).isPresent()) {
      return;
    }
    for (DroppedSink own : droppedSinks) {
      if (awaitsSuccessor(own)
          && own.findInput(List.of(input)).isPresent()
          && (own.offsets().isPast(predecessor.offsets())
              || predecessor.offsets().isPast(own.offsets()))) {
        throw new QueryException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "startup_mode 'resume' is ambiguous, because sink \"%s\" read source %s up to other offsets than those of sink \"%s\"; use the name of the former to continue it, or WITH (%s = true) to accept missing or repeated events"
                .formatted(
                    own.sinkName(),
                    input.definition().name(),
                    predecessor.sinkName(),
                    StreamOptions.ALLOW_DUPLICATES));
      }
    }
  }

  /** The records are kept, because a later generation of a table can have their rows again. */
  private void markEmpty(SinkTarget target) {
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((id, dropped) -> {
          if (target.hasRange(dropped)
              && dropped.matchesKafkaCluster(target.findKafkaClusterId())) {
            transaction.put(
                StreamCatalog.DROPPED_SINKS,
                id,
                dropped.withEmptyGeneration(getGeneration(target)));
          }
        });
  }

  /** Returns a value that changes with each rollback or replacement of a table. */
  private String getGeneration(SinkTarget target) {
    return transaction
        .get(Relations.LAST_ROLLBACKS, target.getId())
        .map(Relations.Rewrite::writeId)
        .orElse(target.getId());
  }

  private List<StreamOutput> listOverlappingSinks(Writer writer) {
    return transaction.list(StreamCatalog.OUTPUTS).values().stream()
        .filter(other ->
            !other.getId().equals(writer.outputId())
                && hasRowsIn(other, writer.target())
                && writer.filter().canOverlap(computeFilter(other)))
        .toList();
  }

  /** A table that has taken the name of a stopped sink's table may be a copy of it. */
  private boolean hasRowsIn(StreamOutput other, SinkTarget target) {
    if (other.spec().topic() != null) {
      return false;
    }
    return other.tableId().equals(target.getId())
        || (!other.isRunning()
            && SinkTargets.listFormerNames(transaction, other).contains(target.getName())
            && !isEmpty(target));
  }

  private static void checkDroppedSinks(
      Stream<DroppedSink> droppedSinks, SourceOffsets start, Writer writer) {
    droppedSinks.forEach(dropped -> {
      if (dropped.offsets().isPast(start)) {
        throw createDuplicateError(
            writer.target(),
            dropped.sinkName(),
            dropped.isResumable() && writer.plan().readsOnlyEvents()
                ? "a new sink with that name and WITH (startup_mode = 'resume') to continue at its offsets"
                : writer.target().describeReset());
      }
    });
  }

  private void checkOtherSinks(
      Stream<StreamOutput> otherSinks,
      Predicate<SourceInput> isSelected,
      SourceInput input,
      SourceOffsets start,
      SinkTarget target) {
    otherSinks.forEach(other -> {
      if (StreamCatalog.listAllInputs(transaction, other).stream()
          .filter(isSelected)
          .anyMatch(otherInput ->
              other.isRunning()
                  ? hasSameTopic(otherInput, input, start)
                  : DroppedSinkRecorder.getReadOffsets(transaction, other, otherInput)
                      .isPast(start))) {
        throw createOverlapError(target, other);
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

  private static QueryException createOverlapError(SinkTarget target, StreamOutput other) {
    return createDuplicateError(
        target,
        requireNonNull(other.sinkName()).name(),
        other.isTableSink() && other.spec().plan().readsOnlyEvents()
            ? "filters that exclude each other, CREATE OR REPLACE SINK to change its query"
            : "filters that exclude each other");
  }

  private static QueryException createDuplicateError(
      SinkTarget target, String sinkName, String remedy) {
    return new QueryException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "%s would get the events of sink \"%s\" again; use %s, or WITH (%s = true)"
            .formatted(target.describeTarget(), sinkName, remedy, StreamOptions.ALLOW_DUPLICATES));
  }

  private static SinkFilter computeFilter(StreamOutput sink) {
    return SinkFilter.ofPlan(sink.spec().plan());
  }

  private boolean isEmpty(SinkTarget target) {
    return switch (target) {
      case SinkTarget.Table(Relation table) ->
          master.tableStore().loadTable(requireNonNull(table.metadataLocation())).countDataFiles()
              == 0;
      case SinkTarget.Topic(TopicTarget topic) -> staged.isUnusedTopic(topic);
    };
  }
}
