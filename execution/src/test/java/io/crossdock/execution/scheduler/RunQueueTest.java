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
import org.junit.jupiter.params.provider.EnumSource;

class RunQueueTest {
  private static final long QUANTUM_NANOS = 2_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private long nowNanos;
  private RunQueue<RunQueue.Job> queue =
      new RunQueue<>(4, CpuScheduler.DEFAULT_BATCH_SHARE, () -> nowNanos);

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

  @ParameterizedTest
  @EnumSource(names = {"INTERACTIVE", "BATCH"})
  void jobsBehindTheOldestGetAQuarterOfACoreAfterFiveSeconds(WorkloadClass workloadClass) {
    List<RunQueue.Job> jobs = Stream.generate(() -> addJob(workloadClass)).limit(4).toList();
    // The batch jobs have used their time as queries.
    jobs.forEach(job -> job.cpuNanos = SECOND_NANOS);
    runAmongShortJobs(jobs, 25, 4);
    assertThat(jobs.subList(1, 4))
        .allSatisfy(job -> assertThat((job.cpuNanos - SECOND_NANOS) / 1e9).isBetween(4.9, 5.1));
  }

  @Test
  void runawayQueryKeepsOnlyTheShareOfTheOldest() {
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE);
    runAmongShortJobs(List.of(job), 25, 4);
    assertThat(job.cpuNanos / 1e9).isBetween(24.9, 25.1);
  }

  @Test
  void overdueQueriesLeaveAThirdOfTheTimeToShortOnes() {
    List<RunQueue.Job> jobs =
        Stream.generate(() -> addJob(WorkloadClass.INTERACTIVE)).limit(20).toList();
    runAmongShortJobs(jobs, 5, 1);
    long previousNanos = jobs.stream().mapToLong(job -> job.cpuNanos).sum();
    runAmongShortJobs(jobs, 100, 1);
    assertThat((jobs.stream().mapToLong(job -> job.cpuNanos).sum() - previousNanos) / 1e9)
        .isBetween(63.0, 66.0);
  }

  @Test
  void timeWithoutARunnableTaskDoesNotMakeAJobOverdue() {
    RunQueue.Job oldJob = addJob(WorkloadClass.INTERACTIVE);
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE);
    job.cpuNanos = SECOND_NANOS;
    queue.removeTask(job, job);
    nowNanos += 600 * SECOND_NANOS;
    queue.addTask(job, job, false);
    oldJob.cpuNanos = SECOND_NANOS;
    runAmongShortJobs(List.of(oldJob, job), 4, 4);
    assertThat(job.cpuNanos).isLessThan(SECOND_NANOS + 2 * QUANTUM_NANOS);
  }

  /** Keeps a job of one quantum waiting, while the threads get {@code coreCount} cores. */
  private void runAmongShortJobs(List<RunQueue.Job> longJobs, int seconds, int coreCount) {
    WorkloadClass workloadClass = longJobs.getFirst().workloadClass;
    addJob(workloadClass);
    for (long endNanos = nowNanos + seconds * SECOND_NANOS; nowNanos < endNanos; ) {
      RunQueue.Job job = queue.pollTask(false);
      if (longJobs.contains(job)) {
        queue.addTask(job, job, true);
      } else {
        addJob(workloadClass);
      }
      nowNanos += QUANTUM_NANOS / coreCount;
      queue.chargeQuantum(job, QUANTUM_NANOS);
    }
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
  void jobsWithEstimatesRunOneAfterAnotherInTheOrderOfTheirRemainingWork() {
    List<RunQueue.Job> jobs =
        Stream.generate(() -> addJob(WorkloadClass.INTERACTIVE)).limit(3).toList();
    jobs.forEach(job -> job.cpuNanos = 10 * SECOND_NANOS);
    queue.setRemainingWork(jobs.get(0), 3 * SECOND_NANOS);
    queue.setRemainingWork(jobs.get(1), SECOND_NANOS);
    queue.setRemainingWork(jobs.get(2), 2 * SECOND_NANOS);
    runQuanta(2000);
    assertThat(jobs).extracting(job -> job.cpuNanos / SECOND_NANOS).containsExactly(10L, 14L, 10L);
  }

  @Test
  void jobThatExceedsItsEstimateYieldsOnceItHasUsedTheEstimateOfAnother() {
    RunQueue.Job otherJob = addJob(WorkloadClass.INTERACTIVE);
    RunQueue.Job runaway = addJob(WorkloadClass.INTERACTIVE);
    otherJob.cpuNanos = SECOND_NANOS;
    runaway.cpuNanos = SECOND_NANOS;
    queue.setRemainingWork(otherJob, SECOND_NANOS);
    queue.setRemainingWork(runaway, 0);
    runQuanta(1999);
    assertThat(otherJob.cpuNanos).isEqualTo(SECOND_NANOS);
    runQuanta(2000);
    assertThat(otherJob.cpuNanos / 1e9 - 1)
        .as("all but the share of the oldest")
        .isBetween(3.0, 3.1);
  }

  @Test
  void estimateThatIsFarTooHighDelaysJobByBoundedFactor() {
    RunQueue.Job otherJob = addJob(WorkloadClass.INTERACTIVE);
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE);
    queue.setRemainingWork(job, Long.MAX_VALUE);
    runQuanta(900);
    assertThat(otherJob.cpuNanos / job.cpuNanos).isBetween(7L, 8L);
  }

  @Test
  void longJobGetsTheShareOfTheOldestAfterOneMinute() {
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE);
    job.cpuNanos = SECOND_NANOS;
    queue.setRemainingWork(job, 3600 * SECOND_NANOS);
    runAmongShortJobs(List.of(job), 60, 4);
    assertThat(job.cpuNanos).isLessThan(SECOND_NANOS + 2 * QUANTUM_NANOS);
    runAmongShortJobs(List.of(job), 10, 4);
    assertThat(job.cpuNanos / 1e9).isGreaterThan(10.9);
  }

  @Test
  void shortQueryPrecedesOtherGroupsAndOlderJobs() {
    addJob(WorkloadClass.INTERACTIVE);
    addJob(WorkloadClass.INTERACTIVE, new CpuShare("builds", 2));
    runQuanta(2000);
    RunQueue.Job query = addJob(WorkloadClass.INTERACTIVE);
    runQuanta(40);
    assertThat(query.cpuNanos).isEqualTo(40 * QUANTUM_NANOS);
  }

  @Test
  void floodOfShortQueriesLeavesAnotherGroupItsShare() {
    RunQueue.Job job = addJob(WorkloadClass.INTERACTIVE, new CpuShare("finance", 3));
    job.cpuNanos = SECOND_NANOS;
    runAmongShortJobs(List.of(job), 25, 4);
    assertThat(job.cpuNanos / 1e9 - 1).isBetween(74.5, 75.5);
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
    queue = new RunQueue<>(4, batchShare, () -> nowNanos);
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
    RunQueue<String> tasks = new RunQueue<>(4, CpuScheduler.DEFAULT_BATCH_SHARE, () -> nowNanos);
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
