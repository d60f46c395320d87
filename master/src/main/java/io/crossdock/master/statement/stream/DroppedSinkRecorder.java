package io.crossdock.master.statement.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.metadata.MetadataTransaction;
import io.crossdock.metadata.MetadataView;
import io.crossdock.metastore.catalog.Relation;
import io.crossdock.metastore.stream.DroppedSink;
import io.crossdock.metastore.stream.Outbox;
import io.crossdock.metastore.stream.RelationIndex;
import io.crossdock.metastore.stream.SinkFilter;
import io.crossdock.metastore.stream.SinkTargets;
import io.crossdock.metastore.stream.SourceInput;
import io.crossdock.metastore.stream.StreamCatalog;
import io.crossdock.metastore.stream.StreamOptions;
import io.crossdock.metastore.stream.StreamOutput;
import io.crossdock.metastore.stream.ViewCursor;
import io.crossdock.plan.stream.SourceOffsets;
import io.crossdock.plan.stream.StreamPlan;
import io.crossdock.plan.stream.TopicTarget;
import io.crossdock.sql.Statement;
import io.crossdock.sql.api.SqlParser;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Stores the ranges of events that a sink leaves in its target. */
final class DroppedSinkRecorder {
  private record InputRange(
      String sourceId, String sourceName, SourceOffsets start, SourceOffsets end) {}

  private final MetadataTransaction transaction;

  DroppedSinkRecorder(MetadataTransaction transaction) {
    this.transaction = transaction;
  }

  /**
   * Returns the offsets of {@code input} that {@code sink} has read. Those of a view's input lag
   * behind the view's own while the sink is stopped.
   */
  static SourceOffsets getReadOffsets(MetadataView view, StreamOutput sink, SourceInput input) {
    return input.outputId().equals(sink.getId())
        ? StreamCatalog.getOffsets(view, input)
        : requireNonNull(ViewCursor.findOffsets(view, sink).get(input.sourceId()));
  }

  /**
   * Returns the ids, by name, of the tables that {@code plan} scans. It has the tables of each view
   * whose changes the plan reads instead of that view.
   */
  static Map<String, String> listBaseTables(
      MetadataView view, StreamPlan plan, Map<String, String> joinedTableIds) {
    List<StreamOutput> ancestors =
        plan.listViewIds().stream()
            .map(viewId -> view.get(StreamCatalog.OUTPUTS, viewId).orElseThrow())
            .flatMap(parent -> StreamCatalog.listWithAncestors(view, parent).stream())
            .toList();
    Map<String, String> tableIdsByName = new TreeMap<>(joinedTableIds);
    ancestors.forEach(ancestor -> tableIdsByName.putAll(ancestor.joinedTableIds()));
    tableIdsByName.values().removeAll(ancestors.stream().map(StreamOutput::tableId).toList());
    return tableIdsByName;
  }

  static boolean allowsDuplicates(StreamOutput sink) {
    TopicTarget topic = sink.spec().topic();
    return StreamOptions.allowsDuplicates(
        topic != null
            ? topic.connection().options()
            : ((Statement.CreateSink) SqlParser.parseStatements(sink.sql()).getFirst().statement())
                .options());
  }

  /** Records a sink that stops writing its target, and removes the records of dropped tables. */
  void recordDrop(StreamOutput sink, boolean discardsMessages) {
    RelationIndex relations = new RelationIndex(transaction.getSnapshot());
    transaction
        .getSnapshot()
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((key, dropped) -> {
          if (!dropped.isOfKafkaSink()
              && dropped.listTableNames().stream()
                  .allMatch(name -> relations.findByNameOrId(name, dropped.tableId()).isEmpty())) {
            transaction.remove(StreamCatalog.DROPPED_SINKS, key);
          }
        });
    recordRanges(sink, false, sink.spec().plan().readsOnlyEvents() && !discardsMessages);
    SinkTargets.removeFormerNames(transaction, sink.getId());
  }

  /** Records a sink that continues in the same table with another filter. */
  void recordReplacement(StreamOutput sink) {
    recordRanges(sink, true, sink.spec().plan().readsOnlyEvents());
  }

  /** Records that a new Kafka sink continues {@code predecessors}. */
  void recordResumption(List<DroppedSink> predecessors) {
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((key, dropped) -> {
          if (predecessors.contains(dropped)) {
            transaction.put(StreamCatalog.DROPPED_SINKS, key, dropped.markSuperseded());
          }
        });
  }

