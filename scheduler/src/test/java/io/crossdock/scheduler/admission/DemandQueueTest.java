package io.crossdock.scheduler.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossdock.scheduler.admission.DemandQueue.Permit;
import io.crossdock.scheduler.membership.JobDemand;
import io.crossdock.vector.WorkloadClass;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DemandQueueTest {
  private static final ClusterBudget BUDGET = new ClusterBudget(1, 1000, 1000, 0);

  private long nowNanos;
  private final DemandQueue queue = new DemandQueue(() -> nowNanos);

  @BeforeEach
  void setBudget() {
    queue.updateClusterState(BUDGET, List.of());
  }

  @Test
  void runsLargeQueriesInTurnAndDelaysNoSmallOne() {
    List<Permit> large = submitJobs("ann", createQuery(5000, 0, 0), 4);
    assertThat(countAdmitted(large)).isEqualTo(2);
    List<Permit> small = submitJobs("ann", createQuery(1, 0, 0), 20);
    assertThat(countAdmitted(small)).isEqualTo(20);

    large.get(0).close();
    large.get(1).close();
    assertThat(large.get(2).getAdmission()).isDone();
    assertThat(large.get(3).getAdmission()).isNotDone();
  }

  @Test
  void admitsThePartOfAGroupWhileAnotherFillsTheBudget() {
    JobDemand demand = createQuery(250, 0, 0);
    List<Permit> flood = submitJobs("ann", demand, 10);
    assertThat(countAdmitted(submitJobs("bob", demand.withGroupName("finance"), 10))).isEqualTo(2);

    flood.subList(0, 2).forEach(Permit::close);
    assertThat(countAdmitted(flood)).isEqualTo(4);
  }

  @Test
  void admitsQueriesBesideMuchLongerOnesThatFillTheBudget() {
    assertThat(countAdmitted(submitJobs("ann", createQuery(900, 90_000, 0), 3))).isEqualTo(2);
    assertThat(countAdmitted(submitJobs("ann", createQuery(900, 30_000, 0), 3))).isZero();
    assertThat(countAdmitted(submitJobs("ann", createQuery(900, 21_000, 0), 3))).isEqualTo(2);
  }

  @Test
  void admitsAQueryThatLaterOnesOfAnotherMasterOvertake() {
    JobDemand demand = createQuery(900, 0, 0);
    queue.updateClusterState(BUDGET, List.of(demand, demand));
    Permit waiting = queue.requestPermit("ann", demand);
    nowNanos = Duration.ofSeconds(10).toNanos();
    JobDemand earlier = demand.withAgeNanos(nowNanos);

    queue.updateClusterState(BUDGET, List.of(earlier, earlier));
    assertThat(waiting.getAdmission()).isNotDone();

    queue.updateClusterState(BUDGET, List.of(earlier, demand));
    assertThat(waiting.getAdmission()).isDone();
  }

  @Test
  void admitsALargeQueryWhileSmallOnesFillTheBudget() {
    assertThat(countAdmitted(submitJobs("ann", createQuery(100, 0, 0), 30))).isEqualTo(10);
    assertThat(countAdmitted(submitJobs("ann", createQuery(900, 0, 0), 2))).isEqualTo(1);
  }

  @Test
  void prefersTheUserWithFewerRunningQueriesAndSkipsCancelledOnes() {
    JobDemand demand = createQuery(900, 0, 0);
    List<Permit> first = submitJobs("ann", demand, 4);
    List<Permit> second = submitJobs("bob", demand, 2);
    second.getFirst().close();
    first.getFirst().close();

    assertThat(countAdmitted(first)).isEqualTo(2);
    assertThat(second.getFirst().getAdmission()).isNotDone();
    assertThat(second.getLast().getAdmission()).isDone();
  }

  @Test
  void countsDiskSpaceForAJobsWholeLife() {
    List<Permit> shuffling = submitJobs("ann", createQuery(0, 0, 250), 5);
    List<Permit> hashing = submitJobs("ann", createQuery(900, 0, 0), 3);
    assertThat(countAdmitted(hashing)).isEqualTo(2);

    nowNanos += Duration.ofHours(1).toNanos();
    setBudget();
    assertThat(countAdmitted(hashing)).isEqualTo(3);
    assertThat(countAdmitted(shuffling)).isEqualTo(3);
    assertThat(countAdmitted(submitJobs("ann", createQuery(0, 0, 9), 20))).isEqualTo(20);
  }

  @Test
  void countsOtherMastersAndTheMeasuredUsage() {
    queue.updateClusterState(BUDGET, List.of(createQuery(0, 0, 450)));
    Permit permit = queue.requestPermit("ann", createQuery(0, 0, 200));
    assertThat(permit.getQueueReason()).contains("disk space");

    List<JobDemand> underestimated = List.of(createQuery(0, 0, 50));
    queue.updateClusterState(new ClusterBudget(1, 1000, 1000, 700), underestimated);
    assertThat(permit.getAdmission()).isNotDone();

    queue.updateClusterState(BUDGET, underestimated);
    assertThat(permit.getAdmission()).isDone();
  }

  @Test
  void keepsHalfOfTheDiskSpaceFromBatchJobs() {
    assertThat(countAdmitted(submitJobs("ann", createBatchJob(200), 4))).isEqualTo(2);
    assertThat(countAdmitted(submitJobs("ann", createQuery(0, 0, 200), 3))).isEqualTo(2);
  }

  @Test
  void startsNoQueryInTheSpaceThatAnEarlierJobAwaits() {
    List<Permit> running = submitJobs("ann", createQuery(0, 0, 200), 2);
    Permit batchJob = queue.requestPermit("ann", createBatchJob(5000));
    Permit later = queue.requestPermit("bob", createQuery(0, 0, 100));
    assertThat(countAdmitted(List.of(batchJob, later))).isZero();

    running.getFirst().close();
    assertThat(countAdmitted(List.of(batchJob, later))).isEqualTo(2);
  }

  private static JobDemand createQuery(long memoryBytes, long scannedRowCount, long diskBytes) {
    return new JobDemand(WorkloadClass.INTERACTIVE, memoryBytes, scannedRowCount, diskBytes);
  }

  private static JobDemand createBatchJob(long diskBytes) {
    return new JobDemand(WorkloadClass.BATCH, 5000, 5000, diskBytes);
  }

  private List<Permit> submitJobs(String userName, JobDemand demand, int jobCount) {
    return Stream.generate(() -> queue.requestPermit(userName, demand)).limit(jobCount).toList();
  }

  private static long countAdmitted(List<Permit> permits) {
    return permits.stream().filter(permit -> permit.getAdmission().isDone()).count();
  }
}
