package io.crossdock.execution.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.plan.CpuShare;
import io.crossdock.vector.WorkloadClass;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunQueueTest {
  private static final long QUANTUM_NANOS = 2_000_000;

  private RunQueue<RunQueue.Job> queue = new RunQueue<>(4, CpuScheduler.DEFAULT_BATCH_SHARE);

  @Test
  void saturatedClassesGetTheirMinimumShares() {
    List<RunQueue.Job> jobs = Stream.of(WorkloadClass.values()).map(this::addJob).toList();
    long initialBatchNanos = 250_000_000;
    jobs.get(2).cpuNanos = initialBatchNanos;
    runQuanta(1000);
    assertThat(jobs.get(0).cpuNanos / QUANTUM_NANOS).isBetween(540L, 560L);
    assertThat(jobs.get(1).cpuNanos / QUANTUM_NANOS).isBetween(245L, 255L);
    assertThat((jobs.get(2).cpuNanos - initialBatchNanos) / QUANTUM_NANOS).isBetween(195L, 205L);
  }

  @ParameterizedTest
  @CsvSource({"INTERACTIVE, 250", "BATCH, 500"})
  void oldestJobAdvancesWhileShortJobsKeepArriving(
      WorkloadClass workloadClass, long expectedQuantumCount) {
    RunQueue.Job oldJob = addJob(workloadClass);
    addJob(workloadClass);
    for (int i = 0; i < 1000; i++) {
      RunQueue.Job job = queue.pollTask(false);
      if (job.equals(oldJob)) {
        queue.addTask(job, job, true);
      } else {
        addJob(workloadClass);
      }
      queue.chargeQuantum(job, QUANTUM_NANOS);
    }
    assertThat(oldJob.cpuNanos / QUANTUM_NANOS)
        .isBetween(expectedQuantumCount - 2, expectedQuantumCount + 2);
  }

  @Test
  void oldestJobIncursNoDebtBetweenItsTasks() {
    RunQueue.Job oldJob = addJob(WorkloadClass.INTERACTIVE);
    oldJob.cpuNanos = 1000 * QUANTUM_NANOS;
    queue.removeTask(oldJob, oldJob);
    addJob(WorkloadClass.INTERACTIVE);
    runQuanta(100);
    queue.addTask(oldJob, oldJob, false);
    runQuanta(2);
    assertThat(oldJob.cpuNanos / QUANTUM_NANOS).isEqualTo(1001);
  }

  @Test
  void longQuantumOfAnotherJobDoesNotLetTheOldestJobDelayNewQueries() {
    RunQueue.Job oldJob = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(50);
    RunQueue.Job slowJob = addJob(WorkloadClass.INTERACTIVE);
    assertThat(queue.pollTask(false)).isSameAs(slowJob);
    queue.chargeQuantum(slowJob, 30_000 * QUANTUM_NANOS);
    RunQueue.Job newJob = addJob(WorkloadClass.INTERACTIVE);

    runQuanta(50);

    assertThat(newJob.cpuNanos / QUANTUM_NANOS).isGreaterThan(25);
    assertThat(oldJob.cpuNanos / QUANTUM_NANOS).isGreaterThan(60);
  }

  @Test
  void shortWritesAdvanceBeyondTheShareOfBatchJobs() {
    List<RunQueue.Job> writes =
        Stream.generate(() -> addJob(WorkloadClass.BATCH)).limit(9).toList();
    addJob(WorkloadClass.INTERACTIVE);
    runQuanta(1000);
    assertThat(writes)
        .allSatisfy(write -> assertThat(write.cpuNanos / QUANTUM_NANOS).isGreaterThan(80L));
  }

  @Test
  void newQueryRunsUntilItHasCaughtUp() {
    RunQueue.Job oldJob = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(50);
    RunQueue.Job newJob = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(50);
    assertThat(newJob.cpuNanos).isEqualTo(oldJob.cpuNanos);
  }

  @ParameterizedTest
  @CsvSource({"0.2, 200", "0.6, 600"})
  void batchJobThatRanAloneClaimsItsShareOnlyFromALastingLoad(
      double batchShare, long expectedQuantumCount) {
    queue = new RunQueue<>(4, batchShare);
    RunQueue.Job batch = addJob(WorkloadClass.BATCH);
    runQuanta(100_000);
    addJob(WorkloadClass.INTERACTIVE);
    runQuanta(60_000);
    assertThat(batch.cpuNanos / QUANTUM_NANOS).isEqualTo(100_000);
    runQuanta(1000);
    assertThat(batch.cpuNanos / QUANTUM_NANOS - 100_000)
        .isBetween(expectedQuantumCount - 5, expectedQuantumCount + 5);
  }

  @Test
  void batchJobRegainsItsShareWhenItsDebtIsCleared() {
    RunQueue.Job batch = addJob(WorkloadClass.BATCH);
    runQuanta(5000);
    addJob(WorkloadClass.INTERACTIVE);
    queue.clearBatchDebt();
    runQuanta(1000);
    assertThat(batch.cpuNanos / QUANTUM_NANOS).isBetween(5195L, 5205L);
  }

  @Test
  void newQueryPrecedesABusyStream() {
    addJob(WorkloadClass.STREAM);
    runQuanta(1000);
    RunQueue.Job query = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(40);
    assertThat(query.cpuNanos / QUANTUM_NANOS).isEqualTo(40);
  }

  @Test
  void pausedBatchJobRunsOnlyOnCredit() {
    RunQueue.Job batch = addJob(WorkloadClass.BATCH);
    assertThat(queue.pollTask(true)).isNull();
    RunQueue.Job query = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(1);
    queue.removeTask(query, query);
    assertThat(queue.pollTask(true)).isSameAs(batch);
  }

  @Test
  void pausesTakeABoundedFractionOfTheTime() {
    BatchPause pause = new BatchPause(0);
    long stepNanos = BatchPause.LINGER_NANOS / 6;
    int pausedStepCount = 0;
    for (int step = 0; step < 100_000; step++) {
      pause.extendPause(step * stepNanos);
      pausedStepCount += pause.getRemainingNanos(step * stepNanos) > 0 ? 1 : 0;
    }
    assertThat(pausedStepCount / 100_000.0).isBetween(0.24, 0.26);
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
    RunQueue<String> tasks = new RunQueue<>(4, CpuScheduler.DEFAULT_BATCH_SHARE);
    RunQueue.Job job = new RunQueue.Job(WorkloadClass.BATCH);
    tasks.addTask(job, "queued", false);
    tasks.addTask(job, "started", true);
    assertThat(Arrays.asList(tasks.pollTask(false), tasks.pollTask(false), tasks.pollTask(false)))
        .containsExactly("started", "queued", null);
  }

  @Test
  void groupsShareByWeightWhateverTheirJobCountsAndIdleTimes() {
    for (int i = 0; i < 20; i++) {
      addJob(WorkloadClass.INTERACTIVE);
    }
    runQuanta(50_000);
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE, new CpuShare("finance", 3));
    runQuanta(500);
    assertThat(job.cpuNanos / QUANTUM_NANOS).as("the credit of an idle group").isEqualTo(500);
    runQuanta(1000);
    assertThat(job.cpuNanos / QUANTUM_NANOS - 500).isBetween(745L, 755L);
  }

  private RunQueue.Job addJob(WorkloadClass workloadClass) {
    return addJob(workloadClass, CpuShare.DEFAULT);
  }

  private RunQueue.Job addJob(WorkloadClass workloadClass, CpuShare share) {
    RunQueue.Job job = new RunQueue.Job(workloadClass);
    job.share = share;
    queue.addTask(job, job, false);
    return job;
  }

  private void runQuanta(int count) {
    for (int i = 0; i < count; i++) {
      RunQueue.Job job = queue.pollTask(false);
      queue.addTask(job, job, true);
      queue.chargeQuantum(job, QUANTUM_NANOS);
    }
  }
}