  private void recordRanges(StreamOutput sink, boolean isReplaced, boolean isResumable) {
    List<String> names = listTargetNames(sink);
    if (names.isEmpty()) {
      return;
    }
    SinkFilter filter = SinkFilter.ofPlan(sink.spec().plan());
    String key =
        sink.getId() + "/" + sink.tableId() + (isReplaced ? "/" + filter.fingerprint() : "");
    List<SourceInput> inputs = StreamCatalog.listAllInputs(transaction, sink);
    // A sink that reads only tables has one range without offsets.
    List<InputRange> inputRanges =
        inputs.isEmpty()
            ? List.of(new InputRange("", "", SourceOffsets.UNRESOLVED, SourceOffsets.UNRESOLVED))
            : inputs.stream().map(input -> readInputRange(sink, input)).toList();
    TopicTarget topic = sink.spec().topic();
    Map<String, DroppedSink> ranges = new LinkedHashMap<>();
    for (InputRange input : inputRanges) {
      DroppedSink.Details details =
          new DroppedSink.Details(
              sink.getId(),
              sink.errorTableId(),
              input.sourceId(),
              input.sourceName(),
              isResumable,
              requireNonNull(filter.condition()),
              inputs.isEmpty()
                  ? listBaseTables(transaction, sink.spec().plan(), sink.joinedTableIds())
                  : Map.of(),
              topic == null ? null : topic.findClusterId(),
              topic == null
                  ? List.of()
                  : topic.listPredecessorsAfterDrop(
                      Outbox.getPublishedId(transaction.getSnapshot(), sink.getId()),
                      inputs.size()));
      ranges.put(
          ranges.isEmpty() ? key : key + "/" + ranges.size(),
          new DroppedSink(
              requireNonNull(sink.sinkName()).name(),
              sink.isTableSink() ? sink.tableId() : names.getFirst(),
              names.getFirst(),
              input.end(),
              input.start(),
              filter.fingerprint(),
              allowsDuplicates(sink),
              isReplaced,
              false,
              null,
              names.stream().skip(1).toList(),
              details));
    }
    // The ranges are stored last, because two of one topic would count as each other's successor.
    Set<String> sourceIds = inputs.stream().map(SourceInput::sourceId).collect(Collectors.toSet());
    // A Kafka sink that has resumed some sources of another leaves the others to further sinks.
    Predicate<DroppedSink> awaitsSuccessor =
        earlier ->
            topic != null
                && StreamOptions.isResumed(topic.connection().options())
                && !earlier.isSuperseded()
                && earlier.details() != null
                && !sourceIds.contains(earlier.details().sourceId());
    ranges.values().forEach(range -> retirePredecessors(range, awaitsSuccessor));
    ranges.forEach(
        (rangeKey, range) -> transaction.put(StreamCatalog.DROPPED_SINKS, rangeKey, range));
  }

  private InputRange readInputRange(StreamOutput sink, SourceInput input) {
    return new InputRange(
        input.sourceId(),
        transaction.get(StreamCatalog.SOURCES, input.sourceId()).orElseThrow().name(),
        StreamCatalog.getStartOffsets(transaction, input),
        getReadOffsets(transaction, sink, input));
  }

  /** Returns the committed name first, and none if the target cannot have a record. */
  private List<String> listTargetNames(StreamOutput sink) {
    TopicTarget topic = sink.spec().topic();
    if (topic != null) {
      return List.of(SinkTargets.describeTopic(topic));
    }
    return Stream.concat(
            Stream.of(
                    StreamCatalog.findRelationById(transaction.getSnapshot(), sink.tableId()),
                    StreamCatalog.readCurrentRelation(transaction, sink.tableId()))
                .flatMap(Optional::stream)
                .map(Relation::getQualifiedName),
            SinkTargets.listFormerNames(transaction, sink).stream())
        .distinct()
        .toList();
  }

  private void retirePredecessors(DroppedSink range, Predicate<DroppedSink> isKept) {
    markPredecessor(range);
    transaction
        .list(StreamCatalog.DROPPED_SINKS)
        .forEach((key, earlier) -> {
          if (range.isSuccessorOf(earlier) && !isKept.test(earlier)) {
            transaction.remove(StreamCatalog.DROPPED_SINKS, key);
          }
        });
  }

  /** If several sinks ended where {@code range} starts, the one that it continued is unknown. */
  private void markPredecessor(DroppedSink range) {
    if (range.isReplaced()
        || range.isOfKafkaSink()
        || !range.offsets().isPast(range.startOffsets())) {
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
}
