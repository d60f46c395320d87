package io.crossdock.worker.stream;

import static java.util.Objects.requireNonNull;

import io.crossdock.connectors.json.JsonDecoder;
import io.crossdock.connectors.kafka.EndOffsetMonitor;
import io.crossdock.connectors.kafka.LogPosition;
import io.crossdock.connectors.kafka.RecordChunk;
import io.crossdock.connectors.kafka.RecordDecoder;
import io.crossdock.connectors.kafka.TopicReader;
import io.crossdock.execution.operator.Resources;
import io.crossdock.plan.EventFormat;
import io.crossdock.plan.SecretCipher;
import io.crossdock.plan.SourceDefinition;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.RowBatch;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches and decodes each record once for several outputs, starting at the lowest of their
 * offsets. Outputs that were created before and after an {@code ADD COLUMN} share the fetch, but
 * not the decoder. Not thread-safe.
 */
final class SharedReader implements AutoCloseable {
  /** The chunk, its decompressed batch and its decoded columns, as a multiple of the chunk. */
  private static final int CHUNK_COPY_COUNT = 4;

  /**
   * Decoded records of one partition, valid until the next poll.
   *
   * @param pipelines the outputs for which they were decoded
   * @param rows the valid records, with the source columns {@code columnNames}
   * @param recordIndexes the index in {@code chunk} of each row
   */
  record Events(
      List<EventPipeline> pipelines,
      @Nullable String topicId,
      RecordChunk chunk,
      List<String> columnNames,
      RowBatch rows,
      int[] recordIndexes,
      List<JsonDecoder.RecordError> errors) {}

  /** The outputs for which the same source columns are declared, and their decoder. */
  private record DecodingGroup(
      List<EventPipeline> pipelines, List<String> columnNames, RecordDecoder decoder) {}

  private final List<EventPipeline> pipelines;
  private List<String> outputIds;
  private final List<DecodingGroup> groups;
  private final TopicReader reader;
  private final MemoryReservation memory;

  private final boolean isBounded;
  private final CompletableFuture<?> startFuture;
  private boolean isCancelled;

  /** Those of the latest chunk, by output id. */
  private final Map<String, QueryException> schemaErrors = new LinkedHashMap<>();

