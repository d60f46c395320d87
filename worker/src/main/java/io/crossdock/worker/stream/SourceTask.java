package io.crossdock.worker.stream;

import io.crossdock.connectors.kafka.MissingOffsetsException;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads this worker's partitions for all outputs of a job, and injects the barriers. Outputs at the
 * same offsets share a reader. One that is behind has its own until it has caught up, so that it
 * does not delay the others.
 */
final class SourceTask extends StreamTask {
  private final DeployedJob job;
  private final StepQueue steps = new StepQueue();
  private final List<EventPipeline> pipelines = new ArrayList<>();
  private final List<SharedReader> readers = new ArrayList<>();
  private List<String> activeOutputIds = List.of();
  private long checkpointId;
  private long eventCount;
  private long recordMillis = -1;
  private int nextReaderIndex;

  SourceTask(DeployedJob job) {
    this.job = job;
  }

  @Override
  void open() {
    Map<OffsetTracker.ReadPosition, List<EventPipeline>> pipelinesByOffsets = new LinkedHashMap<>();
    for (StreamCommand.OutputState output : job.getDeploy().outputs()) {
      activeOutputIds = List.of(output.spec().outputId());
      EventPipeline pipeline = new EventPipeline(job, output);
      pipelines.add(pipeline);
      pipelinesByOffsets
          .computeIfAbsent(pipeline.getReadPosition(), _ -> new ArrayList<>())
          .add(pipeline);
    }
    for (List<EventPipeline> members : pipelinesByOffsets.values()) {
      activeOutputIds = members.stream().map(EventPipeline::getOutputId).toList();
      readers.add(new SharedReader(job, members));
    }
    addIntervalStart(job.getDeploy().interval());
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    if (!steps.isEmpty()) {
      return runStep(steps, blockers);
    }
    StreamCommand.TriggerCheckpoint trigger = takeTrigger();
    if (trigger != null) {
      addCheckpoint(trigger);
      return true;
    }
    for (int i = 0; i < readers.size(); i++) {
      nextReaderIndex = (nextReaderIndex + 1) % readers.size();
      if (readChunk(readers.get(nextReaderIndex), blockers)) {
        return true;
      }
    }
    return false;
  }

  @Override
  List<String> getActiveOutputIds() {
    return activeOutputIds;
  }

  @Override
  public void close() {
    Resources.closeAll(() -> Resources.closeAll(readers), () -> Resources.closeAll(pipelines));
  }

  private boolean readChunk(SharedReader reader, List<CompletableFuture<?>> blockers) {
    activeOutputIds = reader.getOutputIds();
    List<SharedReader.Events> decoded;
    try {
      decoded = reader.pollEvents();
    } catch (MissingOffsetsException e) {
      activeOutputIds = reader.listOutputsAtPosition(e.getPartitionIds());
      throw e;
    }
    if (decoded.isEmpty()) {
      return !addBlocker(reader.getBlockingFuture(), blockers);
    }
    eventCount += decoded.getFirst().rows().rowCount();
    recordMillis = Math.max(recordMillis, decoded.getFirst().chunk().getLastTimestampMillis());
    for (SharedReader.Events events : decoded) {
      addForEach(events.pipelines(), pipeline -> pipeline.addEvents(events, steps));
    }
    return true;
  }

  private void addCheckpoint(StreamCommand.TriggerCheckpoint trigger) {
    if (trigger.checkpointId() != checkpointId) {
      throw new IllegalStateException(
          "the trigger of checkpoint %d arrived in the interval of checkpoint %d"
              .formatted(trigger.checkpointId(), checkpointId));
    }
    List<CompletableFuture<StreamReport.OutputProgress>> results = new ArrayList<>();
    long watermarkMicros =
        readers.stream().mapToLong(SharedReader::takeWatermarkMicros).min().orElseThrow();
    addForEach(
        pipelines,
        pipeline ->
            results.add(
                pipeline
                    .endInterval(steps)
                    .whenComplete((_, failure) -> {
                      if (failure != null) {
                        job.reportFailure(List.of(pipeline.getOutputId()), failure);
                      }
                    })));
    steps.addAction(() -> {
      long cpuNanos = takeCpuNanos();
      long intervalEventCount = eventCount;
      eventCount = 0;
      long intervalRecordMillis = recordMillis;
      recordMillis = -1;
      // The next interval starts while the files of this one become durable.
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
          .thenRun(() ->
              job.sendReport(
                  new StreamReport.SourceCheckpointed(
                      job.getEpoch(),
                      trigger.checkpointId(),
                      job.getDeploy().workerIndex(),
                      results.stream().map(CompletableFuture::join).toList(),
                      watermarkMicros,
                      intervalRecordMillis,
                      intervalEventCount,
                      cpuNanos)))
          .exceptionally(failure -> {
            job.reportFailure(List.of(), failure);
            return null;
          });
      activeOutputIds = List.of();
      mergeReaders();
    });
    addIntervalStart(trigger.nextInterval());
  }

  private void addIntervalStart(CheckpointInterval interval) {
    checkpointId = interval.checkpointId();
    addForEach(pipelines, pipeline -> pipeline.startInterval(interval, steps));
  }

  private void addForEach(List<EventPipeline> targets, Consumer<EventPipeline> action) {
    for (EventPipeline pipeline : targets) {
      steps.addAction(() -> {
        activeOutputIds = List.of(pipeline.getOutputId());
        action.accept(pipeline);
      });
    }
  }

  private void mergeReaders() {
    for (int i = readers.size() - 1; i > 0; i--) {
      for (int j = 0; j < i; j++) {
        if (readers.get(i).isNear(readers.get(j))) {
          SharedReader merged =
              new SharedReader(
                  job,
                  Stream.concat(
                          readers.get(j).getPipelines().stream(),
                          readers.get(i).getPipelines().stream())
                      .toList());
          Resources.closeAll(readers.set(j, merged), readers.remove(i));
          break;
        }
      }
    }
  }
}
