package io.crossdock.master.job;

import static io.crossdock.vector.WorkloadClass.BATCH;
import static io.crossdock.vector.WorkloadClass.INTERACTIVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.MasterConfig.AdmissionLimits;
import io.crossdock.master.cluster.JobLoad;
import io.crossdock.master.job.AdmissionController.Ticket;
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
    List<Ticket> tickets = submitJobs(INTERACTIVE, "ann", 36);
    assertThat(tickets.get(12).getQueueReason())
        .isEqualTo(
            "this master runs its limit of 12 interactive jobs; user ann has 12 running and 24 queued");
    assertThatThrownBy(() -> submitJobs(INTERACTIVE, "ann", 1))
        .isInstanceOfSatisfying(
            QueryException.class, e -> assertThat(e.getSqlState().getCode()).isEqualTo("53000"));
    assertThat(countAdmitted(submitJobs(BATCH, "ann", 1))).isOne();

    Ticket acknowledged = controller.requestAdmission(INTERACTIVE, "ann", false);
    tickets.getFirst().close();
    tickets.getFirst().close();
    assertThat(countAdmitted(tickets)).isEqualTo(13);
    assertThat(acknowledged.getAdmission()).isNotDone();
  }

  @Test
  void dividesFreedPermitsEquallyAmongUsers() {
    List<Ticket> ann = submitJobs(INTERACTIVE, "ann", 20);
    List<Ticket> bob = submitJobs(INTERACTIVE, "bob", 8);
    List<Ticket> eve = submitJobs(INTERACTIVE, "eve", 8);
    ann.subList(0, 12).forEach(Ticket::close);
    assertThat(List.of(countAdmitted(ann) - 12, countAdmitted(bob), countAdmitted(eve)))
        .containsOnly(4L);
  }

  @Test
  void fullQueueRefusesTheUserWithTheMostQueuedJobs() {
    List<Ticket> ann = submitJobs(INTERACTIVE, "ann", 36);
    Ticket acknowledged = controller.requestAdmission(INTERACTIVE, "ann", false);
    Ticket bob = submitJobs(INTERACTIVE, "bob", 1).getFirst();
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
    List<Ticket> tickets = submitJobs(INTERACTIVE, "ann", 20);
    assertThat(countAdmitted(tickets)).isEqualTo(4);
    setPeerLoads(new JobLoad(2, 50), JobLoad.ZERO);
    assertThat(countAdmitted(tickets)).isEqualTo(6);
    setPeerLoads(new JobLoad(2, 0), new JobLoad(1, 0));
    assertThat(countAdmitted(tickets)).isEqualTo(9);
    setPeerLoads(JobLoad.ZERO, JobLoad.ZERO);
    assertThat(countAdmitted(tickets)).isEqualTo(12);
  }

  @Test
  void throttlesBatchJobsBeforeQueriesAndStopsNeither() {
    controller.updateClusterState(List.of(), ThrottleLevel.QUERIES);
    List<Ticket> queries = submitJobs(INTERACTIVE, "ann", 12);
    List<Ticket> batchJobs = submitJobs(BATCH, "ann", 2);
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

  private List<Ticket> submitJobs(WorkloadClass workloadClass, String userName, int jobCount) {
    return IntStream.range(0, jobCount)
        .mapToObj(_ -> controller.requestAdmission(workloadClass, userName, true))
        .toList();
  }

  private static long countAdmitted(List<Ticket> tickets) {
    return tickets.stream().filter(ticket -> ticket.getAdmission().isDone()).count();
  }
}
