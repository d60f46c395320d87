package io.crossdock.worker.context;

import io.crossdock.exchange.SegmentId;
import io.crossdock.execution.operator.OperatorContext;
import io.crossdock.execution.operator.SpillFile;
import io.crossdock.execution.shuffle.SegmentSpillFile;
import io.crossdock.plan.EvaluationContext;
import io.crossdock.vector.DataType;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryClass;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The {@link OperatorContext} of all drivers of one task. Thread-safe. Closing it frees whatever
 * its operators left behind.
 */
public final class TaskContext implements OperatorContext, AutoCloseable {
  private final WorkerContext worker;
  private final SegmentId spillPrefix;
  private final WorkloadClass workloadClass;
  private final EvaluationContext evaluationContext;
  private final Map<String, Long> metrics = new ConcurrentHashMap<>();
  private final AtomicInteger spillFileCount = new AtomicInteger();

  /**
   * Creates a context; {@code taskId} is unique in the cluster, and starts the names of its spills.
   */
  public TaskContext(
      WorkerContext worker,
      SegmentId taskId,
      WorkloadClass workloadClass,
      EvaluationContext evaluationContext) {
    this.worker = worker;
    this.spillPrefix = new SegmentId(taskId.jobId(), taskId.name() + "-spill");
    this.workloadClass = workloadClass;
    this.evaluationContext = evaluationContext;
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    return evaluationContext;
  }

  @Override
  public WorkloadClass getWorkloadClass() {
    return workloadClass;
  }

  @Override
  public long getGuaranteedBytes() {
    return Math.clamp(
        worker.config().memoryBytes() / worker.config().coreCount() / 24,
        1 << 20,
        OperatorContext.super.getGuaranteedBytes());
  }

  @Override
  public long getWorkingSetBytes() {
    return Math.clamp(
        worker.config().memoryBytes() / worker.config().coreCount() / 6,
        2 << 20,
        OperatorContext.super.getWorkingSetBytes());
  }

  /** Returns the size of a driver's exchange buffer, which scales with the memory per core. */
  public long getBufferBytes(long maximumBytes) {
    return Math.clamp(
        worker.config().memoryBytes() / worker.config().coreCount() / 32, 2 << 20, maximumBytes);
  }

  @Override
  public long getDirectTableBytes() {
    return Math.min(worker.config().memoryBytes() / worker.config().coreCount() / 10, 512 << 20);
  }

  @Override
  public String getJobId() {
    return spillPrefix.jobId();
  }

  @Override
  public MemoryReservation createReservation() {
    return worker.memoryPool().createReservation(MemoryClass.of(workloadClass));
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types, int partitionCount) {
    SegmentId id =
        new SegmentId(spillPrefix.jobId(), spillPrefix.name() + spillFileCount.getAndIncrement());
    return new SegmentSpillFile(
        worker.segmentStore(), id, types, partitionCount, getIoClass(), this);
  }

  @Override
  public void addMetric(String name, long value) {
    metrics.merge(name, value, Long::sum);
  }

  /** Returns a counter, or 0 if nothing was added to it. Thread-safe. */
  public long getMetric(String name) {
    return metrics.getOrDefault(name, 0L);
  }

  @Override
  public void close() {
    if (spillFileCount.get() > 0) {
      worker.segmentStore().deleteSegments(spillPrefix.jobId(), spillPrefix.name());
    }
  }
}
