package io.crossdock.worker.stream;

import io.crossdock.connectors.kafka.EndOffsetMonitor;
import io.crossdock.connectors.kafka.MissingOffsetsException;
import io.crossdock.execution.operator.Resources;
import io.crossdock.execution.stream.Step;
import io.crossdock.execution.stream.StepQueue;
import io.crossdock.plan.SecretCipher;
import io.crossdock.protocol.stream.CheckpointInterval;
import io.crossdock.protocol.stream.StreamCommand;
import io.crossdock.protocol.stream.StreamReport;
import io.crossdock.protocol.stream.TaskPhases;
import io.crossdock.vector.QueryException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads this worker's partitions for all outputs of a job, and injects the barriers. Outputs at the
 * same offsets share a reader. One that is behind has its own until it has caught up, so that it
 * does not delay the others.
 *
 * <p>An output whose joined tables load slowly passes the barriers without events. It gets a
 * bounded reader, of the events that its snapshots are current for, and reads those before it loads
 * newer snapshots.
 */
final class SourceTask extends StreamTask {
  /** The other outputs wait this long for a load, which saves the reader of a short one. */
  private static final Duration MAX_LOAD_WAIT = Duration.ofSeconds(3);

  /**
   * After a wait for a load, a barrier is delayed as long, up to this, so that events get a share.
   */
  private static final Duration MAX_BARRIER_DELAY = Duration.ofSeconds(1);

  private final DeployedJob job;
  private final StepQueue steps = new StepQueue();
  private final List<EventPipeline> pipelines = new ArrayList<>();
  private final List<SharedReader> readers = new ArrayList<>();
  private final Map<String, EndOffsetMonitor> monitorsBySourceId = new HashMap<>();

  private long checkpointId;
  private long eventCount;
  private long recordMillis = -1;
  private int nextReaderIndex;
  private CompletableFuture<?> barrierTimer = CompletableFuture.completedFuture(true);

  SourceTask(DeployedJob job) {
    this.job = job;
  }

  @Override
  void open() {
    Map<Map.Entry<String, OffsetTracker.ReadPosition>, List<EventPipeline>> pipelinesByOffsets =
        new LinkedHashMap<>();
    for (StreamCommand.OutputState output : job.getDeploy().outputs()) {
      if (output.isRewriting()) {
        continue;
      }
      setActiveOutputIds(List.of(output.spec().outputId()));
      for (String sourceId : output.spec().sourceIds()) {
        EventPipeline pipeline = new EventPipeline(job, this, output, sourceId);
        pipelines.add(pipeline);
        monitorsBySourceId.computeIfAbsent(sourceId, this::createMonitor);
        pipelinesByOffsets
            .computeIfAbsent(
                Map.entry(sourceId, pipeline.getReadPosition()), _ -> new ArrayList<>())
            .add(pipeline);
      }
    }
    for (List<EventPipeline> members : pipelinesByOffsets.values()) {
      setActiveOutputIds(members.stream().map(EventPipeline::getOutputId).toList());
      readers.add(new SharedReader(job, members, false));
    }
    addIntervalStart(job.getDeploy().interval());
  }

