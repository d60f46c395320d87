package io.crossdock.scheduler.admission;

import static io.crossdock.vector.WorkloadClass.BATCH;
import static io.crossdock.vector.WorkloadClass.INTERACTIVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.metadata.MasterConfig.AdmissionLimits;
import io.crossdock.metadata.MetadataSnapshot;
import io.crossdock.metastore.catalog.ResourceGroup;
import io.crossdock.scheduler.admission.AdmissionController.Permit;
import io.crossdock.scheduler.membership.JobLoad;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.SqlState;
import io.crossdock.vector.WorkloadClass;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private boolean hasWorkers = true;
  private final AdmissionController controller =
      new AdmissionController(new AdmissionLimits(12, 2, 24), () -> hasWorkers);

  @Test
  void queuesThenRefusesExceptAcknowledgedJobs() {
    List<Permit> permits = submitJobs(INTERACTIVE, "ann", 36);
    assertThat(permits.get(12).getQueueReason())
        .isEqualTo(
            "this master runs its limit of 12 interactive jobs; user ann has 12 running and 24 queued");
    assertThatThrownBy(() -> submitJobs(INTERACTIVE, "ann", 1))
        .isInstanceOfSatisfying(
            QueryException.class, e -> assertThat(e.getSqlState().getCode()).isEqualTo("53000"));
    assertThat(countAdmitted(submitJobs(BATCH, "ann", 1))).isOne();

    Permit acknowledged = controller.requestAdmission(INTERACTIVE, "ann", false);
    permits.getFirst().close();
    permits.getFirst().close();
    assertThat(countAdmitted(permits)).isEqualTo(13);
    assertThat(acknowledged.getAdmission()).isNotDone();
  }

  private void assignBobToFinance() {
    MetadataSnapshot snapshot =
        MetadataSnapshot.EMPTY
            .withEntries(
                ResourceGroup.KEYSPACE, Map.of("finance", new ResourceGroup("finance", 2, 0, 0)))
            .withEntries(
                ResourceGroup.ASSIGNMENTS, Map.of("bob", new ResourceGroup.Assignment("finance")));
    controller.setMetadata(() -> snapshot);
  }

  @Test
  void limitsTheRecentQueriesOfAFloodWhileAnotherGroupIsActive() {
    assignBobToFinance();
    controller.setCoreCount(2);
    submitJobs(INTERACTIVE, "bob", 1).forEach(Permit::close);
    List<Permit> flood = submitJobs(INTERACTIVE, "ann", 20);
    flood.subList(0, 2).forEach(Permit::close);
    assertThat(countAdmitted(flood)).isEqualTo(4);
    assertThat(flood.getLast().getQueueReason()).contains("one query per core");

    IntStream.range(0, 4).forEach(_ -> setPeerLoads(JobLoad.ZERO, JobLoad.ZERO));
    assertThat(countAdmitted(flood)).isEqualTo(6);

    flood.forEach(Permit::close);
    IntStream.range(0, 240).forEach(_ -> setPeerLoads(JobLoad.ZERO, JobLoad.ZERO));
    assertThat(countAdmitted(submitJobs(INTERACTIVE, "ann", 20))).isEqualTo(12);
  }

  @Test
  void admitsTheWeightedPartOfAGroupWhileAnotherHoldsEveryPermit() {
    assignBobToFinance();
    List<Permit> ann = submitJobs(INTERACTIVE, "ann", 20);
    assertThat(countAdmitted(submitJobs(INTERACTIVE, "bob", 10))).isEqualTo(8);

    ann.subList(0, 8).forEach(Permit::close);
    assertThat(countAdmitted(ann)).isEqualTo(12);
    ann.get(8).close();
    assertThat(countAdmitted(ann)).isEqualTo(13);
  }

  @Test
  void dividesFreedPermitsEquallyAmongUsers() {
    List<Permit> ann = submitJobs(INTERACTIVE, "ann", 20);
    List<Permit> bob = submitJobs(INTERACTIVE, "bob", 8);
    List<Permit> eve = submitJobs(INTERACTIVE, "eve", 8);
    ann.subList(0, 12).forEach(Permit::close);
    assertThat(List.of(countAdmitted(ann) - 12, countAdmitted(bob), countAdmitted(eve)))
        .containsOnly(4L);
  }

  @Test
  void fullQueueRefusesTheUserWithTheMostQueuedJobs() {
    List<Permit> ann = submitJobs(INTERACTIVE, "ann", 36);
    Permit acknowledged = controller.requestAdmission(INTERACTIVE, "ann", false);
    Permit bob = submitJobs(INTERACTIVE, "bob", 1).getFirst();
    assertThat(ann.getLast().getAdmission().exceptionNow())
        .isInstanceOfSatisfying(
            QueryException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
    assertThat(acknowledged.getAdmission()).isNotDone();
    ann.getFirst().close();
    assertThat(bob.getAdmission()).isCompleted();
  }

  @Test
  void usesWhatOtherMastersLeaveAndAlwaysItsEqualShare() {
    setPeerLoads(new JobLoad(12, 5), JobLoad.ZERO);
    List<Permit> permits = submitJobs(INTERACTIVE, "ann", 20);
    assertThat(countAdmitted(permits)).isEqualTo(4);
    setPeerLoads(new JobLoad(2, 50), JobLoad.ZERO);
    assertThat(countAdmitted(permits)).isEqualTo(6);
    setPeerLoads(new JobLoad(2, 0), new JobLoad(1, 0));
    assertThat(countAdmitted(permits)).isEqualTo(9);
    setPeerLoads(JobLoad.ZERO, JobLoad.ZERO);
    assertThat(countAdmitted(permits)).isEqualTo(12);
  }

  @Test
  void throttlesBatchJobsBeforeQueriesAndStopsNeither() {
    controller.updateClusterState(List.of(), ThrottleLevel.QUERIES);
    List<Permit> queries = submitJobs(INTERACTIVE, "ann", 12);
    List<Permit> batchJobs = submitJobs(BATCH, "ann", 2);
    assertThat(List.of(countAdmitted(queries), countAdmitted(batchJobs))).containsExactly(3L, 1L);
    controller.updateClusterState(List.of(), ThrottleLevel.BATCH);
    assertThat(List.of(countAdmitted(queries), countAdmitted(batchJobs))).containsExactly(12L, 1L);
    assertThat(batchJobs.getLast().getQueueReason()).contains("streams lag");
    controller.updateClusterState(List.of(), ThrottleLevel.NONE);
    assertThat(countAdmitted(batchJobs)).isEqualTo(2);
  }

  @Test
  void waitsForAWorker() {
    hasWorkers = false;
    assertThat(submitJobs(BATCH, "ann", 1).getFirst().getQueueReason())
        .isEqualTo("no worker is live");
  }

  private void setPeerLoads(JobLoad first, JobLoad second) {
    controller.updateClusterState(
        List.of(Map.of(INTERACTIVE, first), Map.of(INTERACTIVE, second)), ThrottleLevel.NONE);
  }

  private List<Permit> submitJobs(WorkloadClass workloadClass, String userName, int jobCount) {
    return IntStream.range(0, jobCount)
        .mapToObj(_ -> controller.requestAdmission(workloadClass, userName, true))
        .toList();
  }

  private static long countAdmitted(List<Permit> permits) {
    return permits.stream().filter(permit -> permit.getAdmission().isDone()).count();
  }
}
