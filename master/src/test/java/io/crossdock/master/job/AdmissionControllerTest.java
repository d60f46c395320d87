package io.crossdock.master.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossdock.master.MasterConfig;
import io.crossdock.master.job.AdmissionController.Ticket;
import io.crossdock.vector.QueryException;
import io.crossdock.vector.WorkloadClass;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
  private boolean hasWorkers = true;
  private final AdmissionController controller =
      new AdmissionController(new MasterConfig.AdmissionLimits(4, 2, 2), () -> 2, () -> hasWorkers);

  @Test
  void queuesThenRefusesBeyondThisMastersShare() {
    Ticket first = controller.requestAdmission(WorkloadClass.INTERACTIVE, true);
    assertThat(controller.requestAdmission(WorkloadClass.INTERACTIVE, true).getAdmission())
        .isDone();
    Ticket queued = controller.requestAdmission(WorkloadClass.INTERACTIVE, true);
    assertThat(queued.getQueueReason())
        .isEqualTo("this master runs its limit of 2 interactive jobs");
    assertThatThrownBy(() -> controller.requestAdmission(WorkloadClass.INTERACTIVE, true))
        .isInstanceOfSatisfying(
            QueryException.class, e -> assertThat(e.getSqlState().getCode()).isEqualTo("53000"));
    assertThat(controller.requestAdmission(WorkloadClass.BATCH, true).getAdmission()).isDone();

    Ticket acknowledged = controller.requestAdmission(WorkloadClass.INTERACTIVE, false);
    first.close();
    first.close();
    assertThat(queued.getAdmission()).isDone();
    assertThat(acknowledged.getAdmission()).isNotDone();
  }

  @Test
  void waitsForAWorker() {
    hasWorkers = false;
    assertThat(controller.requestAdmission(WorkloadClass.BATCH, true).getQueueReason())
        .isEqualTo("no worker is live");
  }
}