  @Override
  boolean makeProgress(List<CompletableFuture<?>> blockers) {
    if (!steps.isEmpty()) {
      return runStep(steps, blockers);
    }
    StreamCommand.TriggerCheckpoint trigger =
        addBlocker(barrierTimer.isDone() ? null : barrierTimer, blockers) ? null : takeTrigger();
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
  public void close() {
    Resources.closeAll(
        () -> Resources.closeAll(readers),
        () -> Resources.closeAll(pipelines),
        () -> Resources.closeAll(monitorsBySourceId.values()));
  }

  private EndOffsetMonitor createMonitor(String sourceId) {
    return new EndOffsetMonitor(
        new SecretCipher(job.getWorker().config().nodeSecret())
            .decryptOptions(Objects.requireNonNull(job.getDeploy().sources().get(sourceId))));
  }

  /** Returns the progress of each output at the barrier that precedes the interval {@code next}. */
  private List<StreamReport.OutputProgress> takeProgress(CheckpointInterval next) {
    List<StreamReport.OutputProgress> progress = new ArrayList<>();
    for (SharedReader reader : readers) {
      String sourceId = reader.getPipelines().getFirst().getSourceId();
      progress.addAll(
          reader.takeProgress(next, Objects.requireNonNull(monitorsBySourceId.get(sourceId))));
    }
    monitorsBySourceId.forEach((sourceId, monitor) ->
        monitor.setPartitionIds(
            pipelines.stream()
                .filter(pipeline -> pipeline.getSourceId().equals(sourceId))
                .flatMap(pipeline -> pipeline.getMonitoredPartitionIds().stream())
                .collect(Collectors.toSet())));
    return progress;
  }

  private boolean readChunk(SharedReader reader, List<CompletableFuture<?>> blockers) {
    setActiveOutputIds(reader.getOutputIds());
    PipelineGroup stages = reader.getPipelines().getFirst().getStages();
    if (stages.isLoading()) {
      return !addBlocker(stages.continueLoad(), blockers);
    }
    if (reader.isFinished()) {
      Resources.closeAll(
          readers.set(
              readers.indexOf(reader),
              stages.hasNewTables()
                  ? createBoundedReader(reader.getPipelines())
                  : new SharedReader(job, reader.getPipelines(), false)));
      if (stages.hasNewTables()) {
        stages.startLoad();
      }
      return true;
    }
    List<SharedReader.Events> decoded;
    try {
      decoded = reader.pollEvents();
    } catch (MissingOffsetsException e) {
      setActiveOutputIds(reader.listOutputsAtPosition(e.getPartitionIds()));
      throw e;
    }
    if (decoded.isEmpty()) {
      return !addBlocker(reader.getBlockingFuture(), blockers);
    }
    SequencedMap<String, QueryException> errors =
        reader.findFatalErrors(decoded.getFirst().chunk());
    if (!errors.isEmpty()) {
      setActiveOutputIds(List.copyOf(errors.keySet()));
      throw errors.sequencedValues().getFirst();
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
    long waitNanos = measureTriggerDelayNanos();
    long startNanos = System.nanoTime();
    List<CompletableFuture<List<StreamReport.AppendedFiles>>> results = new ArrayList<>();
    List<StreamReport.OutputProgress> offsets = takeProgress(trigger.nextInterval());

    addForEach(pipelines, pipeline -> results.add(pipeline.getStages().endInterval(steps)));
    steps.addAction(() -> {
      long cpuNanos = takeCpuNanos();
      long barrierNanos = System.nanoTime();
      Map<String, Boolean> reachability = new HashMap<>();
      for (SharedReader reader : readers) {
        reader
            .isReachable()
            .ifPresent(isReachable ->
                reachability.merge(
                    reader.getPipelines().getFirst().getSourceId(),
                    isReachable,
                    Boolean::logicalAnd));
      }
      long intervalEventCount = eventCount;
      eventCount = 0;
      long intervalRecordMillis = recordMillis;
      recordMillis = -1;
      long firstUnloadedId =
          pipelines.stream()
              .mapToLong(pipeline -> pipeline.getStages().getFirstUnloadedId())
              .min()
              .orElse(Long.MAX_VALUE);
      // The next interval starts while the files of this one become durable.
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
          .thenRun(() ->
              job.sendAcknowledgement(
                  new StreamReport.SourceCheckpointed(
                      job.getEpoch(),
                      trigger.checkpointId(),
                      job.getDeploy().workerIndex(),
                      offsets,
                      results.stream().flatMap(files -> files.join().stream()).toList(),
                      reachability,
                      intervalRecordMillis,
                      firstUnloadedId,
                      intervalEventCount,
                      cpuNanos,
                      new TaskPhases(
                          waitNanos, barrierNanos - startNanos, System.nanoTime() - barrierNanos))))
          .exceptionally(failure -> {
            job.reportFailure(List.of(), failure);
            return null;
          });
      setActiveOutputIds(List.of());
      mergeReaders();
    });
    addIntervalStart(trigger.nextInterval());
  }

  private void addIntervalStart(CheckpointInterval interval) {
    checkpointId = interval.checkpointId();
    long startNanos = System.nanoTime();
    addForEach(
        pipelines,
        pipeline -> {
          pipeline.getStages().startInterval(interval);
          if (!pipeline.getStages().hasNewTables()) {
            return;
          }
          SharedReader reader = findReader(pipeline);
          if (reader.isBounded()) {
            reader.cancelUnlessStarted();
          } else {
            pipeline.getStages().startLoad();
            steps.addStep(new LoadWait(pipeline, startNanos));
          }
        });
  }

  private SharedReader findReader(EventPipeline pipeline) {
    return readers.stream()
        .filter(reader -> reader.getPipelines().contains(pipeline))
        .findFirst()
        .orElseThrow();
  }

  private void moveToBoundedReader(EventPipeline pipeline) {
    SharedReader shared = findReader(pipeline);
    readers.remove(shared);
    shared.close();
    List<EventPipeline> others =
        shared.getPipelines().stream().filter(other -> !other.equals(pipeline)).toList();
    if (!others.isEmpty()) {
      readers.add(new SharedReader(job, others, false));
    }
    readers.add(createBoundedReader(List.of(pipeline)));
  }

  /** The next barrier can bring newer tables, so it waits for the reader's end offsets. */
  private SharedReader createBoundedReader(List<EventPipeline> members) {
    SharedReader reader = new SharedReader(job, members, true);
    delayBarrier(
        CompletableFuture.anyOf(reader.getStartFuture(), startTimer(MAX_LOAD_WAIT.toNanos())));
    return reader;
  }

  private void delayBarrier(CompletableFuture<?> future) {
    barrierTimer = CompletableFuture.allOf(barrierTimer, future);
  }

  private static CompletableFuture<?> startTimer(long nanos) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, nanos, TimeUnit.NANOSECONDS);
  }

  private void addForEach(List<EventPipeline> targets, Consumer<EventPipeline> action) {
    for (EventPipeline pipeline : targets) {
      steps.addAction(() -> {
        setActiveOutputIds(List.of(pipeline.getOutputId()));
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
                      .toList(),
                  false);
          Resources.closeAll(readers.set(j, merged), readers.remove(i));
          break;
        }
      }
    }
  }

  /** Runs a load until it ends, or for {@link #MAX_LOAD_WAIT}. */
  private final class LoadWait implements Step {
    private final EventPipeline pipeline;
    private final long intervalStartNanos;
    private final CompletableFuture<?> timer = startTimer(MAX_LOAD_WAIT.toNanos());
    private @Nullable CompletableFuture<?> blocker;

    LoadWait(EventPipeline pipeline, long intervalStartNanos) {
      this.intervalStartNanos = intervalStartNanos;
      this.pipeline = pipeline;
    }

    @Override
    public boolean runOnce() {
      if (pipeline.getStages().isLoading()) {
        if (!timer.isDone()) {
          blocker = pipeline.getStages().continueLoad();
          return false;
        }
        moveToBoundedReader(pipeline);
      }
      delayBarrier(
          startTimer(
              Math.min(System.nanoTime() - intervalStartNanos, MAX_BARRIER_DELAY.toNanos())));
      return true;
    }

    @Override
    public @Nullable CompletableFuture<?> getBlockingFuture() {
      return blocker == null ? null : CompletableFuture.anyOf(blocker, timer);
    }
  }
}
