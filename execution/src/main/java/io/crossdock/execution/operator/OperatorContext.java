package io.crossdock.execution.operator;

import io.crossdock.plan.EvaluationContext;
import io.crossdock.storage.IoClass;
import io.crossdock.vector.DataType;
import io.crossdock.vector.WorkloadClass;
import io.crossdock.vector.memory.MemoryReservation;
import java.util.List;

/** The services that a task offers its operators. */
public interface OperatorContext {
  EvaluationContext getEvaluationContext();

  WorkloadClass getWorkloadClass();

  default IoClass getIoClass() {
    return getWorkloadClass() == WorkloadClass.BATCH ? IoClass.BATCH : IoClass.QUERY;
  }

  /** Returns the id under which the task's blob store requests are counted. */
  default String getJobId() {
    return "";
  }

  /** Returns an empty reservation in the task's memory class, which the caller closes. */
  MemoryReservation createReservation();

  /**
   * Returns the memory that an operator may use even if the pool is exhausted, so that it makes
   * progress.
   */
  default long getGuaranteedBytes() {
    return 4 << 20;
  }

  /** Returns the size to which an operator limits a table that it can flush or partition. */
  default long getWorkingSetBytes() {
    return 48 << 20;
  }

  /**
   * Returns the limit of a table that dense keys address, which gains nothing from partitioning.
   */
  default long getDirectTableBytes() {
    return getWorkingSetBytes();
  }

  /** Returns an empty spill file for rows of {@code types}, which the caller closes. */
  SpillFile createSpillFile(List<DataType> types, int partitionCount);

  /** Adds {@code value} to the task's counter {@code name}. Not for per-row use. */
  void addMetric(String name, long value);
}
