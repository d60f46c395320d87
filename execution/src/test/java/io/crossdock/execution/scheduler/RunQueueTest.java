package io.crossdock.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.vector.WorkloadClass;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final long QUANTUM_NANOS = 2_000_000;

  private final RunQueue<RunQueue.Job> queue = new RunQueue<>();

  @Test
  void saturatedClassesGetTheirMinimumShares() {
    List<RunQueue.Job> jobs = Stream.of(WorkloadClass.values()).map(this::addJob).toList();
    runQuanta(1000);
    assertThat(jobs.get(0).cpuNanos / QUANTUM_NANOS).isBetween(540L, 560L);
    assertThat(jobs.get(1).cpuNanos / QUANTUM_NANOS).isBetween(245L, 255L);
    assertThat(jobs.get(2).cpuNanos / QUANTUM_NANOS).isBetween(195L, 205L);
  }

  @Test
  void newQueryRunsUntilItHasCaughtUp() {
    RunQueue.Job oldJob = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(50);
    RunQueue.Job newJob = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(50);
    assertThat(newJob.cpuNanos).isEqualTo(oldJob.cpuNanos);
  }

  @Test
  void newStreamTakesTurnsWithAnOldOne() {
    addJob(WorkloadClass.STREAM);
    runQuanta(50);
    RunQueue.Job newJob = addJob(WorkloadClass.STREAM);
    runQuanta(50);
    assertThat(newJob.cpuNanos / QUANTUM_NANOS).isBetween(24L, 26L);
  }

  @Test
  void startedQueryTaskPrecedesQueuedOnes() {
    RunQueue<String> tasks = new RunQueue<>();
    RunQueue.Job job = new RunQueue.Job(WorkloadClass.BATCH);
    tasks.addTask(job, "queued", false);
    tasks.addTask(job, "started", true);
    assertThat(Arrays.asList(tasks.pollTask(), tasks.pollTask(), tasks.pollTask()))
        .containsExactly("started", "queued", null);
  }

  private RunQueue.Job addJob(WorkloadClass workloadClass) {
    RunQueue.Job job = new RunQueue.Job(workloadClass);
    queue.addTask(job, job, false);
    return job;
  }

  private void runQuanta(int count) {
    for (int i = 0; i < count; i++) {
      RunQueue.Job job = queue.pollTask();
      queue.addTask(job, job, true);
      queue.chargeQuantum(job, QUANTUM_NANOS);
    }
  }
}