  /** A bounded reader returns only the records that the topic has now. */
  SharedReader(LocalDeployment deployment, List<EventPipeline> pipelines, boolean isBounded) {
    this.isBounded = isBounded;

    memory = deployment.getWorker().memoryPool().createReservation(MemoryClass.STREAM);
    this.pipelines = new ArrayList<>(pipelines);
    String sourceId = pipelines.getFirst().getSourceId();
    SourceDefinition source = requireNonNull(deployment.getDeploy().sources().get(sourceId));
    outputIds = pipelines.stream().map(EventPipeline::getOutputId).toList();
    groups =
        pipelines.stream()
            .collect(
                Collectors.groupingBy(
                    pipeline ->
                        Map.entry(
                            pipeline.getSource().columns(),
                            EventFormat.parseOptions(pipeline.getSource().options())),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()
            .stream()
            .map(members -> createGroup(members, source))
            .collect(Collectors.toCollection(ArrayList::new));
    Map<Integer, LogPosition> startPositions = new HashMap<>();
    Map<Integer, Long> schemaFingerprints = new HashMap<>();
    for (EventPipeline pipeline : pipelines) {
      schemaFingerprints.putAll(pipeline.getOffsets().schemaFingerprints());
      pipeline
          .getOffsets()
          .positions()
          .keySet()
          .forEach(
              partitionId -> startPositions.computeIfAbsent(partitionId, this::findLowestPosition));
    }
    String topicId =
        pipelines.stream()
            .map(pipeline -> pipeline.getOffsets().topicId())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    reader =
        new TopicReader(
            new SecretCipher(deployment.getWorker().config().nodeSecret()).decryptOptions(source),
            topicId,
            partitionId -> deployment.isLocalPartition(sourceId, partitionId),
            startPositions,
            schemaFingerprints,
            isBounded);
    startFuture =
        Objects.requireNonNullElse(
            reader.getBlockingFuture(), CompletableFuture.completedFuture(true));
  }

  /** See {@link TopicReader#isReachable}. */
  Optional<Boolean> isReachable() {
    return reader.isReachable();
  }

  /** Returns the progress of one output at the barrier that precedes the interval {@code next}. */
  StreamReport.OutputProgress takeProgress(
      EventPipeline pipeline, CheckpointInterval next, EndOffsetMonitor monitor) {
    monitor.updateLeaders(reader);
    return pipeline.takeProgress(
        next,
        reader.getPartitionCount(),
        monitor.getConfirmedEnds(),
        reader.getTombstoneRetentionMillis());
  }

  /**
   * Stops serving {@code removed}. Returns false if the reader can be behind all remaining outputs,
   * which must not fail for the records that only a removed one needed.
   */
  boolean removePipelines(Set<EventPipeline> removed) {
    Set<OffsetTracker.ReadPosition> removedPositions =
        pipelines.stream()
            .filter(removed::contains)
            .map(EventPipeline::getReadPosition)
            .collect(Collectors.toCollection(HashSet::new));
    pipelines.removeAll(removed);
    groups.forEach(group -> group.pipelines().removeAll(removed));
    groups.removeIf(group -> group.pipelines().isEmpty());
    outputIds = pipelines.stream().map(EventPipeline::getOutputId).toList();
    pipelines.forEach(pipeline -> removedPositions.remove(pipeline.getReadPosition()));
    return removedPositions.isEmpty();
  }

  boolean isBounded() {
    return isBounded;
  }

  /** Returns a future that completes after a bounded reader has fixed its end offsets. */
  CompletableFuture<?> getStartFuture() {
    return startFuture;
  }

  /** Finishes a bounded reader whose end offsets could include records that arrive from now on. */
  void cancelUnlessStarted() {
    isCancelled |= !startFuture.isDone();
  }

  boolean isFinished() {
    return isCancelled || reader.isFinished();
  }

  /** At equal offsets, the oldest known leader epoch reveals the most truncations. */
  private LogPosition findLowestPosition(int partitionId) {
    return pipelines.stream()
        .map(pipeline -> pipeline.getPosition(partitionId))
        .min(
            Comparator.comparingLong(LogPosition::nextOffset)
                .thenComparing(LogPosition::leaderEpoch, Integer::compareUnsigned))
        .orElseThrow();
  }

  /** Returns the outputs that are at the reader's position in one of {@code partitionIds}. */
  List<String> listOutputsAtPosition(Set<Integer> partitionIds) {
    return partitionIds.stream()
        .flatMap(partitionId -> {
          LogPosition lowest = findLowestPosition(partitionId);
          return pipelines.stream()
              .filter(pipeline -> pipeline.getPosition(partitionId).equals(lowest));
        })
        .map(EventPipeline::getOutputId)
        .distinct()
        .toList();
  }

  private static DecodingGroup createGroup(List<EventPipeline> members, SourceDefinition current) {
    SourceDefinition declared =
        EventFormat.adoptCheckedUnits(members.getFirst().getSource(), current);
    List<String> columnNames =
        Stream.concat(
                Stream.ofNullable(declared.eventTimeColumn()),
                members.stream().flatMap(pipeline -> pipeline.getColumnNames().stream()))
            .distinct()
            .toList();
    return new DecodingGroup(
        new ArrayList<>(members), columnNames, new RecordDecoder(declared, columnNames));
  }

  List<String> getOutputIds() {
    return outputIds;
  }

  /** Returns the next chunk as each group of outputs sees it, or an empty list if none is ready. */
  List<Events> pollEvents() {
    RecordChunk chunk = reader.pollChunk();
    if (chunk == null) {
      return List.of();
    }
    schemaErrors.clear();
    for (EventPipeline pipeline : pipelines) {
      pipeline
          .checkSchemaVersions(chunk)
          .ifPresent(error -> schemaErrors.put(pipeline.getOutputId(), error));
    }
    memory.forceResize(
        reader.estimateFetchedBytes() + CHUNK_COPY_COUNT * chunk.getPayloads().getRetainedBytes());
    // A group's decoder can shorten the chunk that the groups before it have decoded.
    while (true) {
      int recordCount = chunk.getRecordCount();
      List<Events> events = groups.stream().map(group -> decodeChunk(group, chunk)).toList();
      if (groups.size() == 1 || chunk.getRecordCount() == recordCount) {
        return events;
      }
    }
  }

  /** Returns, by output id, the errors of the outputs that the latest {@code chunk} stops. */
  SequencedMap<String, QueryException> findFatalErrors(RecordChunk chunk) {
    SequencedMap<String, QueryException> errors = new LinkedHashMap<>(schemaErrors);
    for (DecodingGroup group : groups) {
      for (EventPipeline pipeline : group.pipelines()) {
        group
            .decoder()
            .findFatalError(chunk, pipeline.getPosition(chunk.getPartitionId()).nextOffset())
            .ifPresent(error -> errors.put(pipeline.getOutputId(), error));
      }
    }
    return errors;
  }

  private Events decodeChunk(DecodingGroup group, RecordChunk chunk) {
    RecordDecoder.DecodedChunk decoded = group.decoder().decodeChunk(chunk);

    return new Events(
        group.pipelines(),
        reader.getTopicId(),
        chunk,
        group.columnNames(),
        decoded.rows(),
        decoded.recordIndexes(),
        decoded.errors());
  }

  @Nullable CompletableFuture<?> getBlockingFuture() {
    return reader.getBlockingFuture();
  }

  @Override
  public void close() {
    Resources.closeAll(reader, memory);
  }
}
